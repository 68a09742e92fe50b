# 4463: a graceful stop records version 8 in a cluster of version 9 (open)

**Found by** a second independent test of the fixes (a model). The [fix of 4320](bug-4320-restart-raises-version.md) had caused it.

**Symptom.** No host had `protocol_version`. All got SIGTERM in turn, and started again. The next generation had version 8, and so lacked the fixes of version 9. One stopped host that takes part in a founding suffices.

**Cause, by reading.** In its last poll, a stopped node still counts as available, but `get_effective_settings` returns its own proposal, which the state file then records.

**Test.** None in the repository.
