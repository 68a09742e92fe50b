# 921: a socket client that polled was evicted although it always received every available event

**Found by** an independent test of the client libraries (a model), on 246f59e, with the script `polling_socket_reader_evicted`.

**Symptom.** A Rust client with `Transport::Socket` called `try_receive` until `None` once a second. At 2 MB/s, a quarter of its limit for each poll, it got `slow_reader` every 6 to 14 s.

**Cause.** A poll ended at the empty socket, which holds at most 512 KiB. So the client's rate was one buffer for each poll. Python had the same fault, which its slower decoding hid.

**Fix.** With the capability `backlog`, a BACKLOG frame states whether the daemon has more. A full socket cannot take that frame, so the daemon writes one byte of the next frame into the space for the notice, and an incomplete frame has the same meaning.
A receive that finds the socket empty then waits up to 20 ms for the refill, unless the application has a descriptor that signals it.

**Rejected.** An allowance, as for the queues in bug 713, would not raise the client's rate. A wait after every large read would delay clients without a backlog. With the frame alone, the first poll of each backlog would still end early.

**Cost.** One frame type and one capability bit. Three more system calls when a socket fills at the end of a frame. A poll still ends early if the daemon takes over 20 ms for a refill.

**Test.** `polling_socket_reader_waits_for_a_refill_whenever_the_daemon_has_more` and `test_poll_outlasts_its_timeout_only_while_the_daemon_has_more` fail without the wait in their library, and the first also without the BACKLOG frame. The expected HELLO of `test_requests_match_protocol_example` has the new bit.
`polling_socket_reader_waits_for_a_refill_if_its_socket_has_filled_at_the_end_of_a_frame` fails without the single byte, which the first did not cover.
