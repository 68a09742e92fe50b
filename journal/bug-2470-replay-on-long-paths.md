# 2470: a replay read 32 KiB for each round trip

**Found by** the simulator, in the seeds 5100002070 and 5100002102: 2 of 2,400 new ones. Both have slow links, a round trip of 9 to 13 ms, and no followers.

**Symptom.** Replays were still running 20 s after the last fault, at about 200 messages/s. Nothing was lost, but a reader of more than that never becomes current.

**Cause.** A read has one page in flight. Many shards fill the window, but a cluster without followers has one, on as few as one daemon after a change of the ring.

**Fix.** A round divides its spans until it has one page in flight for each millisecond of the round trip, and at most the 16 that fit the window. Below 1 ms, or with 16 shards, it has the same reads as before.

| 6 MB from one daemon, at a round trip of 16 ms | Duration |
| --- | --- |
| One read | 3.3 s |
| 16 reads | 0.67 s |

**Failed first version.** Each source's own round trip decided. One that includes a repeated request is far too long, and `replay_tolerates_loss_and_reordering` timed out. The median of the round now decides.

That test had little margin with either version: its replay took over 20 s with 3 of 12 seeds before the fix, and 4 of 12 after it. [Bug 2471](bug-2471-history-reads-under-loss.md) was the cause.

**Second part.** In the seed 7300005270, two daemons each had two replays that were still advancing 28 s after the last fault, and one client's sends waited behind its replay. All daemons together had sent about 2 GB.
The likely causes are that a daemon's replays share 32 MiB/s, and that a paused one reads a round again. That was not measured. The seed passed after the changes to the history's memory, verdicts and copies, failed again after later ones, and passes since the fix of bug 4364. Sends [no longer wait for a replay](replay-handover.md), which `refills::request_behind_a_slow_replay_is_ordered_at_once` and `seeds::request_during_a_replay_is_ordered_like_any_other` test.

**Test.** `slow_links::replay_on_a_long_path_has_several_pages_in_flight` fails without the fix, and detects the mutation `serial-replay-reads`.
