# 1186: late entries cause too many retransmissions on a flat ring of 400 (open)

**Found by** a run of the simulator's ignored tests.

**Symptom.** One member gets its entries 900 ms late. 600 messages then cause about 28,000 retransmissions, and the test allows 20,000. 1f108d6 has 27,924.

**Cause.** Not traced, and no fix was tried. CI did not run the test.

**Test.** `network_failures::late_entries_on_a_flat_ring_of_400_cause_bounded_repair` is an expected failure, with its limit unchanged. It takes about one minute of CPU time.
