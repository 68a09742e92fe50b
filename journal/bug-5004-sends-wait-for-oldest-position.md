# 5004: sends wait for the search of the oldest position

**Found by** an independent test of the latest fixes (a model), with real daemons. The first fix of [4900](bug-4900-one-eviction-hides-a-paused-holder.md) and that of [4925](bug-4925-member-without-a-cursor.md) caused it together.

**Symptom.** The stores had evicted messages, and a leaf without any crashed. A client subscribed from the oldest position, and its join, sends and flush took 9.7 s.
The held sends of four such clients filled `send_buffer_bytes`, which blocked another client of their daemon for 8.9 s.

**Cause.** The join waits for the replay's first position, and that waited for the removal of the silent daemon ([5005](bug-5005-crashed-leaf-fails-oldest-replays.md)). `poll_submission` returned for such a connection before it looked at the send buffer.

**Fix.** The fix of 4900 was undone, and a deferred join is ordered once its requests fill the send buffer.

**What remains.** If the search needs an unreachable holder, the connection's own requests still wait for it, although a stalled replay may hold them only for 1 s. `tests/open_bugs/bug_5004_*.py` is the expected failure.

**Test.** The two scripts `tests/open_bugs/fixed_5004_*.py`, for the wait and for the other client. Before the fix, they failed in three and in two of three runs.
