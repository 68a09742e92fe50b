# 506: a file that was cut off before `hosts` started a cluster of one

**Found by** an independent test of earlier leads (a model), with the script `truncated_file_splits_cluster`.

**Symptom.** `wait` and `send` succeeded and `/healthz` was 200, but no other host got the messages.

**Cause.** A missing `hosts` means one daemon on loopback, and only an empty file was refused.

**Fix** (3911ad6). A file with `key_file` and without `hosts` is refused, and the message names the remedy, `hosts = []`. A file that is cut off before `key_file` too still opens, because it cannot be told from the packaged file.

**A mistake.** That commit broke the client crate's test daemon, which had such a file. 920eb62 repaired it.

**Cost.** A stored file of this kind needs one more line. The changelog says so.

**Test.** `file_that_is_cut_off_between_key_file_and_hosts_is_refused`, which also opens the packaged file.
