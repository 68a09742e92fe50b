# 731: `reload --config` with an emptied file reloaded another daemon

**Found by** an independent test of the operator's tools (a model), with the script `reload_config_reaches_other_daemon`.

**Symptom.** With two daemons on a machine, the command reloaded the one at the default socket, and exited with 0.

**Cause.** A file without `socket_path` parses, and selects the default socket. The fix of 507 compared the daemon's file only after a failure.

**Fix.** The daemon at the default socket is reloaded only if it reads no other file. Symbolic links are followed.

**Cost.** `--config` with a copy of the daemon's file fails if that selects the default socket. The message names both files.

**Test.** `reloads::damaged_file_reloads_no_other_daemon`, with an empty file added.
