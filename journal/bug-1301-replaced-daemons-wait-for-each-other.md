# 1301: two daemons of a replaced generation kept each other in it

**Found by** an independent test of the core (a model), with the script `two_replaced_daemons_postpone_each_other`. It was a regression of df7bbe9, the fix of [1210](bug-1210-replaced-daemon-abandons-catch-up.md).

**Symptom.** Two ring members pause for 15 s, while the other hosts restart. Both stayed out for their whole `removal_timeout`, so a client that connected after the pause got `no_quorum`.

**Cause.** Every request for items postponed the exit by 2 s. A daemon without a working ring repeats its request even if it lacks nothing.

**Fix.** A request counts only if the receiver has a later item for that daemon. That includes one whose payload it must still fetch.

**Cost.** None.

**Test.** `generation_continuity::two_daemons_of_a_replaced_generation_do_not_wait_for_each_other` fails without the fix.

**Script runs.** It held in 3 of 3.
