# 309: a Python `send` that raised `OSError` was delivered later

**Found by** an independent test of earlier leads (a model), on 1f108d6, with the script `failed_send_is_delivered`.

**Symptom.** Without a free descriptor, `send` raised `EMFILE`, and the retry gave two deliveries.

**Cause.** A second waiting thread created its eventfd after a partial write. The next call completed that frame.

**Fix** (e5aaabc). A thread without an eventfd polls every 2 ms. Any other exception after the first byte ends the connection.

**Test.** `test_send_that_waits_without_a_free_descriptor_succeeds` fails without the fix. The script holds in 3 of 3 runs.

**Other variants.** `test_sends_to_a_silent_daemon_fail_and_only_the_accepted_ones_precede_the_reconnection` checks in all six variants that a failed send is not delivered.
