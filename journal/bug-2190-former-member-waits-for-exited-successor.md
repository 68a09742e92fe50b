# 2190: a former member waited for a successor that had exited

**Found by** seed 52 of the random operations, after the data path's timing had changed. The defect is older.

**Symptom.** Two of three hosts stopped, and one of them was cut off for 1.1 s. It exited 5 s after the partition had healed, at its `removal_timeout`. Both were to restart after the last exit, so the third host's clients got `no_quorum`.

**Cause.** A former member exits only once a later ring has rotated, and it asks the members that it knows. The only one of those had handed the ring over and exited. The new member did answer that the daemon was removed, but a removal alone does not show that the next ring has every entry up to the cut.

**Fix.** A member's `Removed` states whether its ring has rotated. Stating the ring's epoch instead would have missed a direct successor whose decision the daemon lacks.

**Test.** `stopping_member_exits_although_no_known_member_reports_a_rotation`.
