# 1540: a crash during a majority's restart loses the ring of two (open)

**Found by** two independent tests of stops (models), as a lead, and reproduced in the simulator.

**Symptom.** Three of five hosts stop gracefully, and one of the other two crashes before they have returned. The last host's clients get `no_quorum`, although four hosts run again within a second.

**Cause.** The two running hosts are the ring. Its [witness](bug-407-three-hosts-one-crash.md) is one of the stopping processes, because no other exists, and a new process does not inherit that vote.
One member is no majority of the three voters, so it cannot reform the ring, and thus admits no restarted host.

**Extent.** A sweep that was not kept had 5 and 7 hosts, either running host as the failed one, and 14 times for the failure.
A crash or a pause of 12 s ended the generation from the majority's departure until its first promotion, under 60 ms after the starts. Before and after that, it did not. A pause of 4 s never did.

**It breaks no guarantee.** A ring tolerates the failure of fewer than half of its members, and four of five hosts are down at once. The clients get their notice, and the hosts found a new generation.

**No fix was built.**

| Option | Why it was rejected on paper |
| --- | --- |
| Leave a ring of one | Its crash has the same effect, and also loses the only copy of the last entries |
| Let the next process vote as the witness | It would have to store each vote before it answers, or it could vote twice in one epoch |
| Let a majority of the hosts replace the witness | It needs a second protocol of agreement, where an error gives two rings |

**Test.** `graceful_stop::ring_of_two_tolerates_a_crash_during_the_restart_of_a_majority` is an expected failure.
