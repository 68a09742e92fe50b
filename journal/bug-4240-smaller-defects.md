# 4240: smaller defects of the roles and the tools (open)

**Found by** a review of the code, and an independent test of operation (models). No fix was attempted, and none has a test.

## From reading

| Symptom | Cause | Proposed fix |
| --- | --- | --- |
| Weak followers get leaves again just after a change of the leader | The new leader has no `weak_at`, so its first update clears them | Start from the sequencer's list |
| During an outage, joins get `membership_limit` below the limit | A repeated join of a joined group counts in `pending_join_count` | Count only new groups |
| A slow follower's demotion waits for a token timeout | `queue_request` drops a record if one of the same variant waits, whatever its reason | Compare whole records |
| A follower whose link drops all of its reports is never slow | It has no entry since the reformation | Treat a missing entry as late |
| The recovery of a message of 1 MiB copies 128 MiB | Each chunk encodes the whole item, and a peer's offset has no bound | Keep the encoding between chunks |
| A crash at a new address waits for `removal_timeout` if `SOCKET_PATH.process` was deleted | The daemon does not restore that file | Restore it like the others |
| `status` lists non-voter followers as retired while a retired host is a follower | Both are absent from `hosts` | Compare with the previous list |

## Seen with real daemons

| Symptom | Cause | Proposed fix |
| --- | --- | --- |
| After `stop --cluster`, a daemon that waits for a stalled client prevents a founding with another `hosts` and `ring_size` | It still vetoes | End the veto at the barrier |
| `stop --cluster` fails at `max_client_count`, and exits with 1 at `max_membership_count` | It is an ordinary member of `$daemons` | Exempt it from both limits |
| A pause of a daemon without clients raises no `DaemonLags` | Only deliveries record a lag | Record it for every item |
| `check-config` fails on another machine if the file's own host does not resolve there | It resolves `name` and `address` | Warn instead |
| `migrate-config` skips a file with a quoted `socket_path` key or a byte order mark, which the daemon then refuses | It matches the text | Parse the file |
