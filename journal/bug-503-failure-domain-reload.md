# 503: a reload ignored `failure_domain`

**Found by** an independent test of the operator's tools (a model), with the script `failure_domain_reload_ignored`.

**Symptom.** After labels were added to `hosts` and reloaded, 5 of 9 ring members stayed in one rack. Its failure disconnected every client.

**Cause.** The label reached the cluster only in a daemon's identity, at its admission. A reload did not even read it.

**Fix** (bbf4f68). The reload takes the label of the daemon's own entry. The record that proposes the timeouts carries it, and the sequencer replaces the label and recomputes the order of the holders. The planner already exchanges members while the domains are uneven. `status` shows the label in use.

**Cost.** A field in one record of protocol version 7.

**Tests.** `host_changes::ring_spreads_over_reloaded_failure_domains_and_survives_the_loss_of_one` in the simulator, and `reload_takes_the_failure_domain_of_the_own_entry`.
