# 112: a restored daemon delivered a send twice (partly open)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `restored_daemon_duplicate`.

**Symptom.** A memory snapshot was taken before the daemon's admission, with a queued send. After the restore, a member received that message at a second position.

**Cause.** The restored process took a new incarnation and kept its connections, so the sequencer had nothing to compare.

**Fix** (80f9cb0). An admission states the daemon's first connection id. If a removed incarnation has submitted records with the same one, the process is treated as rolled back, and ends its connections.

**What remains.**

- A restore into a later generation still repeats the send. That generation has no record of the first one, and the process has the state of one that was only paused. Accepting no connection before the admission would close it: see [681](bug-681-direct-message-across-generations.md).
- A connection that is made before the daemon has noticed the restore can get an id of the lost past. Ids count up, so that a daemon recognizes its own without a lookup. No fix was tried.

**Cost.** One id in each admission and in each remembered removal.

**Tests.** `generation_continuity::daemon_that_is_restored_to_before_its_admission_ends_its_connections`. `daemon_that_is_restored_into_a_later_generation_ends_its_connections` is an expected failure.
