# 752: the events of elections extended the timeout of a receive

**Found by** a reading of the code in an independent test of reconnection and elections (a model). It may also be one of 611 and 613 to 618, whose reports were lost.

**Symptom.** `receive` did not return while lease messages kept arriving.

**Cause.** The loop that consumes them never checked the deadline.

**Fix** (e5aaabc). Python checks it every 10 ms, and Rust after 4,096 events.

**Test.** `test_events_of_elections_do_not_extend_the_timeout_of_a_receive` fails without the fix. The Rust change has no test.
