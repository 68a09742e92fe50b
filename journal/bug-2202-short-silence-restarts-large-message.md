# 2202: a short silence on a slow downlink removed a leaf

**Found by** seed 7 of `large_messages_pass_a_downlink_of_250_kbit_s_with_a_short_queue`, which passed or failed with unrelated changes of the timing. Seed 67 was traced.

**Symptom.** The leaf had received 600 kB of a message of 1 MB, at a steady 22 kB/s, and was removed for `removal_timeout`.

**Cause.** The probes of a path measurement occupied the link, so the stream was silent for over 150 ms. One request for another upstream therefore stated no transfer, and the leaf was moved.
Its position had not advanced for 27 s, so the rule against repeated bytes removed it 7 ms later.

**Fix.** A leaf on a slow link counts as transferring through a silence of up to 1 s. That held only behind a shaper, and this replaces that case.

| Version | Disconnects |
| --- | --- |
| Before | 1 of 24 seeds |
| With the fix | 0 of 48 |

**Cost.** Such a leaf leaves an upstream whose path has failed up to 0.85 s later.

**Limit.** By reading, any move after `removal_timeout` within one item still removes the leaf. A message of 1 MiB takes that long below about 1 Mbit/s ([994](bug-994-slow-uplink-with-small-messages-or-stop.md)).

**Test.** `short_outage_of_a_slow_downlink_does_not_restart_a_large_message`.
