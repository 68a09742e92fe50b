# 5003: a version that could not be stored was raised

**Found by** an independent test of the fixes (a model), with real daemons. The fix of [4952](bug-4951-errors-of-the-version-file.md) had caused it.

**Symptom.** The state directories were read-only during an upgrade. The next full restart raised the version from 8 to 9.

**Cause.** A process of this release without a version file counted as one that had never been in a cluster.

**Fix.** If it has left a generation file, the version is the lowest. The cost is [5041](bug-5041-unstored-version-falls.md).

**Test.** `failed_write_of_the_version_does_not_raise_it`. Only the tester's script was seen to fail without the fix.
