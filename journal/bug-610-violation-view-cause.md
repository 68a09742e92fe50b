# 610: an eviction for `protocol_violation` could give an election two leaders

**Found by** an independent test of client connections (a model), on 1f108d6.

**Symptom.** A leader was evicted for an incomplete frame. The standby was elected at once, and both had a fencing token for 5 s.

**Cause.** The view had the cause `disconnect`, from which an election concludes that the leader has ended its term itself.

**Fix.** Every end that the client has not made has the cause `slow_reader`: a violation, and a socket error other than the client's close. A new cause would end the connections of released libraries.

**Cost.** The view no longer tells a slow reader from an invalid client. The notice and the log do.

**Test.** `view_of_a_protocol_violation_differs_from_that_of_a_close`.
It fails with the fix disabled.
