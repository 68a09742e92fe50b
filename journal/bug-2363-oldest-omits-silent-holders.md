# 2363: a replay from the oldest position omitted silent holders

**Symptom.** While one holder group was paused for 3 s, a replay from the oldest position returned none of 660 messages, without `history_unavailable`. Two seconds later it returned all.

**Cause.** The search took an incomplete round as final, although the survey had not had an answer from every daemon.

**Fix.** A result counts at once if every daemon has answered, or if it is no later than what has expired anyway. Otherwise the search is repeated for up to `removal_timeout`, like a replay from a cursor. One silent holder thus causes no wait.
