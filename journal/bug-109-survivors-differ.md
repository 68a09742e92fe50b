# 109: survivors of a lost ring differed on safe messages

**Found by** an independent test of the known issues (a model), with `safe_after_ring_loss` and `flushed_safe_message_lost`.

**Symptom.** After the crash of the ring's majority, some survivors had delivered a safe message and others had not. With 9 of 19 daemons killed under 600 safe sends/s, six of ten survivors lacked 5 or 10 of 399 messages, in round 5 of two runs.
With the ring cut off before its crash, only the crashed daemons had delivered one or two.

**Cause.** Every active daemon holds a safe payload before its release, but only the replicas and the recipients learn of the release.

## The first fix

2418840: a daemon without a ring asks every replica for its next items before the notice (`item_recovery.rs`). A safe message is also confirmed only once every active daemon has acknowledged its position, so a flushed one survives.
That does nothing if no replica with the entry survives. It stays, because it also recovers agreed messages, and serves clients without the new capability.

We then argued that no complete fix keeps *no gaps* and lets agreed messages pass a silent leaf. Let A deliver the safe message m, and let an agreed message x for B precede m. The crash can destroy x, so B cannot deliver m without a gap,
unless A has first waited for B, with every agreed message behind m. The argument is right, but it assumes that a gap must not occur. The promise only forbids a *silent* one.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Hold each release until every active daemon has its position | One more round for each safe message and for the events behind it, and about 100 ms for those when a leaf fails | No. It slows the normal path |
| Each survivor delivers all that it holds | None | No. Survivors hold different suffixes, and a daemon that is only cut off would deliver what the others have discarded |
| Survivors relay the releases that they know | A new exchange | No. It gives nothing if only a crashed daemon knew of the release |
| The founder computes a cut from its founding votes | Changes `Probe` | No. Restarted daemons found with the first survivor that times out, so all other survivors would miss the vote |
| **The next generation's sequencer computes it from the admissions** | One item for each change of the active daemons. A notice with a tail is 1.3 to 1.6 s later | Chosen. Discovery is unchanged, the log is the consensus, and a late daemon still gets the cut |

The last two deliver the tail behind a marker, as Totem does in its transitional configuration. [The architecture](../docs/internals/architecture.md#tail-of-a-lost-generation) has the rules.

## Details that the design went through

- **Discards.** The first plan had each vote list the discarded messages. Such a list has no bound, and pruning it lets a suspended daemon deliver a discarded message. It is unnecessary: a release waits for the acknowledgement of the last change,
  so an active voter that lacks that change proves that nothing was released since. The cut is then the last known release, which precedes every discard in doubt. A daemon delivers only if its last change is the cut's.
- **Active daemons** are indexes in the host list. With slots, a removed daemon would count as the active one that has reused its slot, and lower the cut below a release. Names would not fit a request for admission.
  An admission is no change, because an item of 512 bytes to each of 4,096 daemons would be 8 GB for one founding.
- **Ballots.** Competing generations have no order, so Paxos would need a third phase. A daemon instead accepts one cut for good. Two different accepted cuts can then block a decision, which costs the tail, but gives no wrong one.
- **The last release** is a field of the member list, and not of every view: a daemon with a member of the group gets the releases anyway.
- **The marker** precedes only a tail with a message, and only a client for which its daemon holds one waits. Otherwise every notice would be later, also on an idle cluster.
- **The wait** was first 5 s. A daemon that is only cut off would then give its notice after 15 s, beyond the audit's limit. It is now 3 s, and 6 s once a next generation exists.
- **Positions.** No survivor need know the position of a release, so a message in a tail has 2^52 plus its id.

## What went wrong

The first version passed the model and 598 of 600 random ring losses. In seeds 489 and 585 the ring was cut off but alive. It suspended the majority, and later voted as the only active daemons.
The cut then had messages that only the ring held, and the majority got no tail at all. The model had excused every daemon that was ever suspended. A change now states whether it leaves a quorum, and without one the cut is the last release.

The first directed test of a discard passed without its rule, because the next payload frees a discarded one anyway. Only a discarded message behind an unreleased one needs the rule. The mutation showed that.

The first model had votes and the decision as actions, and three generations. It had not finished after 7 CPU minutes. A daemon that has voted is just one that takes no step, so each state is now checked with every majority.

## Evidence

| Check | Result |
| --- | --- |
| `crates/model`, the cut: 3 daemons, 2 messages, and 2 changes, or 1 with a late join or a claim | 130,165, 55,942 and 11,570 states. Each of 13 rules has a counterexample |
| The commit: 3 daemons, 2 generations | 93,767 states. Each of 3 rules has a counterexample |
| `campaign --ring-loss`, seeds 400 to 1199, half with followers | All pass, with 77,106 deliveries in tails |
| `tails::` in the simulator | Each of 8 mutations fails a directed test |
| 400 simulated hosts, with 9 and 75 replicas | Notices after 10.0 and 10.2 to 10.4 s without a tail, and 11.5 and 11.7 s with one |

A release now waits one more round trip after a suspension, a resumption or a removal. That was not measured. The normal path has no new item and no new wait.

## The third fix

The second fix left out survivors without a majority, and a daemon that votes over 1 s late and lacks a payload. A design review (a model) showed that both have a solution.
[The survivors' exchange](tail-exchange.md) covers them, with bugs [2500](bug-2500-tail-ignores-non-voter.md) and [2503](bug-2503-suspended-daemon-decides-tail.md).

**Tests.** In `tails::exchange`: `survivors_without_a_majority_deliver_the_releases_that_one_of_them_knows`, `paused_survivor_fetches_the_payloads_of_the_cut` and `survivor_fetches_the_payloads_of_the_cut_after_it_has_left_the_generation`.

## What remains

A suspended or isolated survivor, for which [no fix exists](bug-2902-suspended-survivors.md), and the limits in [the decision](tail-exchange.md#limits).

**Expected failures.** Protocol version 8 has no exchange: `survivors_without_a_majority_deliver_the_known_releases_at_version_8` and `paused_survivor_gets_the_payloads_of_the_cut_at_version_8`.
