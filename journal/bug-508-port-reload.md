# 508: a reload applied `port`

**Found by** an independent test of the operator's tools (a model), with the script `port_reload_takes_effect`.

**Symptom.** The log said that `port` takes effect at a restart. Yet `hosts` reported every peer as unreachable, and a removed daemon never rejoined.

**Cause.** A reload resolved `hosts` with the new file's `port`.

**Fix** (3911ad6). It uses the initial `port`. It also no longer resolves `metrics_address`, whose name could fail a reload although the key needs a restart. `reload` and `status` now name such keys, as the log does.

**Cost.** None.

**Tests.** `reload_uses_no_key_that_needs_a_restart`, and `reloads::keys_that_need_a_restart_are_named_and_do_not_fail_the_reload`.
