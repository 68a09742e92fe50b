# 612: a reload of the access rules discarded sends that were accepted before it

**Found by** an independent test of client connections (a model), on 1f108d6.

**Symptom.** During a backlog, a reload denied 120 to 184 accepted sends. Their senders had exited, so nobody was told.

**Cause.** The rules applied at the submission, not at the acceptance.

**Fix.** A reload records the end of each connection's accepted bytes. The frames up to it keep the earlier permissions, whether those allow more or less.

**Cost.** One system call for each socket client at a reload.

**Test.** `request_has_the_access_rules_of_its_acceptance`.
It fails with the fix disabled.
