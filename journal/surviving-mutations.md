# Twelve surviving mutations

## Problem

12 patches in `crates/sim/mutations` survived their listed tests in [the campaign](campaign.md). Either the rule had become redundant, or its test no longer reached it.

## Result

Every rule still has an effect, so none was deleted, and no patch was changed. Each now has a test in the simulator's suite that passes without the patch and fails with it. `tests.txt` names it.

| Mutation | Why it survived | What the test does | Failure with the patch |
| --- | --- | --- | --- |
| `kept-long-lease` | A ring that measures its own pause waits for its voters again | Only the wall clock shows the pause after a decrease | Two generations order (P10.1) |
| `no-generation-answer` | Other messages of the new generation also end the ordering | Blocks probes, offers and queries, so that only the answer arrives | The replaced generation orders |
| `no-new-seed` | The listed tests report a gap in time, which skips ids, and set no seed | Gives one of two identical nodes a new seed | A connection id is reused |
| `no-unsent-ack-check` | `Replica::is_rolled_back` has the same check, and ends the incarnation at the next poll | The member reads its leaf's acknowledgement and a ballot in one iteration | It promises with an outdated log |
| `no-origin-recovery` | A fetch from the origin supplies the same payloads | No fetch reaches the origin, which is a recipient itself | No delivery until the fault ends |
| `follower-reload` | The stop's drain ended about 550 ms after its signal, and the test covered 180 ms | Covers 800 ms | A channel's offsets underflow |
| `no-former-replica-search` | The paused recipient's socket kept the messages, and further replicas had copies | Cuts the recipient off, and destroys every other copy | A payload is declared lost although a daemon has it |
| `refused-fetch` | The extra replica answered the fetch | That replica fails too | The recipient is not active after 1 s |
| `reopened-link` | The late datagrams acknowledged data, and the check for unsent data discarded them | Also runs without an earlier message | Requests to the removed daemon continue |
| `no-visit-limit` | The listed tests did not detect it. The cause was not traced | One message of 1 MiB on links of 320 Mbit/s | Two reformations |
| `no-load-exemption` | Likewise | Five such messages, beside another member's small ones | The sending member is replaced |
| `unconfirmed-round-trip` | Likewise | A new stream's acknowledgements take 200 ms, and the leaf crashes | The crashed leaf is resumed |

The tests of `follower-reload`, `no-load-exemption` and `unconfirmed-round-trip` depend on a window of time or on a rate. A change of the timing can make them pass with the patch again, which `crates/sim/mutations/run` reports.

## What failed on the way

- Restoring one snapshot twice in a cluster repeated no connection id under `no-new-seed`. The cause was not traced, and the test uses two nodes instead.
- Blocking only the origin's answers also defeats the resubmission. A fetch shows the origin that its message is ordered, so it no longer submits that record. The message waits until the origin's answers pass, and is not lost.
- `Fault::PowerLoss` discards a host's datagrams in flight, so a test of late datagrams needs `Fault::Crash`.

## Seen without any patch

Neither lost a message, and neither was traced.

- In an idle ring of 9 without followers, all links fall to a lower rate as a member sends 1 MiB. At 160 Mbit/s that causes 2 reformations, at 80 Mbit/s 3, and at 40 Mbit/s 6 to 8. A small message of another member waits up to 280 ms.
- If a leaf's acknowledgements take 105 to 150 ms and it crashes just after its suspension, they still resume it. At 110 ms it was suspended again 300 ms later.
