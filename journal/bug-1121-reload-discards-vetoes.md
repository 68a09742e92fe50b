# 1121: a reload discarded a searching daemon's vetoes

**Found by** an independent test of the operator's tools (a model), with the script `reload_discards_veto`.

**Symptom.** Two retired hosts reloaded an unchanged file while the host that vetoed them paused for 2 s, and founded a second cluster.

**Cause.** Every reload and every changed DNS record replaced the whole state of the search.

**Fix.** Only the election starts again. Vetoes of hosts that are still listed, referrals and contests remain.

**Cost.** A veto can outlast the correction of a file by up to `removal_timeout`. It delays no admission.

**Test.** `founding::veto_outlasts_a_reload_during_a_pause_of_the_running_host`, which fails without the fix.
