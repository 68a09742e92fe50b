# 113: a replaced generation confirms sends after a pause that both clocks omit (open)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `omitted_pause`.

**Symptom.** Five ring members of 11 hosts resume after the others have formed a new generation. They confirm agreed sends that no member of the new generation receives.

**Cause.** The lease rests on clocks.

**Why no local fix exists.** If no clock advances and no datagram arrives, the members' state equals that of a run without the pause, in which they must confirm. Only a round trip to a majority that begins after the request tells the two runs apart: see [the lease](quorum-lease.md#a-pause-that-the-clock-omits).

**The part that is closed.** A safe message makes that round trip, because its release needs a quorum and the acknowledgement of every active daemon. A `flush` after a safe send therefore never succeeds in a replaced generation. This needed no change.

**Not built.** Each confirmation could wait for a lease round that began after its request. With shared memory the daemon does not see a `flush`, so every confirmation would wait, and it also returns the send credit. Rounds are 50 ms apart and two overlap, so by calculation each `flush` would take over 100 ms. The old side would still deliver the message.

**Tests.** `omitted_pauses::safe_message_after_a_pause_that_every_clock_omits_is_not_ordered`, and the expected failure `agreed_message_after_a_pause_that_every_clock_omits_is_not_ordered`.

**Script runs.** On 693cd65 it held in 1 of 3. In the other two, the resumed daemons confirmed 1 of 5 sends.
