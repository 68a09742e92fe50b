# 1514: the limit of a stop discarded the backlogs of clients that kept reading

**Found by** an independent test of the clients (a model), on eb12b56, with the script `stop_discards_after_60_s`.

**Symptom.** 150 socket readers of one group kept reading 50 KB/s of a burst of 7.5 MB. 60 s after SIGTERM, 59 of them got about 715 of 1,500 flushed messages, and then `daemon_stopped`.

**Cause.** Their [backlog files](bug-1012-stop-with-views-or-batches.md) did not fit the budget, and the limit of 60 s then applied to a client that read as it did to one that hung.

**Fix.** If the daemon cannot pass a client's file, it waits while that client reads, for up to 600 s. It tries the file again every 2 s, as the backlog shrinks.
Waiting without a limit was rejected on paper, because a client that takes one small event every 10 s would keep its host's other clients without a daemon for days.

**Cost.** Such a stop, and thus a restart, can last 600 s instead of 60 s. The package's service extends systemd's timeout meanwhile.

**Limit.** A client that needs longer still misses the rest, as in 1012. The libraries of 1f108d6 take no file, and keep the limit of 60 s.

**Test.** `stop_waits_longer_for_a_client_that_reads_if_its_file_does_not_fit` fails without the fix. The script held in its one run, of 152 s, after its timeout for the exit was raised from 90 s.

**Superseded** by [the rule for a backlog at its notice](backlog-at-the-notice.md). Such a client has 60 s again, and then gets `slow_reader`.
