# 1112: a stop discarded the backlog of a Python client whose read-ahead ended with a large message

**Found by** an independent test of the clients (a model), on 1d8108a, with the script `stop_after_large_read_ahead`.

**Symptom.** The client kept receiving, missed flushed messages, and got `daemon_stopped`.

**Cause.** The daemon saw no read for 10 s while the application took events that the library had buffered.

**Fix and test.** The backlog file of [1012](bug-1012-stop-with-views-or-batches.md#batches), with which no loss depends on the timing of reads.
