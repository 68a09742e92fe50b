# 316: `ordercast send` was evicted if members replied to it

**Found by** an independent test of the clients (a model), with the script `send_with_direct_replies`.

**Symptom.** `slow_reader` after 16,320 of 30,000 lines.

**Cause.** The command received one event for each line, and none while it waited for input, for acceptance or for the flush.

**Fix** (3911ad6). It discards all events before each request, and every 20 ms during each of those waits. A denial or the end of the connection that it finds there is kept for the next request.

**Rejected.** Polling the connection's descriptor would avoid the interval, but adds a system call to every line.

**Cost.** An idle `send` wakes 50 times a second.

**Test.** `send_waits::replies_to_the_sender_do_not_disconnect_it`.
