# Reconnection and leader election in the libraries

## Problem

A dispatch service on plain connections had 6 lines of business logic and 160 of support code. Its election took the first member of the view. That
waited 10.1 s for a crashed daemon's removal. Acting on `suspended` took 0.12 s, but a pause then left two leaders for 10.9 s, since the paused daemon cannot
tell its client anything. `generation` is random, so there was no fencing token.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Views, and a faster daemon heartbeat for the old leader | A partitioned daemon still has a heartbeat, and a hung leader stays in the view. It also changes the daemon for every client |
| Views choose the successor, and a lease only limits the old leader | A hung first candidate blocks the rest, and members have no seniority that a joiner knows |
| Any claim deposes the leader | The renewal that waited in a paused daemon deposes the successor at each resumption |
| The highest token wins | Tokens come from clocks, so the later of two concurrent claims deposes the earlier, and the failover takes two leases |
| A compare-and-swap on the last valid claim | A joiner cannot tell which claims were valid |
| Wall clock at the founding of a generation, and the position | Needs a change of the protocol between daemons, and has the same clock assumption |
| **A claim needs one lease of silence, up to its own delivery** | |

The chosen rule needs no agreed state. A leader ignores its rivals, and loses its term only by expiry. If its renewal r2 arrives before the expiry that r1 gave it, then
any rival, which waits a whole lease after r1 or after its join, sends later than that arrival. Its claim follows r2 in the order, and fails. Of concurrent claims, the first wins.
Views start the wait, and shorten it when the leader has left by itself: 4 ms instead of 300.

The wait after the join also gives the clock assumption its size. A candidate that never saw a token claims at least one lease after that token was made.

The lease is 0.3 s. A ring member's last renewal can arrive 130 ms after its failure, so 0.37 s is the most that keeps a failover under 0.5 s. The renewal interval and the margin
leave 220 ms for a stall, which covers one reformation.

## No background thread

A thread would renew the lease of a hung application, and would reconnect before the application knew of the gap, so that a send could follow a lost one unnoticed.
With everything in the receive call, `Elected` also has a position in the stream of messages. The price is that a leader must receive every 0.2 s.

Rust's handshake blocks. Bounding it by the receive's timeout would never connect a caller that polls, so it runs on a thread that signals a timerfd.
Python's handshake is a generator, which later receives resume.

## The example's recovery

"A replica that is alone starts with its own table" is the short rule, and it is wrong: after a loss of quorum, the first to reconnect can be empty and would overwrite the others.
So the replicas wait until all are present. `end` goes to the group, since otherwise a replica that has just received the table would still count as waiting, and a second one would start.

## Results

docs/failover.md has the figures. Failover took 271 to 305 ms through every interface. A simulation of 200 schedules, with stalls, crashes and skewed clocks, fails for each of six
mutations of the rules: no wait after the join, ignoring a rival's message, trusting `daemon_failed`, accepting a late claim, ignoring received tokens, and a term longer than the lease.

- A first measurement of the rejoin gave 375 ms for any number of groups. That was the new generation's wait for its quorum. Without it, one group takes 11 ms.
- 1,000 elections on one connection are 20,000 renewals a second. On a loaded machine, with one ring member paused, three of five runs lost 316 to 1,227 terms. 100 elections lost none.
- Python's reconnecting connection costs 4 µs more per message sent and received, and has no `receive_batch`.

## Python's refusals at 85 KB

The kernel charges a socket's buffer several hundred bytes for each small write, so it filled far below the send window. A larger `SO_SNDBUF` is capped by `wmem_max`. Waiting without a limit
would block a `timeout=0` call for 11 s behind a paused daemon. A send now waits until the socket has taken nothing for 0.2 s, and 200,000 consecutive sends had no refusal.
Rust's socket transport still refuses at once, because an event loop with thousands of connections cannot wait for each.
