# 416: the ring kept reforming while two racks could not reach each other

**Found by** an independent test of the clients' records (a model), as a lead without a script.

**Symptom.** The ring reformed three times a second, and a rack that reached a majority was removed.

**Cause.** The leader promoted daemons that it reached, but other members did not.

**Fix.** 5b3f724: a candidate must first reach the members. Candidates and failure domains that have just failed that check rank last.

**Cost.** The ring is spread over fewer domains during such a fault.

**Test.** `ring_handover::zones_that_cannot_reach_each_other_cause_few_reformations`. It was not run against the code without the fix. It does not assert that no rack is removed.
