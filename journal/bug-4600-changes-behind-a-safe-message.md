# 4600: changes behind a safe message fill the groups' windows

**Found by** an independent test of the fix of [4521](bug-4521-joins-behind-a-safe-message.md) (a model), with real daemons. 0.3.0 has it too.

**Symptom.** A leaf was paused. One client sent a safe message, and then made 32 changes of one group, or joined 1,100 groups. Another client's join of that group, or its subscription, and its agreed message then waited 105 to 126 ms instead of 2.

**Cause.** The sequencer holds those changes until the release, and they stay charged to the windows for agreed requests.

**Fix.** Every request behind an unordered safe message of its connection is charged to the windows for safe messages. That includes agreed messages to dense groups, which had the same mistake.

**Test.** `changes_behind_a_safe_message_delay_no_other_member_of_their_group` fails without the fix.
