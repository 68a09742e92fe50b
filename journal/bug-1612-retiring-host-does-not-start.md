# 1612: a retiring host did not start while its successor had no record

**Found by** an independent test of the fixes (a model), with the script `retiring_host_does_not_start`. It was a regression of 63485bb, the fix of [1520](bug-1520-same-label-selects-a-retired-name.md).

**Symptom.** `h02.example.net` restarted while `h02.new.example.net`, another machine, had no record. It exited with the error of that lookup.

**Cause.** An unresolved added entry with the host name's first label preceded the retired entry.

**Fix.** That rule is removed. Since the fix of 1523, such a start already waits for a slow lookup.

**Cost.** If the lookup fails, a replacement with the same first label starts under the retired name, as in 1f108d6. That is the remainder of [1523](bug-1523-host-name-selects-a-retired-name.md).

**Test.** `retiring_host_starts_while_an_added_name_with_its_first_label_is_unresolved` fails without the fix.

**Script runs.** It held once, and so did the script of 1520.

**Superseded** by the fix of [1523](bug-1523-host-name-selects-a-retired-name.md). Such a start now fails with an error unless the file has `name`, and the timed wait and its test are deleted.
