# 1314: a stop ignores the memory limit for requests (open)

**Found by** an independent test of the clients (a model), on 5809159, with the script `stop_exceeds_request_limits`. 1f108d6 has it too.

**Symptom.** A leaf got SIGTERM during a pause, with 140 MB in the request queues of 100 clients. Its heap reached 295 MiB instead of 20 MiB. No message was lost.

**Cause.** `Clients::begin_stop` submits every accepted request at once. That is at most one send window and one request for each client.

**No fix was built.** The node's stop, its deadlines and its count of discarded requests all assume that it has every accepted request.

| Option | Why it was rejected on paper |
| --- | --- |
| Drain the queues first, and then begin the node's stop | The other daemons would learn of the stop late, so a cluster stop could end the quorum before these requests are ordered |
| Let a stopping node accept further requests | It is the correct fix, but changes when each phase of the stop may end, where an error loses messages |

**Test.** `stop_submits_no_request_beyond_the_send_buffer` is an expected failure.
