# 1102: one crash of three hosts ended the generation while another host was catching up

**Found by** an independent test of the core (a model), with the script `crash_during_catch_up_ends_generation`.

**Symptom.** A host with 600 readers of a flooded group pauses for 2 s, and then catches up for minutes. Another host crashes meanwhile. Every client gets `no_quorum` 10 s later, although two of three hosts run and answer.

**Cause.** A suspended daemon counted for quorum only once it was current, or while it waited for a payload.

**Fix.** After a quarter of `removal_timeout` without a quorum, a suspended daemon that advances counts like one that waits for a payload. It stops counting when it stalls or is silent.
It echoes the lease rounds and [answers the confirmation rounds](bug-113-omitted-pause.md#daemons-that-wait-for-a-payload) itself, and first [waits for other leases](bug-1150-waiting-daemon-skips-voter-wait.md).

**Rejected.** Resuming it would make every safe message wait for the whole catch-up.

**Cost.** By default, nothing is ordered for 2.5 s and up to one lease. A suspended daemon is not promoted, so three hosts then order with a ring of one until the catch-up ends.

**Tests.** `slow_catch_up::daemon_that_catches_up_keeps_the_quorum_after_the_crash_of_another` fails without the fix. `daemon_whose_catch_up_stalls_keeps_no_quorum` requires the notice.

**Script runs.** It held once each with its defaults, with SIGTERM, with a slow downlink, and with that on 20 hosts. With SIGTERM, the stopping daemon had not left the ring after 32 s, which was bug [1340](bug-1340-minority-stop-waits-for-catch-up.md).
