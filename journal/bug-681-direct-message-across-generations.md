# 681: an early connection misses a direct message of an earlier generation

**Found by** an independent test of the fix of [102](bug-102-direct-message-before-admission.md) (a model).

**Symptom.** A client connects to a searching daemon, and its direct address reaches a sender outside Ordercast. The message is flushed, the generation ends, and the next one admits the daemon, all within `removal_timeout`. The connection stays open without the message.

**Cause.** The record of missed recipients ends with its generation.

**Why no exact fix exists.** If the other hosts have restarted, every process has the same state and inputs as in a cold start with an early client, which has missed nothing. Any fix must therefore also change that cold start.

**Fix.** The daemon holds HELLO until it has seen a quorum in its present generation. From then on, each end of the incarnation gives its connections a notice, so no connection outlives a generation.
After 9 s it sends WELCOME and the `no_quorum` notice, and takes no request. That is what a client of a searching daemon got from 1f108d6, and it precedes the libraries' default timeout.

| Option | Result |
| --- | --- |
| A new REJECT reason at the timeout | Not built. Released libraries cannot decode it, and a program that reconnects after notices may treat a failed `connect` as fatal |
| End every connection that is older than its daemon's generation | Not built. Each client that starts before the quorum would get a notice without a fault, against P6.4 |
| Let each host state when it last had a quorum, and end the connections that are older | Not built. A rebooted or crashed host knows only a bound, so many cold starts would still give notices |
| Let the libraries report whether the application has read the address | Not built. Released libraries would get the notice in each cold start, and the repeated send of [112](bug-112-restored-daemon-repeats-send.md) would remain |

A first attempt, on 693cd65, was dropped because several tests used a searching daemon to keep requests unordered. They now use a daemon that has lost its peer, with the same assertions.

**Wrong guess:** that the wait should end at a shorter `removal_timeout`. In the simulator's seed 1093479, where that is 1.3 s, two reformations of a ring of 368 delayed a restarted daemon's admission by 1.5 s, and its new client got a notice.
The wait is now always 9 s, also for the core's own early connections.

**Cost.** `connect` to a searching daemon blocks, and such a daemon queues no sends. With a `removal_timeout` above 9 s, a client that starts before the quorum gets its notice earlier than it did.

**Tests.** `clients::tests::held_hellos`, `connection_to_a_searching_daemon_begins_with_its_notice`, and `generation_continuity::direct_message_of_a_generation_that_ends_before_the_delivery_ends_its_recipient`, whose client connects as early as a daemon allows.
The simulator's other clients still connect to the core in any state, which is more than a daemon permits.
