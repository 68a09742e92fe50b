# 2507: a distant leaf stays suspended after it was once late

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** A leaf at a round trip of 59 ms had a pause, and then a CPU quota for 3 s. It was still suspended 150 s later, while safe messages were sent. At 40 ms it was resumed within 1 s.

**Cause.** A leaf that has failed repeatedly must meet three quarters of the threshold for lateness. That factor also shrinks the allowance for its path, so the result of 49 ms is below its round trip. Its count of failures does not decay while it is suspended.

**Fix.** The factor applies only to the part of the threshold that exceeds the leaf's shortest round trip.

**Cost.** A distant leaf has less hysteresis between its suspension and its resumption. Its backoff still doubles.

**Test.** `distant_leaf_resumes_after_repeated_lateness` fails without the fix.
