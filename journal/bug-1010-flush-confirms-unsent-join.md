# 1010: a reconnecting `flush` confirmed a join that was never sent

**Found by** an independent test of the client libraries (a model), on b5949a3, with the script `flush_confirms_unsent_join`.

**Symptom.** During its daemon's stop, a client's `join` and `flush` succeeded. It then missed a message to that group, but received a later one to another group.

**Cause.** If the connection accepts no more requests, a join or leave is only recorded for the next one. `flush` found no unconfirmed request.

**Fix.** After such a change, `flush` fails with `NotConnected` until the next connection. It has no cost.

**Test.** `test_flush_fails_after_a_change_that_the_ending_connection_has_not_accepted` fails without the fix in all six library variants. The script holds in 3 of 3 runs of each variant.
