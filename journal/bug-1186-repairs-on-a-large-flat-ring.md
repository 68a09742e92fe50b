# 1186: late entries cause too many retransmissions on a flat ring of 400

**Found by** a run of the simulator's ignored tests.

**Symptom.** One member gets its entries 900 ms late. 600 messages then cause about 28,000 retransmissions, and the test allows 20,000. 1f108d6 has 27,924.

**Cause.** That ring creates about 12,000 entries per second. The member requests the first 32 that it lacks, so it requested nearly every entry once, a few milliseconds before the first transmission arrived. CI did not run the test.

**Fix.** For 20 ms after a first transmission that is over 200 ms late, a member requests only entries that a later one has overtaken. The count fell from 28,229 to 3,228.

**Failed attempt.** A longer interval between repeated requests left 27,133, because few requests were repetitions.

**Cost.** Behind such a queue, the repair of a lost last entry starts up to 20 ms later.

**Test.** `network_failures::late_entries_on_a_flat_ring_of_400_cause_bounded_repair` was an expected failure, and has its limit unchanged. It takes about one minute of CPU time.
