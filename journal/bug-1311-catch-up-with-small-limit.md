# 1311: a catch-up evicted a fast socket reader with a small receive limit

**Found by** an independent test of the clients (a model), on 5809159, with the script `small_limit_catch_up`.

**Symptom.** After a pause of its daemon for 4 s, a reader with a limit of 256 KiB got `slow_reader`, although it took 1.3 times its group's 500 KB/s.

**Cause.** A socket reports space only once three quarters of its 512 KiB are free. Until then the backlog in the daemon grows at the group's rate, here by 300 KB, which counted as growth from its lowest size.

**Fix.** A socket's limit rises by the size of its catch-up, up to the 640 KiB that the socket and one read of the library hold. That ends once the socket is empty at a heartbeat, or has not been full for 5 s.

**Failed attempts.** Each of these two ends alone kept the allowance too long, and failed `allowance_for_a_read_ahead_expires_although_the_client_keeps_sending` or `catch_up_is_stored_once_and_evicts_only_the_readers_that_do_not_shrink_it`.
A write just before each eviction was rejected on paper, because a library's reads of 64 KiB can also exceed the limit.

**Cost.** 24 bytes for each connection. After a catch-up, a slow socket reader is evicted up to 640 KiB later.

**Test.** `catch_up_evicts_no_fast_socket_reader_whose_limit_is_below_the_socket_buffer` fails without the fix. The script held in 2 of 2 runs each with its defaults, with a limit of 32 KiB, and at 1.1 times the rate.
