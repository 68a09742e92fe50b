# 5030: a loss before the first page ends a replay from the oldest position (open)

**Found by** a simulation of the project, which passed before the fix of [4925](bug-4925-member-without-a-cursor.md).

**Symptom.** A replay from the oldest position gets no page, because the history is unreachable. Meanwhile all holders of a new message crash, which can be of another group. The reader gets the 11 messages from before its request, and then `lost`, so it also lacks 24 intact ones from before the lost one. It completes without the wait for the first page.

**Cause.** The reader joined at once, and its daemon held the new events for it. Its join now waits for the first page, so the replay must also read what was ordered during that wait.

**Why the fix of 4925 stays.** This loss is reported, and needs the crash of every holder of a message. That of 4925 was silent.

**Not tried.** A cursor that the daemon can give before its search has ended would allow the early join again. It would also close [5004](bug-5004-sends-wait-for-oldest-position.md).

**Test.** `loss_after_the_request_ends_no_replay_of_the_oldest` is the expected failure.
