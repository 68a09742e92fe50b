# 3215: another user could take the name of the generation file

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Symptom.** Without a writable `/run/ordercast`, another local user could make each restart of a daemon count as a reboot.

**Cause.** The file in `/dev/shm` has a fixed name, which is free during a start. The sticky bit then protects the other user's file.

**Fix.** If the daemon cannot write that name, it adds a random suffix. A start lists the directory, and reads and removes its own user's files with such a suffix too.

A random name behind a link, as the token file has, was rejected on paper: a process with another socket must find and remove the file (bug 2004). A running daemon does not list the directory, which another user can fill.

**Test.** `value_is_inherited_and_invalidated_although_another_user_has_the_name`.
