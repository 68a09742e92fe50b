# 1320: a slow reader turned a restart that the quorum needed into `no_quorum`

**Found by** an independent test of the operating procedures (a model), with the script `stalled_reader_fails_restart`. It was a regression of the fixes of [204](bug-204-stop-discards-backlog.md) and [715](bug-715-stop-after-burst-discards-backlog.md).

**Symptom.** One of three hosts was down, and a second restarted gracefully. One of its clients had a backlog of 1 MB. The daemon left after 2.3 s, but exited after 12.3 s, so the third host's clients got `no_quorum`.

**Cause.** The wait for readers, of 10 to 60 s, followed the removal. The next process could not start meanwhile, and the other daemons wait only `removal_timeout` for a quorum.

**Fix.** If the running daemons need a stopping one for their quorum, and it has a client with a backlog, its first request only ends its connections. It waits for their readers while it still counts, and then asks for its removal.

- The sequencer checks that request like one for a removal, so a daemon with a late stream does not end its connections before further stops.
- If another daemon's removal ends the quorum first, this one stays for up to `removal_timeout`, so that the other's restart restores the quorum.

**Rejected.** A shorter wait would discard the backlogs of earlier libraries. A wait with open connections need not end, because other hosts keep sending.

**Limit.** A backlog that begins between the request for the removal and the removal is still awaited afterwards. That takes milliseconds, or as long as the transfer to a member's successor.
If no host of a majority starts before all have exited, a stalled reader still delays those starts beyond `removal_timeout`, and the running hosts' clients get `no_quorum`. The process test `stops::majority_with_a_stalled_reader_restores_the_quorum_if_it_starts_after_the_last_exit` shows that, as an expected failure. The first limit has no test.

**Cost.** With such a client, a majority's stop without a restart can take `removal_timeout` longer. Protocol version 7 has one more item, and its stop record one more byte.

**Test.** The process test `stops::daemon_that_the_quorum_needs_waits_for_its_readers_before_it_leaves` fails without the fix.

**Script runs.** It held in 3 of 3, and once each with a slow reader and with 11 of 21 hosts.

**Resolution.** Both limits are gone with [the rule for a backlog at its notice](backlog-at-the-notice.md): the daemon passes the file at once, and waits for a client without one only while it still counts for quorum. The first limit was bug 2003.

The [one stop procedure](graceful-stop.md) ends the connections at its barrier, so no backlog begins later (bug 2003), and a majority keeps the quorum until all of its daemons are closed.
Its tests are `graceful_stop::connections_end_before_the_ring_is_handed_over` and `majority_keeps_the_quorum_until_its_last_client_has_the_backlog`.
