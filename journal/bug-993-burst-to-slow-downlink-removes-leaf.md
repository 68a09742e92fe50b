# 993: a burst to a leaf with a slow downlink gets it removed

**Open.** No fix was tried. It is a regression against 1f108d6, and is already in 246f59e. The commit that introduced it is unknown.

**Found by** an independent test of the ring (a model), with real processes.

**Symptom.** Among 7 hosts without a fault, a leaf has a downlink of 4 Mbit/s with a queue of 128 kB. It is sent 1,000 messages of 2 kB, or one of 1 MB.
The link carries almost 6 MB, 230 to 550 of the messages arrive, and the daemon is removed after 11 s. That happened in 6 of 6 runs, and also at 2, 6 and 8 Mbit/s, but not at 10 to 50 Mbit/s. On 1f108d6 all messages arrive in 4 to 7 s.

**Cause.** The suspended leaf keeps changing its upstream: 18 times in one run, and never on 1f108d6. See `needs_other_upstream` and `Participant::poll_requests`.
By reading, each new upstream sends a fresh window into the full queue, whose contents the leaf then discards, until its position stands still for `removal_timeout`. That is the second cause of [802](bug-802-slow-uplink-removes-leaf.md), in the other direction.

**Test.** `slow_links::leaf_with_a_slow_downlink_receives_a_burst` is an expected failure, and passes without the burst. The simulator has no receive rate, so the leaf reads one datagram every 3 or 5 ms from a buffer of 128 kB.
In a sweep of that model, the leaf changed its upstream 11 to 36 times and lost its client at 2, 3 and 5 ms. At 1 ms it kept both.

**Failed attempt at a test.** A slow uplink on a sole ring member did not show the bug. Its leaf has no other upstream.
