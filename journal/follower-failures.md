# Failures with followers

## Problem

With one replica for each host as the default, 30 simulator tests failed. About half concerned members that serve leaves, and now pin `replica_count`.
The others were regressions, of which the [lease](quorum-lease.md#rounds-that-each-daemon-echoes) explained three. All times are virtual, with the default timeouts.

## Causes

| Symptom | Cause | Fix |
| --- | --- | --- |
| Four crashes delayed messages by 690 ms, against a limit of 500 | A follower that never answered its new feed was demoted after 300 ms, and suspended as a leaf 250 ms later | Its silence counts from the feed's start. A daemon without a snapshot answers with a heartbeat, and is only demoted |
| A one-way partition led to six reformations and a wait of 2.9 s | A follower that sends but receives nothing was never silent, and the leader promoted three of them | Unanswered data counts as silence. Followers that have not acknowledged a recent position are promoted last |
| A partition of 12 followers delayed agreed messages by 269 ms | A fetch asked each suspended holder for 25 ms before the other replicas | Suspended ones come last |
| A follower's pause delayed agreed messages by 21 to 30 ms | The first 400 ms of a generation raised the mean ordering delay, so pushes followed their commits. Streams then never left their backlog, whose age counted as lag, and backpressure began | The mean restarts after a stall, and the lag is that of the next item |
| A safe message of 1 MiB on 160 Mbit/s caused three reformations | A follower sent its window as one message, so it reached the ring as one burst | Messages of 16 KiB |
| A slow member was suspended when another one paused | Without leaves it measured no queueing and no acknowledgement delay | Feeds count for both |
| A member of a minority gave no notice after `removal_timeout` | The item that ends the quorum waited behind a missing payload | The upstream is silent to such a daemon |
| Senders to a dense group stalled for 225 ms, against 40 | 36 intakes each admitted at one daemon's full rate | See below |

Dense groups took three attempts. Dividing the rate so that all intakes together had that of three members left 222 ms, because a member admits only 1 ms of deliveries in each rotation.
Sharing one such burst for each member and rotation gave 57 ms. One in two rotations passes. On a fast ring, many senders to dense groups now get half of the total rate that they had without followers.

An idle follower was also suspended after a sudden delay of 80 ms, because its silence included the 25 ms between two statuses. It now counts from the first unanswered byte.

## Degraded replicas

A member without leaves has neither a share to lower nor streams that report reordering, and a follower lost its role only at a lag of 500 ms.

| Fault | Follower replaced after | Member replaced after |
| --- | --- | --- |
| 35 ms added to what it sends | 2 to 3 s | 2 s |
| 15% loss, in either direction | 2 s | 0.3 to 2 s |
| 20 ms for each iteration | 2 s | 3 s |
| A link of 8 Mbit/s | 4 s | 3 s |

A feed is *degraded* while it loses data, or its peak delay is far above the cluster's mean. A feeder demotes a follower whose feed has been so for 1.5 s while most others have not.
A member asks for its replacement when its hop of the token is slow and its feeds are too. Both share the backoff of slow members, because a load can move with the leaves.

- Round-trip times alone missed the full link, whose drops leave no samples. Degraded feeds alone missed the CPU limit, because that member's clock skips its own pauses. The member uses both.
- The full link first had two of its healthy followers demoted. A feeder with mostly degraded feeds now waits longer.
  Three were then demoted after its replacement. On the slow ring every follower had seemed to lag, so a leaf was promoted, whose log lacked their entries. The test for lag now allows a token timeout.
- One message of 1 MiB on slow links demoted its upstream, which restarted the transfer: 7.1 s against a limit of 6. The time now counts only while other messages are ordered.

## Moves

An exact balance took a leaf from several healthy upstreams for each replacement of a follower. An upstream now keeps its part rounded up, which leaves the highest load unchanged.
A stopping follower's leaves move once its requests are ordered, 100 ms before it exits.

Among 90 daemons with 50 replicas, a follower's pause, crash or partition delays others by 103 to 107 ms, and its stop by under 10 ms. Another has its role after 126 to 135 ms.
