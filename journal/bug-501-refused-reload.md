# 501: a refused file took effect later

**Found by** an independent test of the operator's tools (a model), with the script `refused_reload_takes_effect`.

**Symptom.** `reload` said that the daemon keeps its previous configuration. Half a second after the cluster had finished an earlier change of `hosts`, the daemon adopted the refused file from memory, with its access rules and keys.

**Cause.** A daemon that has missed a change judges a correct file by an outdated list. For that case the event loop kept a refused configuration and retried it twice a second, without a limit and after it had reported the failure.

**Fix** (3911ad6). The retries are part of the reload. Its thread asks `check_reload` for 1 s, and for up to 10 s while the daemon is not active. `is_reloading` stays set meanwhile, and the one `apply_reload` that follows is final.

**Rejected.** Dropping the retries altogether was simpler, but a daemon that gets SIGHUP during a pause would then refuse the cluster's own list. A test pins that case.

**Cost.** A refusal of `hosts` or of a timeout takes 1 to 10 s instead of milliseconds.

**Test.** `reloads::refused_file_is_not_applied_once_it_would_be_acceptable`.
