# 3001: concurrent replays exhaust the receive budget

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 400 clients of one daemon resumed a group of 200 kB/s after 16 s, and each read 1.4 times as fast. 142 to 190 got `slow_reader`, and the daemon had up to 713 MiB. The same backlog without a replay took 53 MiB.

**Cause.** Each replay keeps a private copy of the live events that wait behind it. Its join is ordered once the rest fits half of that client's limit, regardless of the other replays. `ordercast clients` and the log omit those bytes.

A second cause showed only after the first fix, which still lost 180 readers: each replay had been granted a page of 2 MiB before any of them saw that memory was short.

**Fix.** The held events share a [pool](replay-handover.md), beyond which only their positions are kept. The unread bytes of all replays are divided too, and a page's limit is checked again just before it is taken. The same run now loses no reader, and the daemon has up to 253 MiB.

**Tests.** `refills::readers_that_share_a_full_pool_get_every_message_and_become_current`, `refills::first_pages_of_many_replays_fit_the_budget` and `seeds::replay_disconnects_no_fast_reader`.
