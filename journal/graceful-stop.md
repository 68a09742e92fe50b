# One stop procedure

This design supersedes the mechanisms in the entries of bugs 404, 604, 846, 910, 912, 992, 1035, 1071, 1141, 1201, 1205, 1341, 1420, 1421, 1431, 1502, 1503, 1614 and 1630. Their tests remain.

## Problem

The first stop, at 50e1c55, ended after `removal_timeout` whatever was unordered. A leaf with 30,320 sends delivered 21,378, and the best client of 60 stopping daemons got 568 of 3,000 safe messages.
The second one reported each stop to the sequencer, which fixed that. But it had caused 54 bugs by 3ef1fb0, 21 of them among the latest 77, and five were open: 1320, 1324, 1503, 1615 and 2003.

1. The sequencer granted removals one at a time, so the first ones ended the quorum during the handover of the ring. A second protocol then ordered requests and promoted members without a quorum.
2. Each daemon inferred the outcome from its own timers: 14 fields, and one function with 11 early returns. A daemon that was cut off guessed `daemon_stopped`.
3. Clients stayed in their groups until the removal. A backlog could thus begin after the check for one, and delay the exit beyond the others' wait for a quorum.

## Options

| Option | Result |
| --- | --- |
| Keep patching | Ten of the bugs were regressions of a fix. The attempt for 1615 left it in 6 of 12 runs, and caused 1630 |
| Count stopped daemons for quorum | A restarted daemon can join another generation, so two could order |
| Announce a signal in an origin record | It waits behind the backlog that it should announce. Only `StopCluster` is one, because it needs a quorum and must happen once |
| End the generation at every stop that ends the quorum | Simplest, and the outage is no longer. But the remaining clients must reconnect. Not built |
| Replicated phases, a barrier, and one removal | Chosen. `docs/internals/architecture.md` has the rules |

## Decisions

- **The barrier removes the clients from their groups.** Without that, the model finds a gap before `daemon_stopped` in 7 steps, and a `daemon_failed` view after it in 6.
- **A probe precedes the barrier.** A cut-off daemon may have a signal and accepted sends, although it has acknowledged the last message. Its acknowledgement of a new item shows later contact.
  That replaces a wait that each suspension restarted, with its two exceptions for daemons that keep pausing or rejoining. A daemon that is admitted later starts beyond the probe.
- **Each suspended daemon still adds one gap** to a minority's wait. The plan was to drop that, but the leader needs only one more time for it, and three fault tests require it.
- **A member leaves the ring when it is closed,** and not at its signal. Only a replica knows whether a descriptor can still name it as a holder, and an earlier replacement can promote the next daemon to be signaled.
- **A generation without running daemons ends once all have acknowledged the barrier.** A wait until all are closed would let one stalled reader delay a cluster's restart by 60 s.
- **A late daemon stays active if it is the only successor.** This case of the old stop remains, as `is_only_successor`, because the generation would otherwise end (bug 1500).
- **The founding delay follows every stop** that leaves a generation running. The statement of a removal does not say whether it ended the quorum, and the delay matters only for a founding beside a silent host.

## What failed

| Attempt | Result |
| --- | --- |
| The leader of the next ring writes the removal after a rotation, so that a former member needs no wait of its own | Each former member became a leaf for a moment, and shifted the upstreams of the next failure. The sequencer now removes it with the change of the ring, which also needs one record less |
| The 0.2 s for a report begin at the last acknowledgement | Every stop took about 30 ms longer, which a test with a timed reformation showed. The probe now runs within that time |
| `EndGeneration` only updates the quorum | A generation that had already lost its quorum emitted no item, so its last daemon waited for `removal_timeout` |

## Results

The model has 3 or 4 daemons, and 1.2 to 1.4 million states in each of three bounds. Each of its eight rules has a counterexample when removed.
The first build passed 83 of the 93 simulator tests of stops. The other ten asserted details of the old mechanism, or its bugs.
The [random operations](random-operations.md) failed in 22 of 1,000 seeds before, and in none of 1,700 with that build.

| Script | 3ef1fb0 | Now |
| --- | --- | --- |
| 1324, a cut-off daemon | `daemon_stopped` | `no_quorum` |
| 1615, nine of twelve hosts beside `leaf_only` ones | 2 of 8 views were `daemon_failed` | None in 8 rounds |
| 2003, a backlog that begins 3 s after the signal | Exit after 14.4 s, and `no_quorum` for the other host's client | Exit after 2.4 s, and that client stays connected |

## Cost

- A `leaf_only` host keeps the ring whenever all other eligible hosts stop, even if they restart at once. Before, the last member waited 2 s for them without a quorum.
- A member that stops in a generation without a quorum gets no successor, unless the quorum returns within `removal_timeout`.
- The daemons of a cluster exit 0.2 s after its end, so that every daemon gets that item.
