# Cluster identity and duplicates

## Problem

Any daemon with the key was admitted. An operator's trial showed three results:

- Two clusters shared a key, and one had reused an address that the other still listed. A restarted daemon joined whichever answered first.
- Retired hosts that booted with an old list founded a second cluster. Their pledges arrived before the random probe reached a running host.
- A clone with the same name was refused silently, until a pause suspended the original. With the same address too, the two evicted each other in turn.

## Identity

| Option | Why not |
| --- | --- |
| A `cluster_name` key | Existing files have none, and a copied file copies it |
| Equal digests of `hosts` | Lists differ during each change, and on guests with an old image |
| The generation remembers its earlier lists | It forgets them at a cold start, so the outcome would depend on history that no file shows |
| A majority of equal names | Staging and production often have the same names |
| A majority of both lists | It refuses a daemon with 3 entries after the cluster has grown to 40, although those 3 can form no quorum outside it |

Chosen: the receiver of a probe must list a majority of the prober's `(name, address)` entries, and at least two unless it has only one. A probe carries at most 31 evenly spaced entries, 248 bytes.
With 400 hosts the sample can misjudge only an overlap near one half.

## Founding

A founder with a majority first probes all silent hosts, for up to 8 rounds (200 ms). That costs nothing when every host has answered. An offer makes it join, and a refusal is a *veto*
if it comes from a listed name at its listed address.

"Hosts 1 and 2 are retired, and host 3 is now in {3, 4, 5}" and "another cluster has taken the name and the address of host 3" look the same from hosts 1 and 2. When names are IP addresses, every reuse looks like that.
The veto therefore also stops a legitimate cold start, with an error that names the host. Two rules limit that cost. A veto expires `removal_timeout` after the last refusal. And it does not bind
a majority whose processes have all seen their list in use by a quorum, because a later change would have made one of them reload.

A veto by every searching host with any other list was rejected: one host that was down during a change would block each cold start.
Two lists that overlap by a majority but differ by several names can therefore still found at the same moment.

## Duplicates

A timeout cannot tell a restart from a clone, so the member asks the process that holds the name. Its denial is proof, and goes to all ring members, because a clone with the same address
may get no answer and cannot remember a refusal. A restart now waits for the suspension of its predecessor, which takes 0.1 to 0.2 s from the crash.

Wrong guess: refusing the clone would protect the healthy hosts. With random neighbor entries the first simulated seed still suspended two of them at a time. The original was promoted again, heard only two members,
won the pre-vote and excluded the rest. A daemon with a shared address is now not promoted, and its pre-votes are ignored. All 40 seeds then left the other hosts alone.

Wrong guess: those 40 seeds covered the mechanism. After an unrelated change of timing, seed 11 failed. Every claim had reached the clone, which was admitted as a restart and promoted.
The original applied again only when it learned of its removal, 2.5 s later. Before that, two neighbor entries changed back, and the clone coordinated a reformation without those two members.

| Option | Result |
| --- | --- |
| A coordinator yields if its voters hear the members that it does not | With one broken link, both ends have the same evidence |
| Any datagram of the holder after the claimant's first probe is a denial | One reordered datagram of a crashed process would refuse its successor for `removal_timeout` |
| A daemon that has received nothing for 2 suspicion timeouts probes the ring members in turn | Chosen. The probe is a claim against the clone, whose denial marks the address as shared. A delayed one only postpones a promotion. Of 300 seeds 4 failed without it, and of 1,000 none with it |

Not solved: a clone that takes every neighbor entry before any member has asked the original is indistinguishable from a replacement machine. It takes over once, and the original is then refused and reported.
In 32 runs with real namespaces and alternating neighbor entries, a clone took over in one, and no healthy host was suspended in any.
