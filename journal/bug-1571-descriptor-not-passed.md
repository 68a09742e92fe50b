# 1571: a stop discarded backlogs when too many passed descriptors were unreceived

**Found by** reading (a model), and reproduced on eb12b56.

**Symptom.** An unprivileged daemon with a descriptor limit of 128 stopped while 100 socket clients did not read. After 10 s, 35 of them got `daemon_stopped` with about half of their 100 messages. With 50 clients, none missed any.

**Cause.** Linux refuses to pass a descriptor with `ETOOMANYREFS` while the sender's user has more unreceived ones than its `RLIMIT_NOFILE`, and each backlog file takes two.
On a socket, the daemon passed the file after it had discarded the backlog, and ignored the error. With shared memory it already kept the backlog.

**Fix.** The daemon first passes an empty file through a socket pair of its own. If that fails, it keeps the backlog and retries for up to 60 s, as for a file beyond the budget.

**Cost.** About eight system calls for each backlog file. Such a stop takes up to 60 s instead of 10 s.

**Remaining.** A client that reads nothing in those 60 s misses the rest, as in [bug 1012](bug-1012-stop-with-views-or-batches.md), since the kernel has no other means to keep it. That needs about half as many stalled clients as the limit, which the package sets to 1,048,576.

**Test.** `test_stop_waits_for_a_client_to_which_the_daemon_cannot_pass_a_descriptor` got 146 of 250 messages without the fix.

**Resolution.** That client now gets `slow_reader`. See [the rule for a backlog at its notice](backlog-at-the-notice.md).
