# 4340: after a partition, a resuming client got safe messages twice and out of order

**Found by** an independent test of the fixes of the tail (a model). The [survivors' exchange](tail-exchange.md) had caused it.

**Symptom.** Two leaves were cut off for over `removal_timeout`. A resuming client got `266`, the marker, `267 269 271`, and after its reconnection `267 268 269`.

**Cause.** A minority now delivers the releases that it knows. Before, a tail implied a later generation, in which no replay is possible. A minority's generation can continue, and the cursor stays before the marker.

**Fix.** A connection that has subscribed gets a tail only once some cut is known. It needs no change of a library.

| Rejected | Problem |
| --- | --- |
| The library skips the tail's messages in the replay | The agreed messages between them would follow them |
| The library withholds the tail until it knows the next generation | The libraries of 0.3.0 would keep the bug |
| No tail without a cut | It gives up the agreement among survivors without a majority for every client |

**Cost.** If the majority has really crashed, a subscriber on a minority lacks that tail, as in 0.3.0, and later gets `other_generation`. Its daemon has the same inputs in both cases. The checker's new rule for a minority therefore omits subscribers.
A program that has only joined, gets such a tail, and then subscribes after its cursor still gets those messages twice.

**Tests.** `subscriber_gets_no_tail_of_a_generation_that_continues` fails without the fix. `subscriber_without_a_majority_gets_the_known_releases` is the expected failure of the cost.
