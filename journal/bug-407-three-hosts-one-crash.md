# 407: one crash disconnected every client of three hosts

**Found by** an independent test of the known issues (a model), with `small_ring_single_crash`.

**Symptom.** The generation ended if the crash followed repeated pauses, a broken link or the founding.

**Cause.** A backoff or a broken link left a ring of two, and a new cluster has a ring of one.

**Fix.** 5b3f724: a backoff keeps no ring below its minimum, and a ring of two has a third host as a witness in reformations. With 2418840, clients also survive a founder's crash before its first promotion.

**Cost.** In a small cluster, a host that keeps failing is promoted more often.

**Test.** `ring_handover::three_hosts_*` and `ring_loss::crash_of_the_founder_before_the_first_promotion_disconnects_no_other_client`. Each of the three parts of the fix has one of these tests that fails without it.

**Script runs.** On ccc3240 it held in 3 of 3 after pauses, and with a broken link. At the founding it failed in 3 of 3, because it sends its message before the other client has joined: in a traced run the message had position 19, and that join 21.
A copy that waits for both join views held in 3 of 3.
