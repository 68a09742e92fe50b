# 1504: a throttled daemon that is cut off gives its notice late (open)

**Found by** an independent test of the core (a model), with the script `throttled_daemon_late_notice`.

**Symptom.** A daemon that ran for a fifth of the time or less was cut off. The others reported `daemon_failed` after 10.3 s. Its own client stayed connected for 32 to over 70 s, and its accepted sends were then discarded.

**Cause.** No timer counts a daemon's own pauses, and the excluded time has no limit. By reading, the timeouts of a stop have the same delay.

**Why it stays.** No fix was tried. A limit would also end the connections of daemons that all pause together, unless it required some running time without contact. The same timeout governs stops and the end of a generation, and there was no time for an independent test of such a change.

**Test.** `open_bugs::throttled_daemon_that_is_cut_off_gives_its_notice_within_twice_removal_timeout` is the expected failure.
