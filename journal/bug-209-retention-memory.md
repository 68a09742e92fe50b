# 209: retention exceeded its limit

**Found by** an independent test of the data path (a model), with the script `retention_overshoot`, and by one of the limits with `retention_memory_exceeds_limit`.

**Symptom.** Small messages took up to three times `retention_bytes`. After the crash of 18 leaves, replicas retained 66 to 71 MiB under a limit of 32 MiB.

**Cause.** The archive did not count allocations and a holder's table entries. Daemons that shared their items were removed a quarter at a time, which freed nothing until the last.

**Fix** (533aae6). The archive counts those, and one record removes as many daemons as free the excess.

**Cost.** The same limit holds fewer small messages: about 430,000 of 200 bytes by default.

**Test.** `replicas::retention` in the simulator. `retention_overshoot` held in 3 of 3 runs on bf408e7, with 37 to 39 MiB.

**Still open.** `retention_memory_exceeds_limit` failed in 3 of 3 runs. One daemon reached 385 to 391 MiB against a bound of 364 MiB, and the others at most 216 MiB.
The script's sender is on a replica, and since [103](bug-103-flushed-message-lost.md) the limit applies separately to an origin's copies. The simulator shows that sum, but the process's memory was not traced.
One limit for both was not tried: it would remove a paused recipient after as little as half the messages. `replica_with_a_sender_retains_at_most_the_limit` is expected to fail.
