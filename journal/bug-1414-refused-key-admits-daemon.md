# 1414: the key of a refused reload admitted the daemon

**Found by** an independent test of the fixes (a model), with the script `refused_file_key_admits_daemon`. It was a regression of 08ce2b40, an attempt at [730](bug-730-missed-change-refuses-file.md).

**Symptom.** A searching daemon was reloaded with the current key and an unacceptable list. It joined the ring and accepted a client. The reload then failed, the old key returned, and the client got `no_quorum`.

**Cause.** The file's keys applied to all datagrams while the reload was in progress.

**Fix.** The commit is reverted. Ignoring offers meanwhile would not suffice for 730: a cluster that shares most of the daemon's hosts sends no refusal, and an offer does not state its list.

**Test.** The expected failure of 730 fails with that commit, because the daemon must then learn nothing under the file's key.

**Script runs.** It held in 3 of 3.
