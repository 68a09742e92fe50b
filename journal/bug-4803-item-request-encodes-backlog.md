# 4803: one request for items could encode a daemon's whole backlog

**Found by** an independent review of the code (a model), by reading.

**Symptom.** None was observed. It needs the cluster key, a stalled ring, and a request that no daemon sends.

**Cause.** A replica encoded items until it had reached the request's `offset`, which had no limit.

**Fix.** An offset beyond the first item gets no answer. Each chunk of 8 KiB still encodes its whole item, which is at most 1 MiB for one request.

**Test.** `offset_beyond_the_first_item_gets_no_chunk`.
