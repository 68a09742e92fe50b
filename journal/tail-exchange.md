# The survivors of a lost ring exchange their logs

**Problem.** Active survivors still differed on a safe message in four cases: a non-voter without the last change ([2500](bug-2500-tail-ignores-non-voter.md)), a cut from a suspended daemon alone ([2503](bug-2503-suspended-daemon-decides-tail.md)),
and, of [109](bug-109-survivors-differ.md), survivors without a majority and a late daemon. In each, another survivor has what one lacks, and all of them sit idle for the 9 s before their notices.

## Options

| Option | Covers | Verdict |
| --- | --- | --- |
| Changes and votes name daemons by slot and admission | 2500 | No. A vote is part of the request for admission, which must keep the encoding of version 8. It would need a further record and a snapshot format |
| Decide again for each vote with a later change | 2503 | No. One active daemon can have the last change alone, and would get a longer tail than the others |
| Send only the last release with `ItemRequest` | No majority | Part of the choice |
| Fetch the payloads after the commit | A late daemon | No. Every client would have to wait for the cut, 1.5 s, and a non-voter would get a payload only after its delivery elsewhere |
| Vote with the merged state, or take the highest vote | All but 2503 | No. A suspended daemon's copy of an earlier state would lower the cut below a release. With the highest vote, the crash of one voter would cost everybody's tail |
| **Merge the logs during the silence, and vote as before** | All four | Chosen |

Committed items are final, so a merge needs no quorum, and it only adds to what a daemon can deliver. The votes and the commit are unchanged, and so are the snapshot and every encoding of version 8.
[The architecture](../docs/internals/architecture.md#tail-of-a-lost-generation) has the rules.

The lost generation's version decides whether daemons ask each other, and every daemon answers at any time. The next generation's version decides only how it computes the cut.
If that is 8 after a generation at 9, a cut can look outdated although it is not. The survivors that have exchanged their logs then all replace it alike.

No configuration has the addresses of non-voters, and with the chart's 5 voters a loss of the ring can take every host. An item with all addresses to every daemon would be quadratic.
So each non-voter gets up to 14 at its admission, and again when [its neighbor is removed](bug-4740-stale-tail-peers.md), or the hosts or the version change. Any daemon that is asked also names the last eight that have asked.

## What went wrong

- **The model** had a rule that a daemon which knows of its suspension supplies nothing. Its counterexample came from a mistake in the model: with one group, no payload follows a skipped one. A unit test covers the rule now.
- **Seed 55.** A daemon delivered a message of the cut after the view of its sender's removal, which only its own stream had. The model had no property for that. Such a tail now ends before that message.
- **Seeds 144 and 321.** The majority returned between the timeouts of two survivors, which are up to 1 s apart. One ended with the known releases, and the other got the cut.
  A daemon now tells the others of its timeout, and they ignore a later commit. A commit takes over 1 s from the majority's return, so the news is normally first.
- **The confirmation** first followed every change, even the founding's. That changed the course of every simulation, and `short_pause_of_a_follower_suspends_nobody_if_all_hosts_have_jitter` failed, so its outcome depends on the seed. Without an inactive daemon or a safe message, the item has no use.
- **A late notice.** In one of about 55 rounds of `safe_after_ring_loss` on an overloaded machine, two clients that lacked two messages had no notice 2 s after the others, where the script ends. Its logs were not kept.
  A daemon whose log had only released messages then stopped waiting for the cut. That was undone: it ended a fetch after its first page (4341), and a subscriber needs the cut ([4340](bug-4340-replay-repeats-tail.md)).

## Evidence

| Check | Result |
| --- | --- |
| `crates/model`: 3 daemons, 2 messages, and 2 changes, or 1 with a late join. Each state with every set of survivors and of voters | No violation, in about 8 s. Each of 9 rules has a counterexample. The model has no timeouts |
| `tails::` in the simulator | Each of 12 mutations fails a directed test. Four are new |
| `campaign --ring-loss`, seeds 0 to 2999. Four fifths have non-voters, a late survivor, no majority or a restarted one | All pass, with 401,569 deliveries in tails. That was before non-voters got the addresses of others |

## Costs

- Under safe messages, a change that leaves a daemon inactive has a second item to every daemon, its confirmation. No release waits for that.
- After 1 s without a working ring, each daemon sends up to 25 small requests in 200 ms, until 6 s after it has left the generation. It keeps a copy of the unreleased payloads for 6 × `removal_timeout`.
- A client also waits for the cut if only another survivor held its message. A daemon that cannot deliver the cut waits 1 s more before its notices.
- A daemon reads the group names of each safe payload that it frees without a release. That was not measured.

## Limits

- A suspended or isolated survivor has [no fix](bug-2902-suspended-survivors.md).
- If no host or replica runs, and most non-voters have failed too, the others may know no running peer.
- A timeout and a commit can still cross, if the news of the timeout is lost for 1 s.
- A late daemon's tail can end before a message whose discard only it has seen. Delivering that would break the promise on views instead.
- Until a survivor has the confirmation of a suspension, or a later release, it cannot tell a cut of the suspended daemon from one of an active daemon. A release could wait for the confirmation too, at one more round after every change.
