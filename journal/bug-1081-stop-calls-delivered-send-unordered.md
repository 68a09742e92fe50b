# 1081: a stop logged a delivered send as unordered

**Found by** an independent test of the fix of [113](bug-113-omitted-pause.md) (a model), with the script `stop_with_delivered_send`. It is a regression of that fix.

**Symptom.** A majority paused for 12 s, a send was delivered on the other hosts, and its daemon was stopped. It logged a request "that it could not order", and exited with 1.

**Cause.** The count now includes ordered requests that no quorum has confirmed.

**Fix.** The log says "confirm". The exit status stays, because the paused daemons' clients may never get the message. Only that text changed, so there is no test, and the script was not run again.
