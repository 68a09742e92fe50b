# Diagnosis from any host

## Problem

An operator's trial could not find out which hosts answer after a loss of quorum, why a host with a wrong key keeps searching, or where a slow reader or a busy group is, without visiting every host.

## Surveys

| Option | Why not |
| --- | --- |
| Each daemon publishes a report through the log | It fails without a quorum, which is when it is needed, and costs traffic at all times |
| Daemons that are not active probe each other in the background | 160,000 datagrams per round among 400 daemons, during a cold start or an outage |
| The command reads each host's `/metrics` | That address is loopback by default, and has no authentication |

Chosen: on request, the local daemon asks the others directly, inside the usual envelope and outside the protocol core. It sends 8 requests every 2 ms, slows down to 40 MB/s of responses, and tries a silent daemon 4 times.
`status --json` starts no survey, because scripts poll it on every host.

| 60 daemons on a shared 32-core machine, development profile | Time |
| --- | --- |
| `hosts`, `clients --cluster` | 0.02 s |
| `hosts` with one dead daemon | 0.42 s |
| `groups --cluster`, with its interval of 0.5 s | 1.15 s, or 2.35 s with one dead daemon |

## Groups without members

Only the sequencer knows directly that a message has no recipient, and counting there would cost every ring member a lookup for each message. Each daemon instead counts the groups that it sends to and receives, for a few seconds after a request.
A group that is sent to and received nowhere is a candidate, and a last survey counts its members. With equal windows, messages in flight at either end would make many quiet groups candidates, so deliveries are counted 0.3 s longer on both sides.

## A wrong key

The host with the wrong key only sends, so it saw no error. It can read no encrypted answer. Its peers now answer in plain text, at most ten times per second and with fewer bytes than they received.
The notice has no key fingerprint, which would let anyone who can reach the port test guesses of a weak key offline.

## The build

A commit hash needs a build script that reruns at each commit, and is absent in a source archive. The GNU build ID is always present and differs for every executable. The `buildid` crate reads it, but has a copyleft license.

## Delivery latency

Hosts have no common clock, so the origin measures the time until its own message returns. Sampling one request per connection at a time would under-represent stalls, so every message counts.
One daemon's CPU time for 5 million messages was 422 to 556 ns per message without the histogram and 350 to 554 with it, in five alternating runs. The difference is below that noise.
