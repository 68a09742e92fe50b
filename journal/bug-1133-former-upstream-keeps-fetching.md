# 1133: a former upstream kept fetching for a daemon that had moved

**Found by** `replicas::handover::stop_of_all_eligible_hosts_waits_for_a_suspended_recipient`, after the checksum of [116](bug-116-diverged-replica.md) had changed the size of each message.

**Symptom.** A leaf that moved during a catch-up of 32 MB got 0.7 MB/s from holders with links of 2 MB/s. The stop that waited for it exceeded the test's 30 s.

**Cause.** An upstream queues the fetches for up to 8,192 items of a stream, and continued them after the move. Two former upstreams thus used most of the holders' links.

**Fix.** When a daemon moves, and no other stream of its former upstream has a backlog, that one cancels its queued fetches. Those for its duty as a holder remain. A stream that lacks a payload requests it in each poll, so a cancellation loses nothing.

**Test.** The same one, unchanged.
