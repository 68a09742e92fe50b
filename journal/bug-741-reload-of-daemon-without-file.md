# 741: `reload --config` succeeded on a daemon that reads no file

**Found by** an independent test of the fix of [731](bug-731-reload-of-other-daemon.md) (a model).

**Symptom.** The command exited with 0, although the daemon at the default socket had been started without a file.

**Cause.** That fix took a missing `config_path` in the status for the same file, because 1f108d6 reports none, and its daemon keeps running after the package's upgrade.

**Fix.** Only a daemon below protocol version 7 may omit the path.

**Cost.** None.

**Test.** `daemon_without_a_file_serves_clients_and_notifies_systemd`, with a reload added, fails without the fix. The script was not rerun, because it was lost.
