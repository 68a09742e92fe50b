# 710: a join after a leave was discarded if the connection had ended

**Found by** an independent test of the clients (a model), on bf408e7, with the script `join_after_leave_is_dropped`. e5aaabc caused it, so no release has it.

**Symptom.** After `leave`, the end of the daemon and `join`, the next connection did not join the group. No event said so.

**Cause.** A refusal can overtake the views of an earlier join and leave. So the libraries took their own leave view without a later unanswered join for the sequel of a refusal. A join on an ended connection did not count as unanswered.

**Fix.** A group leaves the rejoin set only after an actual refusal, and each join or leave of the application cancels the refusals received before it. A join on an ended connection counts as unanswered, so that an unreceived refusal cannot undo it either.

**Test.** `test_join_on_an_ended_connection_outlasts_its_remaining_events`. Both of its cases fail in all six library variants without the fix.
