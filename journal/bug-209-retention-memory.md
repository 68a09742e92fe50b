# 209: retention exceeded its limit

**Found by** an independent test of the data path (a model), with the script `retention_overshoot`, and by one of the limits with `retention_memory_exceeds_limit`.

**Symptom.** Small messages took up to three times `retention_bytes`. After the crash of 18 leaves, replicas retained 66 to 71 MiB under a limit of 32 MiB.

**Cause.** The archive did not count allocations and a holder's table entries. Daemons that shared their items were removed a quarter at a time, which freed nothing until the last.

**Fix** (533aae6). The archive counts those, and one record removes as many daemons as free the excess.

**Cost.** The same limit holds fewer small messages: about 430,000 of 200 bytes by default.

**Test.** `replicas::retention` in the simulator. `retention_overshoot` held in 3 of 3 runs on bf408e7, with 37 to 39 MiB.

## The origin's copies

**Symptom.** After that fix, `retention_memory_exceeds_limit` still failed in 3 of 3 runs. The sender's daemon reached 381 to 391 MiB against a bound of 364 MiB, and the others at most 216 MiB.

**Cause.** Since [103](bug-103-flushed-message-lost.md), a replica with a sender had each payload twice: as a holder and as the origin.

**Fix.** When the origin finds that a message is still needed, it replaces its copy with a reference to the replica's. One limit for the sum was rejected on paper, because it would remove a paused recipient after half the messages.

**Cost.** One lookup for each retained message, and 16 more bytes in the origin's entry. These entries, about 100 bytes each, do not count toward the archive's limit.

**Test.** `replicas::retention::replica_with_a_sender_retains_at_most_the_limit`, which failed before the fix.
On b316056 the script held in 3 of 3 runs, with 298 to 301 MiB on the sender's daemon.
