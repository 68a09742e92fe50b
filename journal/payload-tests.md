# Testing payloads outside the log

## Problem

The failure handling of holders, fetches and feeds rested on reasoning and on the general random runs. Those rarely fail a
holder, and their checker excuses a notice whenever more daemons fail than the ring tolerates. Their three monitors also join every
group, so that nearly every payload has further copies.

## Methods

| Method | Where | Found |
| --- | --- | --- |
| Reading the code against each rule, then one script for each suspicion | `crates/sim/tests/simulation/replicas` | All faults below but one |
| A crash of the upstream, the backups or a member at each 0.3 ms of a message's path | The same | Nothing |
| The general random runs, after a change of timing | Seed 789 | The growing wait for a backup |
| Random faults of followers and holder groups. Another daemon's notice is excused only if `commit_copies` replicas failed at once | `replica_faults.rs` | Nothing in 1,300 seeds |
| An exhaustive model of one payload, with 3 or 4 replicas | `crates/model/src/payloads.rs` | Nothing in 1.2 million states. Each of its 9 rules has a counterexample |
| Fuzzing, with the checksum of a changed message corrected | `fuzz`, `datagrams` | Nothing in 151,000 inputs, which reached 10,816 edges |

The model was written after the fix of the stop. It assumes that a handover finishes, but a real one has a timeout of 2 s.

## Faults

| Fault | Effect | Fix |
| --- | --- | --- |
| Backups in other failure domains were late, and were bypassed for near ones | One domain held every copy, and its failure removed a healthy daemon | A domain with a minority of the daemons gets at most `commit_copies` - 1 copies |
| A stopping holder counted only payloads with an item | A holder group that stopped together lost a payload whose descriptor waited behind a safe message | It also waits for the unordered payloads of batches before its stop |
| A leaf whose upstream could not fetch never learned of its suspension, because that item was behind the payload | It was removed, although every holder was running | The upstream moves it after a quarter of `removal_timeout` |
| The leader chose a learner for the ring whose `AddFollowers` was not yet applied | The follower loaded a second snapshot, restarted its streams under their old numbers, and panicked | A follower ignores transfers |
| The delay of an acknowledgement included the waits for bypassed backups, and those waits derive from it | An upstream submitted nothing for 17 s | The delay counts from that backup's own copy |
| Backups and fetches timed out regardless of their size | On links of 16 Mbit/s, each repetition filled the link further. One upstream after another was demoted, and a 1 MiB message was not ordered in 9 s | The timeouts include the transfer time at 8 Mbit/s. The message takes about 4 s |
| A link to a replica that had restarted as a leaf stayed open | It retransmitted forever | A link closes unless its peer has the same term |

The first version of the move came after 0.5 s, with the suspension. That restarted every fetch that was only slow.

One guess was wrong: a restored follower does complete a payload that its lost past began, but the message's checksum rejects it.

## Mutations

`crates/sim/mutations/run NAME...` removes one rule at a time. A scripted test detected each of these 52 on 2dd0c97, or, for the two handovers, once their tests were repaired.

| Rule | Patches |
| --- | --- |
| A descriptor needs `commit_copies` holders, in several failure domains | `early-descriptor`, `too-few-holders`, `one-holder-domain`, `acknowledged-refusal` |
| Backups are fixed, and a late one is bypassed | `scattered-backups`, `no-backup-bypass`, `ignored-refusal`, `no-transfer-time` |
| A resubmission names the same payload | `no-descriptor-deduplication`, `no-fragment-replacement` |
| An origin's records keep their order | `overtaking-batch`, `no-resubmission` |
| No position passes a missing payload | `ack-beyond-payload`, `skipped-payload`, `no-fetch`, `no-consumed-skip` |
| Only the log frees a payload | `freed-by-timer`, `freed-unknown-origin`, `freed-waiting-payload`, `no-payload-freeing`, `no-payload-sweep` |
| Holders hand over, or are replaced | `no-handover`, `no-descriptor-handover`, `no-former-holder`, `no-holder-replacement` |
| Memory is bounded, and fetches are answered | `no-holder-limit`, `refused-fetch`, `no-intake-window`, `fixed-intake-window` |
| A payload is lost only if no daemon has a copy | `lost-with-silent-holder`, `lost-with-silent-origin`, `no-former-replica-search`, `no-origin-recovery`, `no-loss-declaration`, `unbounded-payload-wait`, `shared-removal-timeout`, `repeated-fetch` |
| A wait or a loss affects no other daemon | `no-payload-suspension`, `no-payload-move`, `waiting-non-voter`, `silent-waiting-voter`, `hidden-quorum-loss`, `abrupt-member-removal` |
| A silent or lagging follower is demoted | `no-follower-silence`, `no-lag-limit`, `no-report-limit` |
| The lease needs fresh echoes | `no-lease`, `stale-echoes`, `no-voter-wait` |
| A diverged replica stops | `no-item-digest`, `no-digest-majority`, `no-leaf-removal` |

The two handovers had survived, because a fetch by the recipient's next upstream and the origin's resubmission saved the payload without them. Their tests now exclude those copies.
`acknowledged-refusal` survived later, on 338bc3e, because the messages were delivered without the third copy. Its test now counts the copies.
Three patches still applied but no longer compiled, which `run --check` now reports. No test shows that a holder with a full link answers `Deferred` and not `Absent`.

## How often a payload is lost

These figures precede the changes in [payload-loss.md](payload-loss.md).

`cargo run --profile simulation -p ordercast-sim --example payload_loss` crashes random hosts at once, of 100 without failure domains, under
100,000 agreed messages per second. At most 4 of them are ring members. Each cell is the number of 100 runs in which a surviving daemon gave notices.

| `replica_count` | Recipient daemons of a message | 10 fail | 25 fail | 45 fail |
| --- | --- | --- | --- | --- |
| 9, with payloads in the log | 1 | 0 | 0 | 0 |
| 40 | 1 | 0 | 0 | 16 |
| 40 | 10 | 0 | 0 | 1 |
| 89 | 1 | 0 | 1 | 25 |
| 89 | 10 | 0 | 0 | 0 |

That is about the probability that a whole group of 5 fails: 1.8% for each group at 45 failures, and 0.1% at 25. Pushes to further recipients save nearly
every payload. Pausing 3 daemons throughout the load changed the counts by at most 1.

Such a run removed 1 to 7 daemons. In 8 of the 16 runs with 40 replicas, however, all 55 survivors gave notices. Suspending 5 of them ends the
majority, and the cluster then starts a new generation. After the lease was rebuilt, that cell was 16 again: 1 to 19 daemons in 7 runs, and all in 9.

## Left open

- A replacement of a holder is chosen without regard to failure domains, and a payload without an item gets no new holders.
- The timeout of a large batch grows with each bypassed backup, so backups that are silent on their links alone can delay 1 MiB by many seconds.
