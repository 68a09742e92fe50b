# 4740: after a scale-down, two non-voters differed on a safe message

**Found by** an independent test of the operator's procedures (a model), with real daemons. 0.3.0 has no exchange at all.

**Symptom.** Four of six non-voters stopped. Later all five voters crashed, and only one of the two remaining non-voters delivered a released safe message.

**Cause.** A non-voter learned the addresses for the [survivors' exchange](tail-exchange.md) only at its admission. All that these two knew had left.

**Fix.** A removal sends new addresses to the non-voters that it makes adjacent, so all of them stay connected. A change of `hosts` sends them to every non-voter, because a retired host becomes one.
Sending them to every non-voter at each removal would make a rolling restart quadratic.

**Test.** `non_voters_find_each_other_after_a_scale_down` fails without the fix. The change of `hosts` has no test.
