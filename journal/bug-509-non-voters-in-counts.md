# 509: non-voters hid missing hosts

**Found by** an independent test of the operator's tools (a model), with the script `non_voters_hide_missing_hosts`.

**Symptom.** With 3 of 5 hosts and 2 non-voters, `OrdercastQuorumAtRisk` stayed silent, `status` printed "5 active, 5 configured", and `wait --daemons 5` succeeded.

**Cause.** The only count of active daemons included non-voters.

**Fix** (bbf4f68). The new count `active_hosts` omits them, and the alert and `status` use it. `wait --daemons N` needs N active daemons, of which N, or all listed hosts if those are fewer, must be listed.

**Rejected.** Counting only listed hosts for `--daemons` would make `--daemons 7` fail for good with 5 hosts and 2 non-voters, which worked before.

**Cost.** None.

**Tests.** `host_changes::non_voters_do_not_count_as_missing_hosts`, and a case in `alerts-test.yml`.
