# 1110: a catch-up evicted a fast Python reader that sent between batches

**Found by** an independent test of the clients (a model), on 1d8108a, with the script `read_ahead_exceeds_allowance`.

**Symptom.** A client took 4.2 MB/s of a group with 3 MB/s, with `receive_batch`, and sent an acknowledgement for each message for a while. It got `slow_reader` 6 s after its daemon's pause of 8 s.

**Cause.** The daemon assumed a read-ahead of at most one receive limit. But a batch takes the whole buffer, which the next sends fill again. While the application worked through both, the backlog grew by more than the limit from its lowest size, and the daemon saw no read.

**Fix.** For a socket client that has made a request and read during a backlog in the last 30 s, the allowance falls only to the backlog plus one limit and two maximum payloads. While the backlog is below that allowance, the client need not read.
Smaller batches had already been tried, and caused [1060](bug-1060-small-batches-evict-reader.md). A fix in the daemon also covers the released libraries.

**Cost.** 24 bytes for each connection. If such a client stalls after a catch-up, it is evicted up to 30 s later, or with up to one limit plus 2 MiB more. Clients that make no request are unaffected.

**Tests.** `fast_socket_reader_may_work_through_a_batch_and_a_full_buffer_without_a_read` fails without the fix. `allowance_for_a_read_ahead_expires_although_the_client_keeps_sending` and `socket_reader_that_stalls_after_a_read_ahead_is_evicted_without_further_events` bound the cost.
The script held in 3 of 3 runs, and was broken in a simultaneous run of 1d8108a. Its variant with `receive` and messages of 1 MB held in its one run.
