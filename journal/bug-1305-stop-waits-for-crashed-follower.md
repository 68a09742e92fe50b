# 1305: a follower's stop waits for a crashed follower's removal

**Found by** an independent test of the core (a model), with the script `follower_stop_waits_for_crashed_follower`.

**Symptom.** A follower crashed while its client was sending. Two others got SIGTERM 0.5 s later, and exited after 10 s. 1f108d6 took 2.1 s. Nothing was lost.

**Cause.** They held copies of its last batch, which can be ordered until its origin is removed. That is a cost of the fix of [105](bug-105-stop-loses-payloads.md), within its documented bound.

**The delay stays.** A crash cannot be distinguished from a pause, after which that batch would be ordered with holders that have exited. No change of the code was tried. The operations page had omitted the delay, and now states it.

**Rejected by reading.**

| Option | Objection |
| --- | --- |
| The stop ignores the copies of a suspended origin | A paused follower's batch could be ordered and confirmed with one living holder |
| The sequencer drops a descriptor whose upstream has been demoted | A holder does not know which upstream a pushed copy came from, and a dropped descriptor needs a resubmission. That changes the protocol for a delay that loses nothing |

**Expected failure.** `replicas::handover::stop_does_not_wait_for_a_crashed_follower_with_an_unordered_message`. The same stop takes under 3 s in `stop_does_not_wait_for_a_crashed_follower_whose_messages_are_ordered`.
