# 4940: late leaves resume beside one that stays active (open)

**Found by** `late_non_voters_are_suspended_up_to_a_quarter_of_all_daemons`, after an attempt at [4000](bug-4000-non-voters-overload-founder.md) had changed its timing. It passes with its own seed, and fails with the seeds 1 to 5.

**Symptom.** Five of 18 daemons are suspended for a delay of 80 ms, which is the limit of a quarter. A sixth becomes as late. About 1 s later, up to all five resume although they are still late, and the sixth is suspended. No client is disconnected in that time.

**Cause.** Not traced. Probably the active late leaf raises the threshold by which the others count as late. No fix was tried.

**Test.** `late_leaves_stay_suspended_beside_an_active_late_leaf` is the expected failure.
