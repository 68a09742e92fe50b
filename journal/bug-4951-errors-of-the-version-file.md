# 4951 to 4954: four more ways to a wrong protocol version

**Found by** an independent test of the fixes of foundings and state files (a model), with real daemons. The fixes of [4741](bug-4741-rollback-leaves-version-file.md) and [4702](bug-4702-minority-lowers-version.md), and the [detection of restores](vm-generation.md), had caused the last three.

| Bug | Symptom | Fix |
| --- | --- | --- |
| 4951 | A founder without a state file took the version of one outdated non-voter, although every voter's file had 9 | It then keeps the version of its own file, if a majority allows that |
| 4952 | After one failed write of the version file, the next cold start fell to 8 | The file no longer names its process, so a start writes nothing |
| 4953 | Hosts that had once run alone founded version 9, and refused a running host of 0.3.0 | A daemon without `hosts` stores no version |
| 4954 | With `ORDERCAST_VMCLOCK_PATH`, a full restart from 0.3.0 raised the version | The previous process is recognized whatever its boot id |

**The mechanism.** Three rules had inferred a process of 0.3.0 from what was absent or different in other files. Now a process states its release itself: its id in the process file ends with 16 fixed bits, which 0.3.0 reads like any id, and has by chance in one of 65,536 cases.

**Tests.** `one_outdated_file_does_not_lower_the_version_of_the_other_files` and `daemon_without_hosts_stores_no_version` fail without the fixes. 4952 and 4954 have no test of their own. The tester's four scripts held once each.
