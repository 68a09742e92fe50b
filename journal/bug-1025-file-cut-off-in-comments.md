# 1025: a file that is cut off before `key_file` starts a cluster of one (open)

**Found by** an independent test of the operator's tools (a model), with the script `file_with_only_comments_splits_cluster`.

**Symptom.** `wait` succeeds, and a safe send is confirmed that no other host gets. It is the rest of [506](bug-506-truncated-file.md).

**Cause.** A file without `hosts` and `key_file` configures one daemon on loopback.

**Why it stays.** A file with only comments could be refused in one line. But 1f108d6 opens such a file, every stored file must still open, and the one exception is `key_file` without `hosts`. The bytes of a truncated file and of a deliberate one are equal.

**Test.** `file_that_is_cut_off_before_its_first_key_is_refused` is an expected failure.
