# 823: a fencing token fell after the restart of one daemon of three

**Found by** an independent test of the clients (a model), on cce5d4e, with the script `token_falls_after_one_restart`.

**Symptom.** One of three daemons was cut off during the term of a candidate whose clock was 60 s ahead. It then founded a generation with a restarted daemon, while the third was paused. The next token was lower by 48.6 million.

**Cause.** Neither founder had the token. The changelog named only the restart of a majority.

**Fix.** At first only the documents changed. The [second fix of bug 306](bug-306-falling-fencing-token.md) lets the restarted daemon keep the token if its socket is on a tmpfs, and the third also if it is on a disk. After a reboot, the case remains, and that entry shows why no fix exists.

**Test.** `test_token_rises_although_every_founder_has_restarted`, in which only one of two founders has the token. The script held once with its directory on a tmpfs, and was broken on a disk before the third fix. The test covers both.

**Final fix.** Tokens no longer depend on a candidate's clock, so a reboot loses nothing that matters: see [`fencing-tokens.md`](fencing-tokens.md).

**Open.** The case that remains is that of 306. `tests/open_bugs/bug_306_token_falls_after_reboot.py` is the expected failure.

**The proof** was [checked again](vm-generation.md#the-other-proofs).
