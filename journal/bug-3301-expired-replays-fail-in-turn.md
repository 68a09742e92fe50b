# 3301: expired replays failed one after another

**Found by** the run of a zone's outage on 400 hosts.

**Symptom.** Each daemon reported about three failures per second, so its last client had its notice and its live events after 54 s.

**Cause.** The oldest replay chose each round, and an incomplete round counted only for the replays with that same cursor. Each needed two rounds and a survey of all daemons.

**Fix.** Once a replay has failed before the expired position, the *latest* replay before that position chooses the round, which ends there. Every earlier replay covers that span, so one failure counts for all.
If the round succeeds, it was useful, and the next latest follows. Every fourth round keeps the usual choice.

**Not built.** A bisection of the cursors with empty filters. It needs a second kind of search and a stored span, and saves rounds only for cursors within one segment of the expired position.

**Failed attempt.** That round first had the usual length. The sources kept discarding its start, and each refusal removed a source and made the round inconclusive, so the verdict took 1 s instead of 50 ms.
A refusal of what the source had announced as expiring now removes only those spans.

**Test.** `expired_replays_fail_together`. In the bug's script, 1,000 clients are live after 3.7 s instead of 57 to 62 s.
