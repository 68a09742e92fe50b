# 1201: a daemon that kept rejoining blocked a majority's stop

**Found by** an independent test of the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md) (a model), with the script `rejoining_daemon_blocks_stop`. It was a regression of that fix.

**Symptom.** Three of five hosts had not exited 50 s after their signals, while another was in a crash loop, or while non-voters started and stopped.

**Cause.** The bound of the wait held for one incarnation, and each new one restarted it. Every stop report also restarted the 2.2 s for further signals.

**Fix.** A suspended running daemon is awaited only if it was admitted before the quorum came to depend on the stopping daemons. That set only shrinks. Only the wait for such a daemon restarts the 2.2 s.

**Cost.** A daemon that joins during such a stop, and is then suspended, can miss its last messages, with a notice. The stop item of protocol version 7 has one more field.

**Test.** `graceful_stop::daemon_that_keeps_rejoining_does_not_block_the_stop_of_a_majority` fails without the fix.

**Script runs.** Each of its four cases held once. The stop took 2.4 to 10.2 s.
