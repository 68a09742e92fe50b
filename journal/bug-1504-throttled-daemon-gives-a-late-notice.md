# 1504: a throttled daemon that was cut off gave its notice late

**Found by** an independent test of the core (a model), with the script `throttled_daemon_late_notice`.

**Symptom.** A daemon that ran for 0.1 s of each 0.6 s was cut off. The others reported `daemon_failed` after 10.1 s. Its own client stayed connected for 58 s, and its 96 accepted sends were then discarded.

**Cause.** No timer counted a daemon's own pauses, and the omitted time had no limit.

**Options.**

| Option | Verdict, by reading |
| --- | --- |
| Real time alone | Disconnects every client after a pause of all daemons that exceeds `removal_timeout` |
| Real time, and one lease of running time | After such a pause, a daemon that resumes 1.3 s before the majority still disconnects its clients. It had 10 s for that |
| Real time without the longest pause | Chosen. One shared pause has no effect, as before, and recurring ones count |

**Fix** (`node/absence_timer.rs`). The notice comes `removal_timeout` plus the longest pause after the last contact. The process must also have run for `MIN_ABSENCE_LIMIT`, 0.5 s, which was already the least value of that timeout. A stop uses the same timer.

**Result.** In the simulator the notice follows after 13.4 s, because a ring member needs some running time to notice that it has no contact.

**Limit.** A daemon that runs for under 5% of the time needs longer for those 0.5 s.

**Tests,** in `throttled_daemons.rs`. The first was the expected failure.

**Open.** A daemon that runs for 1% of the time gives no notice within 20 s. `tests/open_bugs/bug_1504_throttled_daemon_gives_late_notice.py` is the expected failure.
