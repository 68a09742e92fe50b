# 2150: a suspended leaf that kept advancing was removed

**Found by** the simulator, while a test of [994](bug-994-slow-uplink-with-small-messages-or-stop.md) was replaced. By reading, 3ef1fb0 has it too.

**Symptom.** A leaf with a backlog loses 25% of its inbound datagrams, and all of them for 600 ms of each second. It was removed for `removal_timeout` as little as 0.6 s after its last delivery.
Its clients got a notice, although their daemon had never been away for that long. No event was skipped.

**Cause.** A stream's position advanced only at checkpoints, and a catch-up has one for up to 4 MiB. Each move to another upstream discarded them. The sequencer's position thus stood still while the leaf's advanced,
and the rule against repeated bytes removed it. In seed 4, the leaf was at 230 and the sequencer at 169.

Each header of the leaf states its position. That counted only on a link that was measured as slow ([993](bug-993-slow-downlink-removes-leaf.md)), and for a daemon that was behind with its deliveries ([1001](bug-1001-slow-delivery-removes-daemon.md)). Loss was a third cause of the same state.

**Fix.** The header's position counts for every suspended daemon, in place of both cases.

| Version | Removals in 16 seeds | Of those, under 9 s after an advance |
| --- | --- | --- |
| Before | 16 | 13 |
| With the fix | 7 | 0 |

**Rejected on paper.** Counting it for active daemons too would delete the condition. But a new daemon's first acknowledgement confirms its admission, and would then precede the end of its first items.

**Cost.** By reading, a leaf whose first upstream has a lossy path now shows progress there, so it can take 3 to 5 s to move instead of under 1 s.

**Test.** `leaf_with_recurring_outages_is_removed_exactly_if_its_position_stops_for_removal_timeout` fails in 6 of its 8 seeds without the fix.
It replaces the outages of 600 ms in `leaf_that_receives_the_same_bytes_from_each_upstream_is_removed`, which required the removal of leaves that advance.
