# 410: 400 daemons did not form if the founder's link was slow

**Found by** earlier runs with 400 hosts, and shown again by an independent test of the known bugs (a model), with the script `founder_datagram_rate`.

**Symptom.** At 12,000 datagrams per second, generations were founded and abandoned repeatedly.

**Cause.** The founder serves every daemon at first. Its heartbeats and retransmissions filled the queue that had delayed the answers.

**A failed attempt.** 7607be3 limited that traffic in every cluster. Two regression seeds failed, and 5ba5f7d reverted it together with its test.

**Fix** (17252cd). The same limits apply only in the founder's epoch, and only if at least 96 hosts stay outside the ring (`founder_load.rs`).

**Cost.** Daemons of such a cluster repeat their votes and joins up to 4 times less often.

**Test.** `membership_failures::four_hundred_daemons_form_on_hosts_that_send_few_datagrams`.
