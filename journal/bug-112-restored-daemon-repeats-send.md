# 112: a restored daemon delivered a send twice (partly open)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `restored_daemon_duplicate`.

**Symptom.** A memory snapshot was taken before the daemon's admission, with a queued send. After the restore, a member received that message at a second position.

**Cause.** The restored process took a new incarnation and kept its connections, so the sequencer had nothing to compare.

**Fix** (80f9cb0). An admission states the daemon's first connection id. If a removed incarnation has submitted records with the same one, the process is treated as rolled back, and ends its connections.

A connection that was made before the daemon had noticed a restore could also get an id of the lost past. Once a clock shows pauses of `suspicion_timeout`, the daemon now skips one id for each 10 µs of them, up to 2^24.

A later generation has no record of the first one, so a restore into it still repeated the send. Since the fix of [681](bug-681-direct-message-across-generations.md), a daemon accepts no request before it is bound to a generation.

**What remains.** An id is still reused if every clock omits the gap. The process then has the state and the input that the lost past had, and gives the same answer. Only a round trip to the cluster for each connection would differ, and a daemon without a quorum could then accept none.
A random step between ids would only make a reuse less likely. It was not built, because it widens every daemon's range of ids, and two ranges must not overlap.
By calculation, steps of up to 2^16 would leave one reuse in 30,000. With 400 daemons of 10^8 connections each, they would raise the chance of an overlap from 10^-6 to about 3%, without any restore.

**Cost.** One id in each admission and in each remembered removal, and one more read of the wall clock in each iteration with requests.

**Tests.** `generation_continuity::daemon_that_is_restored_to_before_its_admission_ends_its_connections`, `daemon_that_is_restored_into_a_later_generation_ends_its_connections` and `restored_daemon_reuses_no_connection_id_if_a_clock_shows_the_gap`.
The expected failure `restored_daemon_reuses_no_connection_id_if_every_clock_omits_the_gap` is the last test without a gap.

**Script runs.** Since the fix of 681, `connect` waits for the admission, so the script cannot finish its set-up. A copy connects and sends on a thread instead. It still shows the duplicate on 1f108d6, and held in 3 of 3 runs with the fixes.
So did its second case, in which an admitted daemon is cut off with a queued send at the snapshot. That case holds on 1f108d6 too.

**The hypervisor's counter.** [Its entry](vm-generation.md) checks this proof, and says what a daemon with that device avoids.

## Failed attempt: a round trip for each connection

A resuming client's WELCOME already waits until the cluster has ordered its registration, which a restored daemon cannot achieve. The attempt made every client wait for that. It was not run against a restore.

A daemon that cannot order then admits nobody: `connect` waits, and gets `no_quorum` after 9 s, where the guarantees let sends wait and then be refused.
Four of the Rust library's 57 connection tests failed, among them `full_daemon_refuses_sends_and_keeps_those_of_exited_clients`. Of its 31 tests of limits, six had failed when the run was ended after 45 s. Those failures were not traced one by one.
That trades a reused id, on a connection that gets a notice anyway, for failed calls in ordinary faults. It was not kept. The hypervisor's counter has no such cost.
