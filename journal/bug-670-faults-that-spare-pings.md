# 670: a fault that does not affect pings is not detected

**Open.** No fix was tried.

**Found by** a run of simulator tests with the faults that they had before e3a877e, which extended those faults to pings.

**Symptom.** A faulty replica keeps its role beyond the tests' limits. Eight tests failed, with these faults:

- 15% loss of a member's inbound entries (3 tests)
- 80% loss of a member's inbound `Prepare` datagrams (1 test)
- 35 ms of delay on a member's tokens and streams (2 tests)
- 10 or 20 ms of delay on a follower's inbound `Link` datagrams (2 tests)

**Cause.** Since e3a877e, the failure detector measures loss and delay on pings only.

**Tests.** Two expected failures in `open_bugs.rs` represent loss and delay: `member_that_loses_half_of_its_entries_leaves_the_ring` and `member_that_delays_only_its_token_and_streams_is_replaced_within_1_s`. Each of the eight tests is [an expected failure](restored-tests.md) with its original fault. It also runs with the fault on pings, which covers the replacement that follows the detection.
