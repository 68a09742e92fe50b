# 880: a failed removal of the generation file revived a replaced generation

**Found by** an independent test of the fixes (a model), with the script `stale_generation_file_revives`. It was a regression of ba3332b, the fix of [740](bug-740-restart-ends-generation.md).

**Symptom.** The socket's file system was read-only while a daemon ordered in a second generation. After a restart, it gave the first one a quorum again, whose clients had missed a message without a notice.

**Cause.** The daemon only logged the failed removal. The wrong assumption was that the next process could not remove the file either, and would ignore it.

**Fix.** A daemon that cannot remove the file exits with status 1, or does not start. That precedes any acknowledgement in another generation, so the file stays true. A failed write of the lease file is now repeated too.

**Cost.** With a read-only socket directory, the end of a generation also ends the daemon.

**Tests.** The process test `identity::daemon_that_cannot_remove_its_generation_file_exits_before_it_joins_another_generation`, and `lease_file::tests::failed_write_is_repeated`.
