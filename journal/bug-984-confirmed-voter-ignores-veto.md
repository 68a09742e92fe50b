# 984: a voter with a confirmed list ignored its veto

**Found by** an independent test of the fix of [848](bug-848-vetoed-host-votes.md) (a model), with the script `confirmed_voter_ignores_veto`.

**Symptom.** One retired host had kept running through a change of `hosts`, and was refused by the running cluster. Another started with its old file, and could not reach that cluster. The two founded a second cluster, without a notice.

**Cause.** A veto does not affect a majority of daemons whose list is confirmed. The code exempted each such voter from its veto and its survey, also if its founder's list was not confirmed.

**Fix.** A founding needs either a majority with a confirmed list, or a majority that has surveyed and has no veto. The two kinds of votes no longer add up.

**Cost.** A voter with a confirmed list also probes the silent hosts, unless such daemons are a majority.

**Test.** `founding::retired_host_with_a_confirmed_list_gives_no_majority_to_one_that_has_restarted`, which fails without the fix.
