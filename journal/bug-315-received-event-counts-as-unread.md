# 315: a received event still counted as unread

**Found by** an independent test of the clients (a model), on 1f108d6, with the script `received_event_counts_as_unread`.

**Symptom.** `slow_reader` for a Rust client on shared memory with 5 unread bytes.

**Cause.** `receive` copied the event, but only the next call released its frame.

**Fix** (e5aaabc). The calls that return an owned event release the frame.

**Test.** `received_event_does_not_count_as_unread` fails without the fix. The script holds in 3 of 3 runs.

**Other variants.** `test_received_event_does_not_count_as_unread` checks all six.
