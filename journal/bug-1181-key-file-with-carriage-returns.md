# 1181: a key file with CR line endings lost the keys after a comment

**Found by** a review of the operator's tools (a model).

**Symptom.** A file with two keys and a comment after the first opened with one key.

**Cause.** `str::lines` does not split at a lone CR, so the comment extended to the end of the file.

**Fix.** CR, LF and CRLF each end a line.

**Cost.** None.

**Test.** `key_file_has_the_same_keys_with_every_kind_of_line_ending`, which fails without the fix.
