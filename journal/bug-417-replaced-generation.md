# 417 and 902: a daemon stayed in a generation that had been replaced

**Found by** the simulator, in the seeds 6896669 and 97000784.

**Symptom.** A daemon resumes after the others have founded a new generation. It stays in its own for a whole `removal_timeout`, and then disconnects even the clients that have connected meanwhile.
In seed 97000784 a slow CPU had the same effect. The daemon was 7.6 s late, so the stop of another host ended the new generation's quorum.

**Cause.** No timer counts a daemon's own pauses. Generations have no order, so one answer from another generation does not show which of the two is outdated.

**Fix.** A daemon of a generation with a quorum answers a request for an upstream from any other generation. After one such answer, the requester asks every host.
Its own generation has had a majority of them, so a majority that is elsewhere now proves the replacement. From then on it holds new hellos, as a searching daemon does.

| Other daemons | It leaves |
| --- | --- |
| All have answered | At once, since none can supply or need an item |
| Some are silent, or in its generation | One `removal_timeout` after the majority has left, and 2 s after its resumption or its last exchange of items. The first version left too early: see [1210](bug-1210-replaced-daemon-abandons-catch-up.md) |

Leaving early cannot let two generations order: for the lease and the continuity proof it equals a reboot.

**Rejected.** Leaving at the proof in every case would cut short the [exchange of committed items](bug-109-survivors-differ.md) with a survivor that returns within `removal_timeout`.

**What remains.** A client gets the notice if it connects before the proof, which takes about 0.2 s after the pause. So does one whose hello has waited for 9 s.
For the second, an earlier exit [loses flushed messages](bug-1210-replaced-daemon-abandons-catch-up.md), and a longer hold would exceed the libraries' default timeout.
So does one that connects within `removal_timeout` after a pause during which the ring was lost, if no generation could be founded without the paused hosts: `client_that_connects_after_the_pause_outlasts_a_ring_that_was_lost_during_it`.
[1211](bug-1211-replaced-daemon-misses-quorum.md) covers a daemon that is still away when the new generation loses its quorum.

**Attempt at the first.** After a pause of 0.5 s, the daemon held hellos until it heard its ring, for at most 0.5 s. A contact in the first 50 ms did not count, because its datagram may have been queued.
A client that had connected during the pause was then served, in the simulator and on real daemons. After an ordinary pause, a hello waited under 0.2 s.
It was not kept: it affects every `connect` after every long pause, and neither an independent test nor the clients' suites had run on it.
It was not repeated later. By reading, a daemon that is stopping holds no hello, so a client that connects to it just after a pause would newly get `no_quorum`.

**Cost.** Only while two generations exist: up to 128 queries in 100 ms from each daemon without a working ring.

**Tests.** In `generation_continuity`:

- `daemon_whose_generation_was_replaced_at_the_start_of_its_pause_serves_a_new_client` has the schedule of the former expected failure. In `daemon_whose_generation_was_replaced_during_its_pause_serves_a_new_client`, the others restart 50 ms later.
- `daemon_of_a_replaced_generation_holds_hellos_while_it_waits_for_a_silent_host` also fails without the fix. `daemon_with_a_slow_cpu_leaves_a_replaced_generation_in_time` was not run without it.
- `daemon_that_is_restored_into_a_later_generation_ends_its_connections` requires the notice within 1 s. a006c47 had allowed 11 s.
- `replies_from_a_replaced_generation_end_no_later_one` has answers from an outdated minority.
- `client_that_connects_at_the_end_of_the_pause_outlasts_the_replaced_generation` and `hello_outlasts_the_wait_of_a_replaced_daemon_for_a_silent_host` are the expected failures of the remainder.
