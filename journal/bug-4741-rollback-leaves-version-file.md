# 4741: the version file outlasted a rollback

**Found by** an independent test of the operator's procedures (a model), with real daemons. It remains of [4320](bug-4320-restart-raises-version.md).

**Symptom.** A cluster at version 9 went back to 0.3.0, with a stop of all daemons. The next full restart with the new build raised the version without `protocol_version`, so no host could roll back.

**Cause.** 0.3.0 leaves `SOCKET_PATH.version` as it is.

**Fix.** If the process file, which 0.3.0 writes too, is from that release, the version is the lowest. The second attempt compared it with an id in the version file, which caused [4952](bug-4951-errors-of-the-version-file.md).

**First attempt.** The file had the last generation. That needed a write to the disk in the event loop at each new generation, so it was dropped.

**Limit.** A reboot removes the process file, so a rollback whose second upgrade is a reboot of most hosts still needs `protocol_version = 8`.

**Test.** `version_from_before_a_rollback_is_ignored` failed without the second attempt's rule.
