# `ordercast stop --cluster`

**Problem.** A daemon cannot tell a late signal from none, so signals stop a cluster without loss only within a limit on their gaps. The [stop](graceful-stop.md) therefore has a record that makes every daemon drain. An operator needs to submit it, and to learn the outcome.

**Design.** The admin query `stop_cluster` submits the record, if the client's `SO_PEERCRED` has the uid of the daemon or of root. Each daemon then proceeds as after SIGTERM, and exits with 0, so systemd does not restart it.
The command also opens an ordinary connection, and joins `$daemons`. Its `daemon_stopped` follows the barrier, at which every admitted daemon has acknowledged every accepted send. A `daemon_failed` view before it names a daemon that may have lost some, and fails the command.

| Option | Why it was rejected on paper |
| --- | --- |
| Return once the record is submitted | The record is lost with its generation, and a script would begin its upgrade while daemons still drain |
| Reply to the query at the end of the stop | A query has a timeout, and a stop has none. It would also need a second way to report failed daemons |
| Allow whoever can connect, or an access rule | Every application can connect, and a file without rules allows everything |
| Fail if a listed host is absent | A host that is down would prevent the stop. The command names it instead |

**Access rules.** The first version only warned if the rules denied its join. With one of five daemons cut off, it then exited with 0, while that daemon kept running and its accepted send was lost.
The command now first sends the query `allow_daemon_group`, which has the same uid check and exempts one connection for that one join. Any other refusal of the join fails the command.

| Option | Why it was rejected on paper |
| --- | --- |
| Fail if the rules deny the join | A correct stop would fail under most rules |
| Let root and the daemon's user always join `$daemons` | Applications run under those uids too, and would receive that group's messages against the rules |

**Limits.** It needs a quorum. It waits for the exit of its own daemon only: another one can still wait 60 s for a client without a backlog file.

**Tests.** `cluster_stop_delivers_the_sends_of_a_daemon_that_learns_of_it_late` pauses a sender's daemon for 3 s, which exceeds the wait for further signals. More process tests cover absent and failed daemons, access rules, a lost quorum and another user.
