# 1101: the views of a daemon's resumption evicted its clients

**Found by** an independent test of the core (a model), on 1d8108a, with the script `resumption_views_evict_reader`. It is a remainder of [203](bug-203-catch-up-evicts-readers.md).

**Symptom.** 20 clients of one daemon were in the same 20,000 groups, without any message. After a pause of that daemon for 2 s, all got `slow_reader`.

**Cause.** The catch-up ended at the resumption, and the `resumed` views follow it. They had over 8 MiB for each client.

**Fix.** A view is part of a catch-up if its cause is `suspended`, `resumed`, `daemon_stopped` or `daemon_failed`. That also covers the clients of other daemons, which had no exemption for any of these.

**Second fix.** The views of a client's joins, leaves and disconnect counted against its peers' limits. The largest burst of any views is now [excused](excused-bytes.md), so a reader that is slower than steady joins still goes.
`views_of_one_exit_do_not_overflow` fails without that. The messages that arrive while a reader works through such views count against its limit.

**Cost.** Each delivery checks the frame's type, and decodes a view's header. Such a view restarts the 5 s of a reader above its limit, within the bound of [1080](bug-1080-reported-delay-keeps-slow-reader.md).

**Test.** `views_are_a_catch_up_only_if_the_state_of_a_daemon_causes_them` fails without the fix. The script was broken on f24f503 and held with the fix, in one run each.
