# 1513: Rust submitted the joins before `Connected` in alphabetical order

**Found by** an independent test of the clients (a model), on eb12b56, with the script `reconnecting_joins_reordered`. 1f108d6 has the same code.

**Symptom.** A `ReconnectingConnection` joined `truck/7` and then `online`, and the view of `online` came first. So a peer that saw the member there could send to `truck/7` before that join.

**Cause.** The groups were a sorted set, which each new connection iterated. Python keeps the order of insertion.

**Fix.** Each group has the index of its join, and a new connection sorts by it.

**Cost.** Eight bytes for each group, and one sort for each connection.

**Test.** `test_each_connection_joins_the_groups_in_call_order` fails in the four Rust variants without the fix.
