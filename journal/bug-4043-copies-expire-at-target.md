# 4043: a stop repeated copies that expired at their targets

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A rolling restart lowered `history_ms` to 8 s. The last stop sent 320 MB for a history of 11 MB and took 10 s, so its own clients' cursors expired.

**Cause.** A target with free space counted as able to keep any segment. It confirmed an old one, and discarded it in its next poll. The sender then found no owner, and offered it again.

**Fix.** A daemon is no target for a segment if it has discarded a later message than the segment's last, and a later one than the sender has. The second condition is needed because an exiting daemon passes its expired position to all others, so one daemon without a history would otherwise block every handover.
The inventory already has that position, so no message changes. Each such target still copies the segments that are in flight before its first discard.

**Test.** `stop_does_not_repeat_copies_that_expire_at_their_targets`. Its first form only limited the stop's duration, and passed without the fix at the new rate. It now counts the copied bytes, and fails without it.
