# The quorum lease

## Problem

Only one component may order messages. A ring learns that it has lost its quorum by suspending silent leaves, which takes
about one `suspicion_timeout` of running time, and its clock skips its own pauses. So a ring that resumed from a pause
ordered client records for about 100 ms, although its leaves had meanwhile formed a new generation. The simulator's check
for two ordering generations failed in 5 of the first 3,000 seeds.

A daemon can join another generation after `removal_timeout` without contact, or at once if it restarts.

## Options

| Option | Result |
| --- | --- |
| Abandon the generation after a pause of `removal_timeout` | Not built. It misses restarts, and pauses just below the timeout, and it disconnects the clients of a cluster that was paused as a whole |
| Delay the founding of a generation | Not built. Restarted daemons can also give a quorum to a generation that already exists |
| A lease of `removal_timeout` in real time, and a wait of 200 ms after new daemons form a quorum | 1 failure in 4,000 seeds: a round of verification ended before the member had taken over a failed member's leaves. With that fixed, 1 in 15,000: a ring paused for 700 ms while the other daemons restarted |
| A lease of about 500 ms, and a wait of 400 ms | Chosen at first, and [replaced](#a-lease-that-does-not-depend-on-the-load) |

The third option's flaw was that its lease was longer than its wait. A leaf that answered at time T cannot count in a
generation that orders before T plus the wait, so the lease may be no longer than that.

## The first design

[Rounds that each daemon echoes](#rounds-that-each-daemon-echoes) has replaced the verification by members. The waits and the durations remain.

Each member verifies, in rounds of at least half a `suspicion_timeout`, that all its active leaves answer. The lease runs
from the start of the last complete round, on the clock that includes pauses. A member without a lease sets a flag in the
token, and no member adds client records. Control records still flow, so the ring suspends the silent leaves and then
either renews its lease or reports that it has no quorum.

An answer counts only if it echoes the number of the round. Without that, one replayed datagram renewed a lease (1 in 25,000 seeds).

The flag first shared the field for backpressure. A later change read that field only from the previous rotation's
summary, which a new epoch lacks, and newly promoted members ordered records during the wait. It now has its own field.

The wait first applied only when a new daemon gave a quorum to a generation that had none. In seed 3212575, a ring that resumed from a pause admitted a restarted daemon before it had suspended the ones
that had left, so its quorum never lapsed and it did not wait. The wait now applies whenever the quorum depends on a daemon that was admitted in the last 400 ms.

An epoch's first token carries no flag of the members that it has not yet visited, so a leader without leaves could order on its own lease. The first rotation now orders no client record.
This gap was found by reading, and a scripted test reproduced it later.

## A lease that does not depend on the load

The lease had since been allowed to grow by four rotations and by the silence limit, so that slow and overloaded rings would not stall. The wait had not grown, which repeated the third option's flaw.
No campaign showed it, because none made two generations run after a long slowdown. A schedule that does so failed P10.1 in 20 of 1,000 runs.

A restarted daemon cannot know how slow the old ring is. The bound must therefore be a function of the configuration.

| Option | Result |
| --- | --- |
| Cap the lease at the wait of 400 ms | Not built. A ring with a rotation over 130 ms, such as any large flat ring, could never order |
| Wait for a long lease in every new generation | Not built. It is the least code, but every cold start would take 1.3 s, even of a single daemon |
| Number the rounds in the token, so that each member times the whole ring's lease itself | Not built. A promoted member would have no lease for about four rotations, at every replacement |
| A long lease and as long a wait, which drops to 400 ms once every host is present | Chosen |

The lease is 12 suspicion timeouts, which outlasts the longest silence limit, plus one for every 8 members. A generation that holds every host at one time shows that any other ring consists of guests.
A ring whose guests could commit or reform on their own therefore keeps the lease of 400 ms. "At one time" needs proof: a ring that resumes from a pause still lists daemons that have left,
so each host must have answered after the last admission.

The token now carries the shortest remaining lease instead of a flag. A flag is up to a rotation old when it is read. A member counts the remaining time from its own previous visit, which precedes every report.

Rewriting it, and two independent readings, found further gaps. None had appeared in a run.

| Gap | Fix |
| --- | --- |
| Promoted members knew nothing of earlier admissions, so the founder's crash ended the wait: an order at 0.31 s in a scripted test | The snapshot carries the remaining waits |
| A member that took over leaves counted them as verified | At each epoch its lease drops to the ring's |
| A promoted member counted that lease from its promotion, which a pause can delay | It counts from the end of its snapshot, which precedes the decision |
| Rounds skip a suspended leaf, so after its resumption it counted under a round that it had not answered | A resumed daemon waits like a new one |

Wrong guesses:

- Any 5 guests on the ring first shortened the lease, which would have stopped a large flat ring with a few of them. Only 5 consecutive ones can commit.
- The first two tests of the overlap could not fail. They delayed the leaves to raise the silence limit, and backpressure then kept the old ring from ordering. The test now slows the token and sends to an empty group.

## Cost and limits

- The first sends of a new generation wait 400 ms, or 1.3 s if a host is absent. So do sends whose quorum depends on a daemon that has just been admitted or resumed.
- One failure does not outlast the lease. In virtual time the longest wait after a ring member's crash is 130 to 140 ms.
- A ring whose rotation exceeds a third to a half of the lease orders nothing, and reports that.
- The argument needs both generations to have the same `hosts` and `suspicion_timeout`, and clocks that run at about the same rate. Order within a generation does not depend on the lease.

## A pause that the clock omits

A hypervisor can pause its guests and hide that from `CLOCK_BOOTTIME`. Five ring members of 11 daemons then resumed after 14 s with a valid lease, and ordered messages beside the generation that had replaced them.

**No protocol closes this without a round trip to a majority.** Take a set of daemons that can commit and is a minority of the hosts, and pause it just before a message is sent to it. If no clock advances and no datagram
arrives, its state is the same as without the pause. It orders the message in both runs or in neither, so it must hear from a majority after each send. Messages can share that round trip, but each waits for one.
The alternative is to found no generation without a majority of the old ring, which makes the crash of five daemons permanent.

| Option | Result |
| --- | --- |
| The lease also counts what the wall clock gains on `CLOCK_BOOTTIME` | Chosen. It works once a hypervisor or a guest agent has corrected the wall clock. It costs one clock read per iteration |
| A daemon answers a datagram for its earlier incarnation with its present generation, and that ends the receiver's lease | Chosen. It needs no clock |
| Let the wall clock drive the lease alone | Not built. A step back would extend the lease, and a step forward would shorten the wait of a new generation |
| The TSC, or `CLOCK_MONOTONIC_RAW` | Not built. `CLOCK_BOOTTIME` derives from the same counter |
| Verify all leaves again after each reformation | Not built. It adds a round to every failover, and the members in the test could commit without a reformation |
| A peer's pre-vote states how long it has seen no token | Not built. The token precedes that datagram in the socket's queue |

Both signals only advance the time against which a lease expires, so a false one costs one round of verification, and never an early end of a wait.

| Omitted from | Send | Messages that the old generation delivered, of 5 | Before |
| --- | --- | --- | --- |
| `CLOCK_BOOTTIME` | Queued during the pause | 0 in 2 runs | 5 in 1 run |
| Every clock | 30 ms after the pause | 0 in 4 runs | 5 in 2 runs |
| Every clock | Queued during the pause | 1, 5, 5 and 5 | Not run |

The last row is the case of the proof: the members take the records before any answer can arrive.

## Rounds that each daemon echoes

Each member verified all of its own leaves, so the lease belonged to an assignment. With followers that failed in three ways:

- Every moved leaf had to wait one lease like a new voter. A follower's addition or failure moves leaves, so in a cluster of 30 the stop of one follower delayed messages by 707 ms.
- A round needed every daemon, so one slow follower stalled the whole ring.
- The silence limit can reach 80 suspicion timeouts and the lease is 13, so a crashed leaf could stop the ordering before it was suspended.

The safety argument needs less. Generation A orders at time t only if a majority has echoed a round that began after t minus one lease, and generation B counts only daemons that it admitted
before that time. The two majorities share a host, which would have been in both generations at once. Upstreams do not occur in this.

| Option | Result |
| --- | --- |
| Hierarchical rounds: a follower reports a round once all of its daemons have echoed it | Replaced, for the reasons above |
| The token sums the echoes | Not built. A leaf that moves within a rotation would count twice. A set costs one bit for each daemon |
| Every member evaluates the set | Not built. A promoted member would have no lease for several rotations |
| One round at a time | Not built. By calculation the lease would have to last four rotations instead of three |
| The leader evaluates the set, and two rounds overlap | Chosen |

The token announces round n while it collects the echoes of n - 1 or n. The leader keeps the start of each daemon's last echoed round, and the lease runs from the time that a majority of those reach.
Each member counts the remaining time from its own previous visit, so its first visit in an epoch orders nothing. That removed the three timestamps by which a learner or follower dated its promotion.

| Case | Rule |
| --- | --- |
| A new leader | Round numbers start with the epoch. Every member keeps the last lease, so a failover needs no new round |
| A reused slot | The token carries the lowest position of its holders, and only daemons that were admitted by then count |
| A new host list | The lease names its list. After an adoption the leader evaluates the same echoes again |
| A joint list | The echoes must be a majority of both. The first version counted only voters, and a cold start during a retirement never ordered |
| An omitted pause | A member that notices one puts its duration into the token, and the leader's lease clock advances by it |
| The short wait with every host | The token also carries the lease on all hosts, so that each member ends its own waits for the epoch in which it leads |

A resumed daemon no longer needs its wait by this argument, because its echo is its own proof. The wait first stayed, and was [removed](failover.md#repeated-partitions) because it stopped the majority during repeated partitions. A snapshot restore refutes the argument, so it was restored.

The wrong guess was that the lease caused most of the slow failovers with followers. It explained the stop and the failure of one member. [Follower failures](follower-failures.md) has the other causes.

## A ring of the retired host

The short wait assumed that both generations have the same list. One host can be retired without `previous_hosts`, so a new generation could have every host of its own list while a paused ring
of that one host still held the long lease. Reading found this, and a scripted test then showed two generations ordering at once (P10.1).

| Option | Result |
| --- | --- |
| Delete the short wait | Not built. It is the least code, but every cold start would take 1.3 s |
| Count one host as a guest when deciding on the short lease | Chosen. It affects only a ring of one member, and `commit_copies = 1`, which now needs a rotation under about 130 ms |
