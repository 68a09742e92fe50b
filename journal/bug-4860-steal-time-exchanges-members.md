# 4860: steal time still exchanged ring members

**Found by** the checker of the benchmark, on 400 virtual hosts: 4 of 8 runs violated P10.3, each with one reformation of the reason `promotion` in the first 20 s of the load.

**Cause.** Since [2367](bug-2367-roles-move-without-a-fault.md), a member's exchange also needs a gain in the *stable* score, which omits the steal time. That score still had the stalls and the late pings, and steal time causes both. The test of 2367 missed that, because its steal time was only a counter and delayed nothing.

**Fix.** The stable score omits as much of those two as the host's steal time above the replicas' median can explain. A member that stalls for another reason, such as a CPU quota, is still exchanged.

| Not built | Problem |
| --- | --- |
| No stalls in the stable score of any host with steal time | On these hosts every member has some, so a throttled one would keep its role |
| The gain must last a minute | It passes a short benchmark, and moves the same members later |

**Evidence and its limit.** The logs of those runs have no scores, so the cause is inferred from the code, and reproduced in the simulator. With the fix, [four runs](where-the-time-goes.md#after-the-fixes-of-the-history-and-the-readers) had no exchange. The rule is unchanged since 0.3.0, whose 4 runs on the same hosts had no exchange. That difference is not explained, and is within chance for so few runs.

**Cost.** A member with lasting steal time keeps its role until it is [slow](../docs/internals/architecture.md#slow-replicas).

**Test.** `host_scores::stalls_move_a_member_only_if_its_steal_time_does_not_explain_them` fails without the fix.
