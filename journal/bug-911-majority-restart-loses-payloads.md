# 911: a graceful restart of a majority lost flushed messages

**Found by** two independent tests, of the core and of the operator's tools (models), each with a script `majority_restart_loses_payloads`. The second numbered it 930.

**Symptom.** A daemon is paused, and most followers restart gracefully. They exit with 0 after about 2 s. The paused daemon's client gets a part of its messages, and then `daemon_removed`.

**Cause.** The fix of [105](bug-105-stop-loses-payloads.md) exempted a stop of a majority from the handover, as if it ended the generation. A generation outlasts such a restart.

**Fix.** Only a stop of all daemons skips the handover. While the quorum needs the stopping daemons, the sequencer makes all of them wait for it, because the promotion of new holders needs a quorum.
It releases them at once if they are a majority and no active daemon can be a holder, so that a dead host does not delay the stop of a cluster.

**Cost.** A stop of a majority lasts as long as the copying, or `removal_timeout` without progress.

**Test.** The two `restart_of_a_majority` tests of `replicas::handover` in the simulator. Without the fix, the first delivered 247 of 1,250 messages. `stop_of_a_cluster_waits_for_no_new_holder` covers the release.
On cfd4a48, each script held in 3 of 3 runs. With 200 Mbit/s for all links together, the restarts took 20 to 35 s.
