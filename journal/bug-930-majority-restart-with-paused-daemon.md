# 930: a graceful restart of a majority lost the messages of a paused daemon

**Found by** an independent test of the operator's tools (a model), on 246f59e.

**Symptom, cause, fix and test.** They are in the entry of [911](bug-911-majority-restart-loses-payloads.md).
