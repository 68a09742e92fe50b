# 823: the changelog overstated when fencing tokens rise

**Found by** an independent test of the clients (a model), on cce5d4e, with the script `token_falls_after_one_restart`.

**Symptom.** One of three daemons was cut off during the term of a candidate whose clock was 60 s ahead. It then founded a generation with a restarted daemon, while the third was paused. The next token was lower by 48.6 million.

**Cause.** Neither founder had the token. The changelog named only the restart of a majority.

**Fix.** Only the documents have changed. Daemons store no token on disk, so these two are in the same state as if the term had never existed. To prevent it, a claim or a founding would have to wait for every host.

**Test.** `test_token_rises_although_no_founder_has_the_earlier_one` is expected to fail. It restarts a sole daemon. The script was not rerun, since no code has changed for it. The case needs clocks that differ by over one lease, and is the one that remains of bug 306.
