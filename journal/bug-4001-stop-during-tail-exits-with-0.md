# 4001: a stop during the wait for a tail exited with 0, although sends were lost

**Found by** an independent test of the core (a model), with the script `4001_stop_during_tail_exits_with_0`.

**Symptom.** A daemon got SIGTERM 11 s after the loss of the ring, while a client with an accepted send waited for its tail. It exited with 0.

**Cause.** The daemon counted the requests as discarded when it left the generation, and a stop reports only the later increase. A request during the wait was not counted at all.

**Fix.** Both count with the last notice. The count is not kept by client, so such a stop also reports the requests of clients that have had their notices a few seconds earlier.

**Test.** `tails::requests_of_a_waiting_client_count_as_discarded_at_its_notice`.
