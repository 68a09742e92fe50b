# 1026: a connection that opened just after a raise of `removal_timeout_ms` got the old limit

**Found by** an independent test of the operator's tools (a model), with the script `new_connection_keeps_old_timeout`.

**Symptom.** The value rose from 10 to 60 s, `wait` succeeded, and a client connected. A later pause of its daemon for 20 s gave it `daemon_silent`.

**Cause.** The event loop passed the cluster's timeouts to the client side only every 500 ms.

**Fix.** It does so after each poll of the node.

**Cost.** A few comparisons for each iteration.

**Test.** `reloads::connection_gets_a_raised_removal_timeout_as_soon_as_the_status_has_it`, which fails without the fix.
