# How a stop reports an abandoned replay

**Problem.** The history ends with its generation. A stop of the cluster during a replay therefore loses messages, and both the client's notice and the command's exit status claimed success ([2801](bug-2801-cluster-stop-ends-replay.md)).

**The notice** is `slow_reader`, which already replaced any notice that follows discarded events. A new reason would be an invalid frame for every released library. Those libraries resume after `slow_reader` as after any other end.
The rule is the same for the stop of one daemon, because a daemon cannot know whether its generation outlasts it.

**The exit status** needs a report from any daemon to the command, before the command's own notice.

| Option, each on paper unless chosen | Result |
| --- | --- |
| A survey before the request | It misses a replay that starts afterwards, and counts one that still ends in time |
| A survey during the stop | The daemons exit within 0.4 s, so a missing answer means nothing |
| A new record and item | It does not work at protocol version 8, and the item would still need a way into the command's connection |
| A message to `$daemons` | Every program that follows that group would get a payload that it does not expect |
| **Chosen:** the daemon makes one abandoned connection join `$daemons`, and disconnects it with the cause `slow_reader` | It uses only records of version 8, precedes the barrier in the order, and names the client. Clients could always appear in that group |

The daemon is drained only after that disconnect has a position. The join ignores the limits on memberships, because a refusal would hide the report. One connection for each daemon keeps the views few.

**The wait.** A report must be final, so the daemon has to end that replay itself. It does that only once its [drain](replay-drain.md) has timed out.

**Evictions.** At protocol version 8, a connection without a client [reports them](bug-4501-cluster-stop-ignores-evicted-drain.md) in the same way.

**Cost.** A resuming library counts the notice like an overflow, so it repeats its joins in a smaller window.

**Not covered.** A daemon that has abandoned a replay before the command reports that [with its last phase](bug-4044-cluster-stop-ignores-late-failure.md). A daemon of an earlier build reports nothing.
