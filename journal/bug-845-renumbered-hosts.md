# 845: a restarted daemon does not rejoin after every host got a new address

**Open.** No fix was built.

**Found by** an independent test of the operator's tools (a model), on c696bf0, with the script `renumbered_hosts_block_restart`.

**Symptom.** Each host has its old and its new address, and the file names the new ones. Every reload succeeds. A daemon that then restarts stays `searching`.

**Cause.** A move disconnects clients, so a running daemon keeps its old address while that works. The restarted one probes only the new ones.

**Option, from reading.** A daemon could also bind the configured address, and answer probes there. Its replies would have to name the old address, which sessions and admissions do not allow today.

**Test.** The expected failure `reloads::restarted_daemon_rejoins_after_every_host_got_a_new_address`.
