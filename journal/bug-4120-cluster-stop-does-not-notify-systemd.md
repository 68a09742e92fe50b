# 4120: `stop --cluster` sent systemd no `STOPPING=1`

**Found by** the independent test of the operator's tools (a model), as a suspicion.

**Symptom.** A daemon that waited for a client still counted as running. By systemd's documentation, a `systemctl start` in that time does nothing. No systemd was run.

**Cause.** Only the thread that waits for SIGTERM notified systemd and extended its timeout.

**Fix.** A stop of the cluster sends the process that signal.

**Test.** `cluster_stop_notifies_systemd` fails without the fix.
