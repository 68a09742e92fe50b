# 2711: `get_members` was empty after a send had reconnected

**Found by** the independent test of the libraries (a model).

**Symptom.** At a view with two members, `get_members` denoted a non-member, in all six libraries.

**Cause and fix.** The table belonged to the connection, which the send had drained and replaced. See [the ownership of a stream's state](stream-state-ownership.md).

**Test.** `test_members_exclude_the_views_that_a_send_has_read` failed in all 11 implementations without the fix.
