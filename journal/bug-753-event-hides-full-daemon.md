# 753: an unreceived event hid a full daemon from a Rust socket client

**Found by** an independent test of the clients (a model) or a reading of the code. It may be one of 611 and 613 to 618, whose reports were lost. This entry is based on the change and its test.

**Symptom.** `send` was accepted although the daemon had reported a full buffer.

**Cause.** A sender read no credit while an event was buffered.

**Fix** (e5aaabc). It reads past events, up to the receive limit.

**Test.** `unreceived_event_does_not_hide_a_full_daemon` fails without the fix.
