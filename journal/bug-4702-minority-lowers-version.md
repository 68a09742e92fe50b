# 4702: one outdated daemon lowered the next generation's version

**Found by** an independent test of the core (a model), with real daemons. The fix of [4461](bug-4461-crash-during-upgrade-changes-version.md) had caused it, and 4462 has the same cause.

**Symptom.** One daemon had missed the raise, and still had `protocol_version = 8`. After a loss of the ring, the next generation had version 8, and kept that.

**Cause.** The founder took the lowest version that any daemon allowed. The last version was only an upper limit.

**Fix.** The founder keeps its last version if a majority of the hosts allows that. The state file now tells a daemon that has never been in a cluster from one that was at the highest version, so a new cluster still takes the version of its oldest host.

**Rejected.** The founder's last version alone: a host that had missed a rollback would refuse all the others.

**Open.** If the outdated daemon is itself the founder, or the quorum needs its vote, the generation has version 8. It rises again once every daemon has `protocol_version = 9`.

**Tests.** `restarted_majority_keeps_its_version_beside_an_outdated_minority` and `fixed_4462_refused_host_lowers_version.py` fail without the fix.

**Expected failure.** `restarted_majority_keeps_its_version_beside_an_outdated_founder`.
