# 5041: a version that could not be stored falls to 8 (open)

**Found by** an independent test of the last fixes (a model), with real daemons.

**Symptom.** A new cluster at protocol version 9 has read-only state directories. After a restart of all daemons, it is at version 8.

**Cause.** Since the fix of 5003, a daemon with a generation file and no version file proposes the lowest version. It cannot tell a new cluster from an upgraded one. A raise would prevent the rollback of the latter.

**Not tried.** Store the version beside the socket if the state directory fails.

**Test.** `failed_write_of_the_version_does_not_lower_it` is the expected failure.
