# The core's structure, assertions and transcripts

## Problem

`replica/` had 19 files for replication, failure detection and placement. The core had one assertion, and its transport and reformation had only whole-cluster tests.

## Modules

`failure_detector/` and `placement/` left `replica/`, and `submission/` left `delivery/`. `item` and `record` imported five types and `Slot` from the sequencer, which imports both.
Those now live with their encodings, or in `daemon_set` and `digest`. `delivery` and `submission` still import each other: an item confirms a request, and a join is checked against the delivered groups.

Wrong guess: the field `machine` could become `state`. Two modules already had a variable of that name, so it is `replicated`.

## Assertions

| Option | Result |
| --- | --- |
| Check everything in every build | Rejected for the sequencer. All replicas apply the same records, so one wrong assertion would stop all of them at once |
| Constant-time checks of local state in every build, and the sequencer's tables with debug assertions, after each change of the daemons | Chosen |
| Assert that a follower's or token's `commit_seq` is plausible | Rejected. A datagram sets those, so the code counts it as malformed |

None fired in seeds 0 to 3,999, in seeds 100,000 to 102,999 with the new failure detector, or in the scripted tests. They found no defect.

## Transcripts

The commands and the expected output share one text file, as in etcd's raft. The runner has 40 lines, so no snapshot library was added.
A reformation's transcript omits times and repeated messages, because the timeouts have a random part. A channel's has both.
The mutations `no-coverage`, `early-accept` and `no-adoption` each change the transcript of their rule, in 0.02 s.

Failed first version: every command polled both ends of a channel. A sender's probe then appeared in the output of the receiver's timer, and hid the message under test.

## Tests that depend on their seed

Most scripted tests run only seed 0. Adding an offset to every seed shows which of them hold only there. Six offsets, 256 tests:

| Test | Failed offsets | Cause |
| --- | --- | --- |
| The wait of a forwarded record | 5 of 6, and 23 of 30 more | Its limit of 19 ms omitted the batch interval. The maximum is 18 to 23 ms, and the p99 17.0 to 17.4. It now limits the median, p99 and maximum of 8 seeds. Without forwarding the median is 18.2 ms, against a limit of 13 |
| A leaf's failure delays only safe messages, with followers | 1 of 6, and 3 of 30 more | Agreed messages waited 28 to 34 ms, against 15. Not established. The test's "leaf" is any daemon outside the ring, so it can be a follower |
| Leaves that fail together share their views, with followers | 2 of 6, and 2 of 30 more | 132 ms against 130, or two records instead of one |
| A partitioned minority, with followers | 1 of 6 | A wait of 725 ms, against 500. Not established |
| At most a sixth of the replicas leave as slow hosts | 1 of 6 | Not examined |
| A clone that receives every datagram | 4 of 30, on a later commit | A leaf redirected the clone to its own address, which the simulator routed to the original. It now runs 30 seeds with the right route |

With the faster failover, five offsets left only the second of these, in one.

## Slow links for the promise check

| Option | Result |
| --- | --- |
| netem | The test machine's kernel lacks it |
| More rules for the daemon's shaper | The check would depend on the code that it checks, and the shaper cannot delay what a daemon sends |
| wirefilter, as in `namespaces` | Every datagram of every daemon passes four processes, which added 1.4 ms to a round trip |
| Routing rules that divert one daemon's port to a TUN device, during the fault only | Chosen |

The first run of `degraded.toml`, before the failure detector was replaced and at a load average of 25 to 50 on 32 cores, had no wrong delivery.
It had 8 `DegradationIsContained` violations in 18 faults, and 80 ms of delay on a ring member suspended 10 healthy daemons.

With one score for slow replicas, at a load average of 60 to 85, it had 6 such violations and no wrong delivery. All 12 slow members and followers lost their role, after 0.3 to 1.1 s.
The slow daemon then mostly stayed an active leaf. With 80 ms of delay the others' later p99 was 1.6 and 2.2 s, and with 100 Mbit/s on a follower 1.8 s. Healthy daemons were suspended as silent 8 times, for 0.1 to 0.3 s.
The machine's load explains an unknown part of both.

## Tests under a hostile environment

The process, client and daemon tests ran on one or two cores beside busy loops, with extra descriptors, as another user, without capabilities or IPv6, and frozen for 0.15 to 0.9 s every few seconds.

| Failure | Cause |
| --- | --- |
| The benchmark's test with followers, in 2 of 4 runs on two saturated cores | Its stop selected the daemon that it had just restarted. That also showed a defect: the benchmark ended a fault's targeting with an earlier outage |
| An election's renewals, in 1 of 2 runs | The leader did not renew while the test started an interpreter |
| The owner of a key file | The test's "other user" was the running one |
| The benchmark's tests with a `TMPDIR` of over 59 bytes | A socket's path has at most 107. Not fixed |
