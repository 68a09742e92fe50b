# 925: a stop discarded the backlog of a Python client that had read ahead

**Found by** an independent test of the clients (a model), on 246f59e, with the script `stop_after_read_ahead`.

**Symptom, cause, fix and test.** They are in the entry of [960](bug-960-stop-after-read-ahead.md).
