# 2500: the tail ignored an active non-voter that lacked the last change

**Found by** an independent test of the ordering (a model), with the script `2500_tail_ignores_non_voter`.

**Symptom.** After the loss of the ring, one survivor's client got a safe message behind the marker. The client of an active non-voter got only `no_quorum`.

**Cause.** A change lists the active daemons by their indexes in `hosts`. The next generation therefore took a non-voter without the last change for a suspended daemon, and chose a cut beyond what that held. Another host list in the next generation had the same effect on every daemon.

**Fix.** The daemon fetches the change and the payloads from [another survivor](tail-exchange.md), about 9 s before the vote. Its identity no longer matters, so that covers a changed host list too.

**Test.** `tails::exchange::non_voter_that_lacks_the_last_change_fetches_the_tail`, and the random ring losses with non-voters.

**Expected failure.** `non_voter_that_lacks_the_last_change_gets_the_tail_at_version_8` has the same schedule at that version.
