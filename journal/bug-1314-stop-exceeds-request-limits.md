# 1314: a stop ignored the memory limit for requests

**Found by** an independent test of the clients (a model), on 5809159, with the script `stop_exceeds_request_limits`. 1f108d6 has it too.

**Symptom.** A leaf got SIGTERM during a pause, with 140 MB in the request queues of 100 clients. Its heap reached 295 MiB instead of 20 MiB. No message was lost.

**Cause.** `Clients::begin_stop` submitted every accepted request at once, because the node's stop assumed that it had them all.

**Fix.** The stop submits the sessions' requests, one session after another, whenever the send buffer has space. Until the last is submitted, the node does not count as drained, although it reports its stop at once.
If the stop fails first, the daemon reads the remaining requests only to count them. A stop whose requests fit in the buffer is unchanged.

| Option | Why it was rejected on paper |
| --- | --- |
| Drain the queues first, and then begin the node's stop | The other daemons would learn of the stop late, so a cluster stop could end the quorum before these requests are ordered |
| Leave the queues to the ordinary time slices | A closed socket with an incomplete large frame would keep the request budget's exemption, and block the other reads |

**Cost.** With a full send buffer, the requests are ordered at the pace of their confirmations, as before the signal.

**Tests.** `stop_submits_no_request_beyond_the_send_buffer` was an expected failure. It also fails if the node ignores the queued requests.
The process tests `stops::stop_delivers_queued_sends_that_exceed_the_send_buffer` and `stops::stop_without_a_quorum_counts_queued_sends_that_exceed_the_send_buffer` check the delivery and the count.

**Script runs.** The script no longer exists, so the heap was not measured again. In 8 runs with 60 socket clients, incomplete large frames and a small request budget, a stop of one or of all five daemons delivered every complete request.
