# 5031: a fast reader falls behind after its replay (open)

**Found by** the history seed 241, as `EvictedFastReader`.

**Symptom.** No fault is active, and 11 readers of eight groups resume. One completes its replay after 6.3 s. It then gets the events from behind its join more slowly than they are ordered. It is 11.6 s behind, with `history_ms` of 15 s, when it gets `slow_reader`.

**Cause.** Not traced. Its daemon held at most 6.8 kB for it, so the guess is a refill that is slower than its groups, as in [4182](bug-4182-replay-below-capacity-expires.md). Whether an earlier build has it is unknown, because a seed takes another course there.

**Test.** `fast_reader_catches_up_with_the_events_behind_its_replay` is the expected failure. The kind still fails every other seed that shows it.
