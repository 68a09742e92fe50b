# 1431: a successor's stop during the handover delayed the other exits

**Found by** an independent test of the fixes of stops (a model), with the script `late_signal_delays_stop`. It was a regression of 053a3cb, the fix of [1205](bug-1205-pause-at-a-majoritys-departure.md).

**Symptom.** Four of five hosts got SIGTERM, and the fifth 2.2 s later. The four exited after 12.3 s instead of at most 4.3 s. Nothing was lost.

**Cause.** A former member waits until the next ring has answered its `RotationQuery`, and since 053a3cb for up to `removal_timeout`. A daemon without peers exited at once.
If its signal came in the 30 ms between the reformation and that answer, the former members took it for paused.

**Fix.** A member without peers keeps answering for 100 ms if its ring has replaced other members. Their wait is unchanged, so 1205 stays fixed.

**Cost.** Such a stop takes 100 ms longer.

**Test.** `graceful_stop::late_signal_to_the_successor_does_not_delay_the_exit_of_former_members` fails without the fix. The script no longer exists.
A sweep that was not kept had 470 schedules, with 3 to 12 hosts and 1 to 4 late signals. In none did an exit take over 1 s after the last signal.
With 5% loss of all datagrams, 3 of the 470 still had a daemon that exited after `removal_timeout`. They were not traced. A daemon that misses the last answers cannot tell the exits from a pause.
