# Fencing tokens from the hosts' median clock

## Problem

A token was the candidate's wall clock, raised above the tokens that the daemons remembered. One candidate's clock was 60 s ahead, all hosts rebooted, and the next token was lower by 57.8 million ([bug 306](bug-306-falling-fencing-token.md), [823](bug-823-token-falls-after-one-restart.md)).
Without a disk, only a clock outlasts a reboot. But it need not be a single one.

## Design

At a generation's first election, the sequencer asks every active host for its wall clock, and raises the highest token to the median of all listed hosts, or to a bound of it (see below). The candidate's daemon gives each claim that token plus 64, and ignores the candidate's.
A claim that precedes the answers, or whose daemon has not yet learned the result, fails and is repeated after 50 ms.

The alternatives were rejected on paper.

| Option | Why not |
| --- | --- |
| The clock of the candidate's daemon, or of the founder | One wrong clock still decides |
| Clocks in the founding votes or the requests for admission | A founder can pause after reading its clock, while the others run a generation and reboot. With two founders, its old reading is then the lower median |
| A reading from every daemon at its first quorum | It adds a record to every start, also in clusters without elections, and the first quorum is the smallest sample |
| A running median, so that each token is the present time | It needs periodic records. The last token is then as high as the clock, so a skew of seconds lowers the next generation's. With a fixed start, the clocks may be behind by the age of the earlier generation's first election |
| The upper median | With two founders, one clock that is ahead would raise the tokens, which fall at the next reboot. The lower median instead needs both not to be behind, and only if both have also rebooted |

Tokens rise by 64 for each round of claims, so they overtake a clock only above 15,000 rounds per second, each with a safe message.

## Missing hosts

The first version took the lower median of the voters, on the wrong guess that a quorum's median is as good as the cluster's. But all wrong clocks can be in a bare majority.
With 3 hosts, one clock 1 h behind and two hosts back first, the token fell by an hour. It did too with 5 hosts, two clocks 1 h ahead and three hosts up first. The tests had always started every host.

With at most `f` wrong clocks, the reading with `f` below it is at least a correct clock, and the one with `f` above it is at most one. The sequencer keeps the lowest such upper bound, and each claim repeats the query until a lower bound has reached it.
That bound is then the token: it is not before the first query, and not in the future.

| Option | Result |
| --- | --- |
| Wait for every host | One dead host stops all elections |
| Accept a range within a fixed tolerance | A wrong clock within the tolerance still lowers tokens, and a skew just beyond it blocks elections forever |
| The lower bound, with `max_lease_ms` as the tolerance, since the founding has waited that long | Safe, but it also blocks forever, and at 50 ms the delays of the query alone can exceed it |
| Skip the wait if a daemon remembers a token | That daemon can have missed a later generation |
| **Wait until the lower bound reaches the upper bound** | No parameter. Agreeing clocks cost one more round, and a wrong one at most its error |

A wait above 1 s is reported once per minute, and slows the claims to one per second.

## Deleted

The table of eight tokens with a shared bound existed so that one candidate's wrong clock raised only its own election. One number replaces it, in the sequencer, the request for admission and `SOCKET_PATH.tokens`.
The libraries no longer read a wall clock or keep a token across elections, and a plain connection's message no longer raises a token.

The file stays: it keeps tokens rising if the clocks step back and the daemons only restart. It is read as its highest number, so a token of 0.2.0 that is ahead also outlasts the upgrade.

## Cost

The first election of a generation takes 50 to 100 ms longer, and orders one record for each host. While hosts are missing, it usually needs a second round, 50 ms later.

## Tests

`test_one_wrong_clock_changes_no_token`, `test_token_of_a_claim_does_not_depend_on_the_candidate`, `test_token_rises_although_every_founder_has_restarted` and `test_daemons_remember_a_token_that_is_ahead_of_their_clocks`.
The first fails if the highest clock replaces the median.
`sequencer/elections/tests.rs` tries every quorum of up to 7 hosts with every minority of wrong clocks, and `test_bare_majority_with_a_wrong_clock_reports_it_and_waits` checks the report. Both fail if `f` is derived from the voters instead of `hosts`.
