# 4000: hundreds of non-voters overloaded the founder

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** 5 voters and 395 non-voters searched at once, as after a loss of the ring, with the documented 12,000 datagrams/s for each voter. Generations were founded and abandoned, and the first quorum took about 45 s. With all 400 in `hosts`, or without that limit, the cluster formed in 4 to 6 s.

**Cause.** `founder_load.rs` derived the pacing of admissions, probes and heartbeats from the length of `hosts`, so a founder with five listed hosts had none. Every searching daemon also probes those same five.

**Fix.** The founder also counts its admitted daemons and its applicants. A non-voter cannot know that count, so it lengthens its probe and join intervals after each 200 ms without an admission, up to the factor 4 of a long `hosts`. No message changes.

| Founder counts applicants | Step of the backoff | Formation in the simulator, two seeds |
| --- | --- | --- |
| No | None | Not finished after 50 s of wall time |
| Yes | None | 2.9 s, and over 40 s |
| No | 200 ms | Over 40 s |
| Yes | 200 ms | 1.8 and 1.6 s |
| Yes | 50 ms | 0.9 s |
| Either | Factor 4 from the first repetition | 0.4 s |

The step of 200 ms leaves an ordinary admission unchanged, which takes about 80 ms at a cold start. The step of 50 ms changed that timing, and exposed [4940](bug-4940-late-leaves-resume.md). Admitting the voters first was not needed.

**Cost.** A non-voter that has searched for 0.6 s finds a returning cluster up to 75 ms later, and one that has waited as long for its admission repeats a lost join after 200 instead of 50 ms.

**Tests.** `hundreds_of_non_voters_form_on_hosts_that_send_few_datagrams`, `voters_form_a_ring_among_hundreds_of_searching_non_voters` and `fixed_4000_non_voters_overload_founder.py`. The first and the last fail without the fix.

**A regression of the backoff.** A non-voter with another daemon's address repeated its requests less often, so two reports of that duplicate could be over 500 ms apart, and the shared address joined the ring. `duplicate_address_is_reported_and_does_not_take_over_in_a_pause` showed that. The reports now have an interval of 150 ms instead of 300.
