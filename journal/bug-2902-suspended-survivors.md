# 2902: suspended survivors lack a flushed safe message

**Found by** an independent test (a model), with the script of this number. It is the part of [109](bug-109-survivors-differ.md) that has no fix.

**Symptom.** 8 of 20 daemons are cut off and suspended. The other 12 deliver and confirm a safe message, and crash. The partition ends, and no survivor gets the message.

## Why no fix exists

**A suspended daemon.** A safe message must be released although a minority is silent, because a crashed daemon is silent too. No datagram has then carried the payload to that minority.
If the others crash, no copy is left, because nothing is on disk. A fix would have to write payloads to disk, or to stop safe messages at each failure of one daemon.

**An isolated daemon.** Let S hold the message m, know of no release, and hear nobody until its notice is due.

| Run | The survivor B | S must |
| --- | --- | --- |
| 1 | Has got the release, and has delivered m | Deliver m |
| 2 | Has never received m, and hears nobody either | Not deliver m |

S has the same input in both runs, so it is wrong in one. A further round before the release does not help: the argument then applies to the last datagram of that round.
S could only wait without a limit, which the notice forbids.

**A minority** is one such S. In run 2 the majority continues behind a partition, removes the origin of m and discards m. So a minority may deliver only what it knows to be released.

The design review gave only the second argument. It is correct, but does not cover this script, whose survivors hold nothing and reach each other.

**Test.** `tails::exchange::suspended_survivors_get_a_safe_message_that_only_crashed_daemons_have_held` is an expected failure. [The guarantees](../docs/guarantees.md#loss-of-the-ring) state the conditions.
