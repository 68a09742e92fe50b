# 3302: the restart of many resuming clients slows all others (open)

**Found by** a benchmark on 400 hosts at 150,000 sends/s, in one run of a model.

**Symptom.** 15,000 resuming clients restarted after 3 s. For 2 s the p99 of all clients was 900 instead of 100 ms, eight followers were demoted, and a ring member was replaced. The longest wait was 10.9 s, and nothing was lost.

**Cause.** Not isolated. The replays coincide with all of those clients' leaves and joins. The longest waits are probably those of [2470](bug-2470-replay-on-long-paths.md). The replay rates have risen since, and the run was not repeated.

**Proposed fix,** none yet. A run with clients that do not resume would separate the two loads.

**Test.** None: it was seen only on 400 hosts.
