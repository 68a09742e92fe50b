# 845: a restarted daemon did not rejoin after every host got a new address

**Found by** an independent test of the operator's tools (a model), on c696bf0, with the script `renumbered_hosts_block_restart`.

**Symptom.** Each host has its old and its new address, and the file names the new ones. Every reload succeeded. A daemon that then restarted stayed `searching`.

**Cause.** A move disconnects clients, so a running daemon keeps its old address while that works. The restarted one probed only the new ones, where no socket was bound.

**Fix.** Until its move, a daemon also binds the configured address. It answers from its present address. The first version had the gaps [982](bug-982-pending-socket-read-late.md) and [983](bug-983-veto-from-previous-address.md).

**A wrong guess.** The replies seemed to need a new field for the old address. They do not: a searching daemon accepts a referral or an offer from any authentic source, and then learns the addresses in use from the cluster.

**Cost.** One more socket while a move is pending. Another process cannot bind the new address and port meanwhile.

**Test.** `reloads::restarted_daemon_rejoins_after_every_host_got_a_new_address`, which fails without the fix. The script held in 3 of 3 runs.
