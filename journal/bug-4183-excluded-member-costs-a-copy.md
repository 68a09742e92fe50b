# 4183: two crashes after an exclusion lose messages that need three (open)

**Found by** the seed 4000002202, as `LossWithoutCause`: 1 of about 900 general seeds. With `commit_copies = 3`, one member of a ring of three is excluded. The other two restart within the next second. Replays then end with `lost`, for messages from just before and after the exclusion.

**Cause.** Probable, from the seed's events only. The excluded member had not applied those messages, so only two stores had them, and the ring changed again before the copy to a new member. For the messages after the exclusion the ring had two members, which the rule should accept: it can have read the ring's length from the excluded member. No fix was tried.

**Test.** `history_copies::exclusion_of_a_member_costs_no_copy_of_the_history` is the expected failure: one message is in the ring when a member is cut off, and the other two crash before any copy. A campaign reports such a seed as failed.
The test was the seed at first. The [offers of safe payloads](safe-offers.md) shifted its first exclusion by 0.25 ms, and the second crash then hit another daemon, so it passed although the bug remained.
