# 4040: a daemon lost its history whenever it returned to its generation

**Found by** an independent test of the operator's tools (a model).

**Symptom.** Three hosts moved to new addresses in turn, without any exit. A cursor of 10 s then got `lost`.

**Cause.** The store belonged to one incarnation, and a move or a long partition starts another. Only a stop hands the history over, and the background repair copies 2 MiB/s.

**Fix.** The process keeps the store while it searches, for up to `history_ms`. An incarnation in the same generation continues with it, and a quorum in another one discards it.

**Not covered.** A daemon that learns of its removal while it still acts as a replica, as after a pause of over `removal_timeout`, discards the store as before. That reply has no reason, and a divergence causes it too. Serving messages at wrong positions would be worse than one lost copy, so such a pause counts like a crash. The other holders then [replace that copy](bug-2204-history-delays-a-majoritys-restart.md#crashes-in-turn).

**Test.** `daemon_keeps_its_history_across_incarnations` fails without the fix.
