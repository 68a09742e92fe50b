# 3106: two subscribers of one prefix differed on the groups of elections

**Found by** the independent test of the manual as a new user (a model).

**Symptom.** A plain subscriber of `depot/` got the lease messages of the election `depot/7`. A reconnecting one discarded those, and also a message that `ordercast send` had addressed to `depot/news#election`.

**Cause.** Only reconnecting connections reserved the suffix.

**Fix.** The subscriber's daemon matches no prefix against such a group, live or in a replay, and `ordercast send` refuses it.
The sequencer's routing and the history's filters are unchanged, because daemons of version 8 compute them too. They select a superset.
A library's plain connection can still address the group, and reaches its members. The election tests forge lease messages in that way.

**Tests.** `test_election_prefix.py`. The case for prefixes failed in all 11 implementations without the fix, and the command's case without `--reconnect`.
