# 2808: `stop --cluster` exited with 0, although a host had failed meanwhile

**Found by** the independent test of the operator's tools (a model).

**Symptom.** An isolated host with accepted sends was removed while the command's datagrams were delayed. The command printed nothing.

**Cause.** It took the absent hosts from a status, and the failures from the views after its join of `$daemons`. A removal between the two was in neither. Non-voters are in no host list, so an earlier failure of one was never named.

**Fix.** The command waits for its own join view, and compares that with the status. A missing daemon has failed, unless a second status has its graceful removal. It also names the non-voters whose failures are among the daemon's recent events.

**Limit.** Those are the last 128 events. A complete list of failed non-voters would grow with every replaced pod.

**Tests.** Both tests in `stop_failures.rs` fail without the fix.
