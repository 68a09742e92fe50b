# 1104: without followers, a majority's stop did not wait for a catch-up

**Found by** an independent test of the core (a model), with the script `majority_stop_without_followers` on 1d8108a.

**Symptom.** Two of three hosts restarted gracefully while the third was catching up. They exited after 4.4 s, and its client got about 7,500 of 20,000 flushed messages, then `no_quorum`.

**Cause.** The wait of [990](bug-990-replicas-without-payloads-end-the-quorum.md) was part of the payloads' handover, which does not run while every payload is in the log.

**Fix.** The rule of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md), in fa558a1, does not depend on a handover.

**Test.** `graceful_stop::stop_of_a_majority_without_followers_waits_for_a_catch_up` fails without that rule.

**Script runs.** It held in 3 of 3.
