# 973: a stop discarded the backlog of a socket reader just above the documented rate

**Found by** an independent test of the latest fixes (a model), on c6c57c5, with the script `stop_matrix`.

**Symptom.** 13 of 36 readers of 7 to 10 KB/s missed flushed messages. Their messages had 20 or 50 KB.

**Cause.** A library read only after the application had taken 64 KiB in whole messages, which can be 100 KB, and so over 10 s.

**Fix.** Once a second, a receive reads as much as the application has taken. See [bug 971](bug-971-read-ahead-accumulates.md) for the tests. The script held for all 36 readers in its one run.
