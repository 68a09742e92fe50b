# 885: a daemon whose peers have all been retired refuses the current file (open)

**Found by** an independent test of the fix of [730](bug-730-missed-change-refuses-file.md) (a model), with the script `missed_changes_cases`. It failed in 4 of 4 runs, and also on 1f108d6. It held while the retired hosts kept running.

**Symptom.** A running daemon is cut off while the cluster replaces both of its peers, which then stop. After the partition, it refuses to reload the current file, because that changes several names. The error says to restart it.

**Cause.** The daemon learns the cluster's list only from a refusal. It probes only the hosts of its old list, and none of them answers.

**No fix was tried.** The daemon could probe the hosts of a refused list. The entry of 730 lists the other options. 92579da added the case to `docs/operations.md`.

**Test.** `host_changes::daemon_that_has_missed_the_retirement_of_all_its_peers_accepts_the_current_list`, an expected failure.
