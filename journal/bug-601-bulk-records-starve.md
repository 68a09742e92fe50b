# 601: one busy daemon blocked other daemons' sends without a limit

**Found by** an independent test of the core (a model), with the script `busy_daemon_starves_others`.

**Symptom.** One producer with 30 local readers was enough. While it ran, no message over 16 KiB and no join of a dense group was ordered anywhere, and all later requests of such a sender's daemon waited behind it. SIGTERM there lost accepted sends.

**Cause.** Every bulk record waited while any daemon was behind with its deliveries. Here small messages caused that backlog, so the pause could never end it.

**Fix.** A daemon compares the work of bulk and other items in its present backlog (`delivery/bulk_share.rs`), and makes bulk records wait only while the others do not clearly exceed them. Without new bulk items, a lasting backlog always reaches that point. The header's flag became a value with three states, because heartbeats and the rule for late leaves still need to know of any backlog.

**Rejected.** An age limit for the pause needs no new state, but lets each sender add a message of 1 MiB for 1,000 members several times a second, which is the overload that the pause prevents.

**A wrong guess.** The first simulator test passed without the fix, because the simulated backlog had gaps.

**Cost.** A daemon decodes each item's groups once more while the cluster has a dense group.

**Test.** `copy_backlog::backlog_of_small_messages_does_not_block_a_large_one` in the simulator.
