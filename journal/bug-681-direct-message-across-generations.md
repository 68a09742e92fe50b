# 681: an early connection misses a direct message of an earlier generation (open)

**Found by** an independent test of the fix of [102](bug-102-direct-message-before-admission.md) (a model).

**Symptom.** A client connects to a searching daemon, and its direct address reaches a sender outside Ordercast. The message is flushed, the generation ends, and the next one admits the daemon, all within `removal_timeout`. The connection stays open without the message.

**Cause.** The record of missed recipients ends with its generation.

**Why no exact fix exists.** If the other hosts have restarted, every process has the same state and inputs as in a cold start with an early client, which has missed nothing. Any fix must therefore also change that cold start.

| Option | Result |
| --- | --- |
| End every connection that is older than its daemon's generation | Not built. Each client that starts before the quorum would get a notice without a fault, against P6.4 |
| Send WELCOME only once the daemon has a quorum | Not built, and the fix that is left to try. It also closes 682 and the repeated send of 112. `connect` would then block or time out on a searching daemon, where existing programs expect it to succeed |

**Test.** The expected failure `generation_continuity::direct_message_of_a_generation_that_ends_before_the_admission_ends_its_recipient`.
