# 2600: a program that answers each message fails in a long replay

**Found by** the independent tests of resumption (2600), of the libraries (2702) and of the manual (3101, 3102), all by models.

**Symptom.** On the socket transport, `send` or `flush` fails with `ReceiveBufferFull` during a replay or burst that exceeds the receive limit. A worker that flushes before it stores its cursor repeats one job at every start.

**Cause.** A call that waits for a credit reads the socket, and must keep the events before it. The daemon takes those reads for the application's pace, and continues. Bug 971 has the same cause.

**Fix.** The [receive window](receive-window.md), in the daemon and in the five socket libraries.

**Test.** `test_worker_flushes_each_result_in_a_long_replay` and `test_worker_sends_across_a_crash_with_a_full_receive_window` run in every library. `test_each_message_of_three_receive_limits_gets_its_answer` runs two recipes.
