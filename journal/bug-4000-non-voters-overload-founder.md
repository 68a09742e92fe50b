# 4000: hundreds of non-voters overload the founder (open)

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** 5 voters and 395 non-voters searched at once, as after a loss of the ring, with the documented 12,000 datagrams/s for each voter. Generations were founded and abandoned, and the first quorum took about 45 s. With all 400 in `hosts`, or without that limit, the cluster formed in 4 to 6 s.

**Cause.** `founder_load.rs` derives the pacing of admissions, probes and heartbeats from the length of `hosts`, so a founder with five listed hosts has none. Every searching daemon also probes those same five.

**Proposed fix,** not attempted. Derive the pacing from the admitted and applying daemons, tell it to them, admit voters first, and let a non-voter's probes back off.

**Test.** `tests/open_bugs/bug_4000_non_voters_overload_founder.py` is an expected failure.
