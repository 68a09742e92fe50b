# 1420: one client's backlog made a majority's restart lose the ring

**Found by** an independent test of the fix of [1320](bug-1320-slow-reader-fails-restart.md) (a model), with the script `backlog_loses_ring`. It was a regression of that fix.

**Symptom.** Four of five hosts stopped, and started once all had exited. One of their clients read its backlog 3 s after the signals. The fifth host's client got `no_quorum`.

**Cause.** The daemon with the backlog asked for its removal after the others had ended the quorum. That made the race of [1421](bug-1421-late-member-loses-the-ring.md) certain.

**Fix, cost and test.** Those of 1421. The daemon now waits for its readers as a leaf. No test in the repository has this bug's backlog.

**Script runs.** It held in 3 of 3, in 4 of 4 with 21 hosts and followers, and once each with four hosts and with delayed restarts.
