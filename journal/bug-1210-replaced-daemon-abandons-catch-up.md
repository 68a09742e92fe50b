# 1210: a daemon left a replaced generation before it had fetched flushed messages

**Found by** an independent test of the fix of [417](bug-417-replaced-generation.md) (a model), with the script `replaced_daemon_abandons_catch_up`. It was a regression of 91c0d2c.

**Symptom.** One of five hosts pauses for 8.5 s, and three others restart 6 s into that pause. Its client got 0 to 3 of 10 flushed messages before the notice, although the fifth host had all.

**Cause.** The daemon counted `removal_timeout` from the start of its own pause, although the ring was lost later. Only whole items counted as progress of a transfer.

**Fix.** Each answer states how long its host has been in the other generation, and the timeout counts from the departure of a majority. Each [request for an available item](bug-1301-replaced-daemons-wait-for-each-other.md) and each chunk postpones the early exit by 2 s.
The daemon's own `removal_timeout` still bounds the wait.

**Cost.** With a silent host, the daemon joins the new generation later, so more hellos reach their limit of 9 s. `docs/guarantees.md` had omitted that limit, which the same test reported as 1212.

**Tests.** `daemon_of_a_replaced_generation_waits_for_a_paused_supplier` and `daemon_of_a_replaced_generation_completes_a_transfer_of_large_items` in `generation_continuity`. Both fail without the fix.
