# 2471: reads of the history were slow under random loss

**Found by** the seed 5100011052 of `campaign --non-voters`, with 3% loss. A stop of six daemons took 5.3 s, of which the last handover of the history took 3.1 s.

**Causes.** A page has up to 24 datagrams, and each incomplete one waited for a timeout of 40 ms. And four consecutive timeouts discarded a whole round, which at 10% loss happened in about every second one.

**Fix.** A page is requested again once its last part has arrived without an earlier one, after one round trip or 4 ms. A read now has six attempts in 680 ms instead of four in 600 ms, and the longest timeout is the same.

| Change | A follower's stop at 3% loss, 8 seeds | The replay of `replay_tolerates_loss_and_reordering`, 12 seeds |
| --- | --- | --- |
| None | 2.0 to 3.5 s | 4.4 to over 30 s, with a median of 11 s |
| The early repetition alone | 1.0 to 1.5 s | Over the test's 20 s with its own seed |
| Both | Under 2 s with the test's 3 seeds | 2.1 to 4.3 s |

**Wrong guess.** The slow replay was blamed on the window, which each timeout shrinks. That has not changed.

**Test.** `slow_links::handover_of_the_history_repeats_an_incomplete_page_before_its_timeout`.
