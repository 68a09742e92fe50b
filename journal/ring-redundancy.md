# The smallest ring

## Problem

An entry is committed at `commit_copies` members, or at all members of a smaller ring. Nothing bounded how small the ring could become while its daemons were running.

- The leader removed lossy and slow members down to a ring of one. The only guard was a wait of 1 s between three members and two.
- A reformation removed an end of a broken link, a member that failed its loss probe, and the sole holders of an entry, each without regard to the others. [One run](several-hosts.md) ended with one member and 399 leaves.
- A stopping member left at once, so stopping 8 of 9 members left a ring of one beside any number of leaves.
- Guests were promoted like hosts. With 3 hosts and 3 guests, killing the guests stopped ordering for 10.5 s, and every client got `no_quorum`.

## The rule

`reformation/redundancy.rs` has one lower bound. The planner applies it, and `choose_proposal` applies it again after every other decision.

| The ring | The next ring has at least |
| --- | --- |
| Commits entries | `commit_copies` members and 3, or as many as it has now if that is fewer |
| Has lost its token, or has not committed an entry for two token timeouts | That many, or a majority of its present size if that is fewer |

Silent members are exempt. So is a member that is stopping, or that `hosts` no longer lists, once no replacement is possible. Guests are not promoted.

## Options

| Option | Result |
| --- | --- |
| No member that answers leaves before its replacement is ready, at any ring size | Built. 5 existing simulator tests failed: a wait of 3.05 s against a limit of 1 s, 36,946 retransmissions for 600 messages, a third reformation, a missing diagnostic and a schedule that needs a demotion. They were not traced |
| The first bound also for a ring that has stopped | Not built. One member of three that cannot receive large datagrams would stop the cluster, although its crash would not |
| Order no client records while the ring is smaller than `commit_copies` | Not built. With the default of 5, a cluster of 3 or 5 hosts would tolerate no failure. It also does not keep a small ring from being lost |
| Guests as a minority of the ring | Not built. One failure of a host turns 3 hosts and 2 guests into a ring that the guests can end. Guests add no tolerance either, because the quorum needs a majority of the hosts |
| **Chosen:** the two bounds, and no guests | 162 of 164 existing tests passed unchanged. The other two promoted guests in their setup, and now change `hosts` instead. Seeds 0 to 9,999 passed |

**Wrong guess:** that a removal by the leader is always voluntary, because the token still moves. The token is small, so it also passes a member that loses every entry, and nothing is committed. The bound therefore depends on commits.

## Costs

- A cluster of up to 5 hosts with default settings keeps a lossy member, and its latency, for as long as it commits.
- Only listed hosts serve leaves. 3 hosts with hundreds of guests have 3 upstreams instead of 9.
- A ring of two with a broken link orders nothing until the link recovers. Before, it continued as a ring of one.
- A member that `hosts` ceases to list is a guest on the ring until it is replaced, so the shorter [lease](quorum-lease.md) for such rings remains.
