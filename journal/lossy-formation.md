# Forming a large ring under heavy loss

## Problem

Seed 8000674 with a crowd of clients is a flat ring of 327 with 512-byte datagrams and a `removal_timeout` of 1.6 s. It had not formed after 14.8 s. On b631d78 it passed, but only by chance:
with the same configuration and 8 other seeds for the network and the nodes, 6 failed, and 3 of those lost their generation.

Its loss is 3% only when idle. Each datagram can also start a burst that drops all traffic for up to 1 ms, so the crowd's messages of 32 KiB raised the loss to 50 to 85%.

## Causes

| Cause | Fix | Scripted test, before and after |
| --- | --- | --- |
| A learner repeated a repair request after 40 ms, and is ready only within about 50 ms of the log. A few of 200 were ready at a time, and each promotion ended the other transfers | Its timeout starts at the round trip and grows to 40 ms | The default ring of 9, with 30% of the entries lost: promoted after 1 to 7 s, now 21 to 26 ms |
| Once a proposal is accepted, each promise repeats it in many fragments. Collecting them took longer than the voters' fixed backoff, so each coordinator preempted the last for seconds | The backoff grows by 4 retry intervals with each preempted ballot, up to 8 times | 130 members at 15% loss: no decision within 2 s, now within 0.14 s |

The first also affected the default ring. With 50% of the entries lost, a replacement took 15 to 18 s.

## Options

Passing runs of the same 6 variants that all failed on b631d78. Every row but the first includes the growing backoff. A variant's course is chaotic, so a difference of one or two means little.

| Option | Passed |
| --- | --- |
| Confine each burst of loss to its own interval. The simulator starts it at a queued datagram's departure, and also drops what others send earlier. **Wrong guess:** that this caused the failure | 0. The model is unchanged |
| The growing backoff alone | 0 |
| Postpone a promotion while further learners become ready | 0 |
| That, and stop client records while over 8 learners lag | 0 or 1 |
| At most 8, 16 or 32 learners that are not ready | 0 in six combinations |
| Stop bulk records while there are over 8 learners | 0 |
| Stop all client records meanwhile | 1, or 3 with the postponement |
| **The learner's timeout from the round trip** | 5 |

With that timeout, on 12 further variants: 10 passed with the growing backoff, and 8 without it. On a third set of 12, in which that pair passed 9:

| Addition | Passed |
| --- | --- |
| Voters repeat their acceptance | 5, or 8 with a timeout that doubles at each attempt |
| Duplicate repairs raise the learner's margin | 6, or 8 with repeated acceptances |
| That, and no promotion while the leader itself lacks entries | 6, or 4 with repeated acceptances |

The shorter timeout costs duplicates behind a busy leader's link. Replacing 3 members at 35 MB/s repaired 7,186 fragments instead of 4,300. With the margin it was 4,930, and a form of that was added later.

On e69a0cc, which also has the new lease and later changes to failure detection, 13 of 13 variants formed within 2.2 s. Two of them failed otherwise: their first generation was founded so late that
clients which had connected at the start got a notice after `removal_timeout`, and the checker knew no fault to explain it.

The check then excused a first quorum that comes after `removal_timeout`. On 983a747, 26 further variants all formed, and two still failed with such a notice. In the one that was traced, the first quorum came
after 1.48 s, but one daemon was admitted only after 1.66 s, against a `removal_timeout` of 1.6 s. That notice is right too. The check was not relaxed again, because it would then excuse any slow first admission.

## Late answers

On 400 one-core hosts, reformations removed healthy members.

| Cause | Fix |
| --- | --- |
| The probe waited 12 ms for replies that took 30 to 50, and the coordinator took that for its own loss | It waits twice as long as the promises took, and gives no verdict without any reply |
| Promoted members that were still catching up missed the short wait for promises | Until that epoch's first rotation they get one more `suspicion_timeout`. That alone turned the exclusion into one for a broken link, so a promise now says whether the token has arrived |
| With 80% outbound loss at one member, another that lacked its entry was demoted as slow: 10 of 200 simulated runs | The probe includes the members that hold the most: 0 of 200. With only one or two such members probed, 2 remained |

## Limits

- The ring's window does not react to loss. A flat ring can commit to more copies in one rotation than such a network carries in seconds.
- With 50% of the entries lost on every link, a reformation can exclude healthy members.
- A ring of two whose members both report a silent successor loses one of them, even if the probe shows no loss.
