# 681: an early connection misses a direct message of an earlier generation (open)

**Found by** an independent test of the fix of [102](bug-102-direct-message-before-admission.md) (a model).

**Symptom.** A client connects to a searching daemon, and its direct address reaches a sender outside Ordercast. The message is flushed, the generation ends, and the next one admits the daemon, all within `removal_timeout`. The connection stays open without the message.

**Cause.** The record of missed recipients ends with its generation.

**Why no exact fix exists.** If the other hosts have restarted, every process has the same state and inputs as in a cold start with an early client, which has missed nothing. Any fix must therefore also change that cold start.

| Option | Result |
| --- | --- |
| End every connection that is older than its daemon's generation | Not built. Each client that starts before the quorum would get a notice without a fault, against P6.4 |
| Send WELCOME only once the daemon has a quorum | Tried, and not kept. No early connection exists then, so by construction it also closes 682 and the repeated send of 112. But `connect` blocks on a searching daemon, and fails after 5 s, where existing programs expect it to succeed and to queue their sends |
| Let each host state when it last had a quorum, and end the connections that are older | Not built. A rebooted or crashed host knows only a bound, so many cold starts would still give notices |

The attempt on 693cd65 held HELLO in the way that it waits for a name. All 117 process tests passed. Of the Rust library's 54 tests, 4 failed, among them those of the full send buffer and of a flush during a crash.
At least 5 of the daemon's unit tests failed too, and that suite did not end within 120 s. Keeping it needs a new REJECT reason, an upgrade step for programs that start before the quorum, and another way for those tests to hold back the ordering.

**Test.** The expected failure `generation_continuity::direct_message_of_a_generation_that_ends_before_the_admission_ends_its_recipient`.
