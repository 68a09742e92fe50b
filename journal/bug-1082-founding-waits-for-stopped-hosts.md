# 1082: a restarted majority waits for hosts that have stopped too (open)

**Found by** an independent test of the fix of [935](bug-935-pause-during-majority-restart.md) (a model), with the script `founding_waits_for_stopped_hosts`. It is a regression of that fix.

**Symptom.** Three of five daemons stopped, then the other two, and the three started again. They formed a cluster after 9.7 s instead of 1.6 s, and a waiting client got `no_quorum`.

**Cause.** They cannot tell a silent host that has ended from one that pauses with their ring.

**Failed attempt.** 73c0082 sent each host an empty datagram at the start, and did not wait for those that answered with an ICMP "port unreachable". The script then held in 3 of 3 runs.
It caused [1202](bug-1202-rejected-probe-replaces-generation.md), and was reverted.

**Why it stays.** Without the wait, bug 935 disconnects the clients of a running daemon. This only delays a cluster that has no clients, and ends once every host answers.

**Test.** `generation_continuity::restarted_majority_does_not_wait_for_a_host_that_has_ended_too` is an expected failure.
