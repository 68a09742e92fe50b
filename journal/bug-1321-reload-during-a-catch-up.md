# 1321: a daemon in a catch-up refused the last step of a change

**Found by** an independent test of the operator's tools (a model), with the script `catch_up_refuses_last_step`.

**Symptom.** `wait` had succeeded on another host. The reload without `previous_hosts` failed, and advised a restart, which would have disconnected the daemon's clients.

**Cause.** A daemon learns of the adoption from its own stream, and the reload waited only 10 s for that.

**Fix.** Those 10 s count from the last advance of the daemon's position. After 40 s the reload fails, and says to repeat it once the daemon is active.
An unlimited wait was rejected: `ordercast reload` would time out, and the file would take effect later.

**Cost.** During a catch-up, a wrong `hosts` or timeout is refused up to 30 s later.

**Test.** `reload_waits_while_a_catch_up_advances`. The script holds in 3 of 3 runs for a host list, and for a timeout.
