# 1060: small batches got a Python reader evicted

**Found by** an independent test of the fix of [1012](bug-1012-stop-with-views-or-batches.md) (a model), with the script `batch_reader_falls_behind`. It was a regression of 76124ec.

**Symptom.** A client received 500 messages/s, sent 100, and took 50 ms for each batch. It fell 50 s behind, and got `slow_reader`.

**Cause.** `receive_batch` returned the events of one read, and each send makes a small read.

**Fix.** It returns all decoded events again. A limit of 64 KiB would still have capped this client at 1.3 MB/s, which 1f108d6 does not.

**Cost.** The case of 1012 with batches was open again, until its second fix.

**Test.** `test_every_read_size_gives_same_events` fails without the fix. It had failed on 76124ec's change too, and that commit had changed the test instead.
