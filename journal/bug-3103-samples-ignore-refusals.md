# 3103: the service recipe stored a cursor past updates that it was refused

**Found by** an independent test of the manual's programs (a model), with real daemons.

**Symptom.** An access rule omitted the service's group for one start. The service ran without output, and after the correction an update was missing without a report.

**Cause.** A subscription with a refused target continues, and its `Progress` events advance the cursor. The recipe ignored `JoinRefused`, and stored each cursor. The other recipes, the tutorial and the resuming readers of the manual and the libraries' READMEs ignored both kinds of refusal too. Only `listen` failed.

**Fix.** Each of them exits at a refusal, which precedes the first new cursor.

**Not done.** An error from `receive` would protect programs that were copied earlier. It would also end those that follow the manual of 19671fec and continue with their other targets.

**Tests.** `test_service_replays_the_updates_of_a_refused_start` and `test_refusal_ends_the_program`, which fail with the earlier pages. The READMEs' readers are compiled and run, but not with a refusal.

## The dashboard

The same test found two further mistakes. The dashboard drew its old states after `ConnectionLost`, and stayed empty after `other_generation`, because a connection can replay from the oldest message only in its first call.
It now stops drawing at the loss, and opens a new connection after a gap. Each has a test, which fails with the earlier page.
