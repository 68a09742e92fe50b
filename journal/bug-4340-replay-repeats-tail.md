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

**A client that has only joined** still gets such a tail. It got those messages twice if it then subscribed after its last cursor, because each library kept that before the marker.
The cursor now follows the messages of a tail, whose positions no generation reaches. Such a subscription therefore gets `future_position`, and the cursor at the marker still gives every later message once. The libraries of 0.3.0 keep the earlier cursor.

**The subscriber on a minority stays open.** Its daemon must decide before the notice. If it delivers message 269 and the generation has continued, the replay must repeat 269, or omit the agreed 268, or deliver 268 after 269. Each breaks a promise, so only a later decision can work.

| Later decision, each on paper | Problem |
| --- | --- |
| Give the subscriber the tail, and `future_position` behind a partition | A lossless resumption would become a reported loss, in the more frequent of the two faults |
| Delay its notice until the partition heals or a majority returns | Neither has a bound, and the notice is due after `removal_timeout` |
| Deliver the tail on its next connection, before `other_generation` | Its events would have the next generation's id, and the daemon cannot tell the successor from another client with that cursor |
| A library holds the tail until it connects to another generation | It can work for a reconnecting connection. It needs a capability, and events after `ConnectionLost` in all five libraries |

That subscriber gets `other_generation` at its next connection, so it learns that it may lack messages.

**Tests.** `subscriber_gets_no_tail_of_a_generation_that_continues` and the conformance test `test_unreleased_safe_message_follows_the_tail_marker` fail without the fixes. `subscriber_without_a_majority_gets_the_known_releases` is the expected failure of the cost.
