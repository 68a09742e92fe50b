# 885: a daemon whose peers have all been retired refused the current file

**Found by** an independent test of the fix of [730](bug-730-missed-change-refuses-file.md) (a model), with the script `missed_changes_cases`. It failed in 4 of 4 runs, and also on 1f108d6. It held while the retired hosts kept running.

**Symptom.** A running daemon is cut off while the cluster replaces both of its peers, which then stop. After the partition, it refuses to reload the current file, because that changes several names. The error says to restart it.

**Cause.** The daemon learns the cluster's list only from a refusal. It probes only the hosts of its old list, and none of them answers.

**Fix.** While a reload waits for its list to become acceptable, a searching daemon probes three hosts of that list every 50 ms. Their refusal or offer shows which list the cluster uses. The entry of 730 lists the other options.

**Cost.** A refused reload sends probes to the hosts of its file for up to 10 s.

**Test.** `host_changes::daemon_that_has_missed_the_retirement_of_all_its_peers_accepts_the_current_list` was the expected failure. It now includes one step of that wait, because no answer can precede the reload.
