# 1082: a restarted majority waited for hosts that had stopped too

**Found by** an independent test of the fix of [935](bug-935-pause-during-majority-restart.md) (a model), with the script `founding_waits_for_stopped_hosts`. It was a regression of that fix.

**Symptom.** Three of five daemons stopped, then the other two, and the three started again. They formed a cluster after 9.7 s instead of 1.6 s, and a waiting client got `no_quorum`.

**Cause.** They could not tell a silent host whose daemon has exited from one that pauses with their ring. No daemon that knows of the exit is left.

**Fix.** The host's kernel knows: a paused process keeps its socket. A daemon that starts with a founding delay sends one empty datagram to each host, and does not wait for those that answer with an ICMP "port unreachable".
The reply is not authentic. It only skips a delay on which safety does not depend, so a wrong one at worst causes bug 935.

Repeated probes were rejected. Linux sends each destination about one such reply per second after a burst of six, and the discovery's own datagrams would use those up.

**Cost.** Such a start takes half a `suspicion_timeout` longer for each 512 hosts.

**Limit.** The wait remains if a silent host is powered off, if a firewall drops the probe or its reply, or if its daemon exits after the majority's start. The first two are indistinguishable from a partition.

**Tests.** `graceful_stop::restarted_majority_waits_only_for_silent_hosts_whose_port_is_not_closed` states the probe's result, because the simulator has no ICMP.
The process test `stops::restarted_majority_does_not_wait_for_a_host_with_a_closed_port` covers the probe.

**Script runs.** It held in 3 of 3, after 1.6 to 1.8 s: with SIGTERM, with SIGKILL, and with 21 hosts.
