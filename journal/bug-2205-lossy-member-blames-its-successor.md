# 2205: a lossy member had its healthy successor excluded

**Found by** seed 15 of `lossy_ring_member_does_not_blame_its_leaves_or_its_neighbors`, with an outbound loss of 50%.

**Cause.** All 14 transmissions of one token were lost, which looks like a broken link. The member's best peer had missed only 2 of its recent pings, below the quarter that explains a stall. The first exclusion for a broken link always took the successor.

**Fix.** It takes the member that has reported the link if that has lost more pings than its successor. One of the two leaves in either case, so no threshold is needed.

**Limit.** A lossy member whose best peer has answered every recent ping still has its successor excluded. No message is lost.

**Test.** That seed fails without the fix, as long as the timing gives it this course.

**Expected failure.** `member_that_loses_its_tokens_and_no_ping_does_not_blame_its_successor` shows the limit.
