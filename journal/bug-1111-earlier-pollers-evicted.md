# 1111: polling socket clients of 1f108d6 were evicted by the new daemon

**Found by** an independent test of the clients (a model), on 1d8108a, with the script `old_pollers_evicted`. It was a regression of the fixes of 201 and 209.

**Symptom.** A Rust client of 1f108d6 called `try_receive` until `None` once a second, in a group of 1 MB/s, and got `slow_reader` after 21 s. So did some of 900 such clients at 300 KB/s.

**Causes.** That library's poll ends at the empty socket, as in [921](bug-921-polling-socket-reader-evicted.md).

- The earlier daemon refilled a socket in one write, and often won the race with the reader. Writes of 65 KiB lose it.
- Each enlargement of a buffer took 480 KiB of the budget. Beyond about 820 clients, the others kept 32 KiB.

**Fix.** `plan_extra_socket_bytes` sizes a buffer by the bytes that wait. If a client without the capability `backlog` has emptied its socket during a refill, the buffer grows up to its receive limit, within a quarter of the budget, or the share of [1220](bug-1220-idle-clients-evict-poller.md).
Beyond half of the budget, a client that reads gets only what was waiting for that read.

| Option | Result |
| --- | --- |
| Refill with one vectored write | Rejected on paper. It stays a race: the daemon of 1f108d6 lost it at 2 MB/s, and with messages of 20 KB |
| Enlarge the buffer at any read | Rejected on paper. Every slow reader would hold megabytes that no eviction frees |
| Only the waiting bytes, in the whole reserve | Tried. A client then stays one poll behind, and `evicted_readers_that_stay_open_do_not_evict_a_polling_reader` failed. That now applies only beyond five eighths of the budget |

**Limit.** The kernel caps a buffer at `net.core.wmem_max`, which the package raises. With the kernel's default, a poll of such a library can end after about 200 KB. All buffers together also stay within three quarters of the budget.
No change of the daemon can remove that limit: that library ends a poll at the first `EAGAIN`, so only the bytes that are in the socket when the poll begins are certain to arrive. `SO_SNDBUFFORCE` needs `CAP_NET_ADMIN`.
`polling_socket_reader_without_backlog_frames_takes_more_than_the_largest_buffer` is an expected failure.

**Cost.** Three more system calls for each write to a blocked socket of such a client, or during its refill. If it stalls later, the kernel can hold up to one more receive limit for it.

**Tests.** `polling_socket_readers_stay_connected_if_the_budget_has_too_few_full_buffers` had 13 of 38 readers evicted without the fix. `buffer_exceeds_its_usual_size_only_if_a_client_without_backlog_frames_empties_it` fails with the growth disabled.
The script held in 2 of 2 runs, and once each at 2 MB/s, at 6 MB/s, with 20 KB, with 900 clients, and with 150 clients and a budget of 64 MiB.
