# 301: concurrent Python sends overtook each other

**Found by** an independent test of the clients (a model), on 1f108d6, with the script `asyncio_send_order`.

**Symptom.** In a burst of asyncio tasks, message 125 was delivered after 999.

**Cause.** Each call tried the socket first. One that found it full waited, and later ones that found space passed it.

**Fix** (e5aaabc). Waiting requests form one queue, of which only the first may write. It covers sends, joins, leaves and flushes, of tasks and of threads. Rust takes `&mut self`, so it has no concurrent calls.

**Cost.** A join, leave or flush now waits behind a send that waits for a full daemon.

**Test.** `test_requests_of_tasks_keep_call_order_behind_a_full_socket`, `test_requests_and_flush_wait_behind_a_send_that_waits_for_the_daemon` and `test_request_of_thread_does_not_overtake_a_waiting_send` fail without the fix. The script holds in 3 of 3 runs.
