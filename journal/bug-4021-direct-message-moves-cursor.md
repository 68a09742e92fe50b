# 4021: an earlier direct message moved the cursor past a replay

**Found by** an independent test of the clients (a model).

**Symptom.** A connection got a snapshot's cursor in a direct message, subscribed after it, and stored `get_last_cursor()`. Its successor silently skipped every update up to the direct message.

**Cause.** Python kept the last position at `subscribe`. The other libraries reset it, but not for the oldest position, and in all of them a direct message that was still unread at the call advanced it again.

**Fix.** A subscription from the past sets the cursor to its start, or to none. No message moves it until the replay's first `Progress`, from which the daemon keeps all events in the order of their positions. A reconnecting connection must subscribe before it has an address, so it was not affected.

**Rejected.** Letting no direct message move the cursor. A program that subscribes after a direct message's cursor would then start in the present.

**Test.** `test_subscription_start.py` failed in every implementation without the fix.
