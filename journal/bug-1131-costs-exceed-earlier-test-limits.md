# 1131: two fixes exceed the limits that tests of 1f108d6 had (open)

**Found by** a review of changed tests (a model). The tests had been relaxed.

| Limit at 1f108d6 | Now | Cause | Expected failure |
| --- | --- | --- | --- |
| A client with a window of 2 MB sends 40 MB/s on a path of 16 ms | About 37 MB/s | The confirmation round of [113](bug-113-omitted-pause.md) keeps each request in the window for longer | `intake_window::long_path_carries_the_load_of_a_client_with_a_window_of_2_mb` |
| Each of 36 senders to a dense group gets a confirmation every 40 ms | 46 to 51 ms, and about 70 ms with one seed in eight | The same round | `intake_fairness::senders_to_a_dense_group_get_regular_confirmations` |

No fix was tried for these: the wait is what prevents a wrong confirmation.
A third limit, a median of 13 ms with hops of 2 ms, holds again since [no descriptor waits for its pushes](extra-replica.md).

## The count of unconfirmed requests

The fix of 113 had made the simulator's `get_unconfirmed_count` omit the requests that wait only for a round. That weakened every test that requires a low count, such as "flushed" in `snapshots.rs`.
It counts them again. Tests that require that nothing is ordered use `count_unordered_requests`, which is stricter for them.
