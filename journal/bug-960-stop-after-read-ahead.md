# 960: a stop discarded the backlog of a socket client that had called `flush`

**Found by** an independent test of client connections (a model), from reading the code. A script with a real daemon then showed it, and a later independent test reported it as bug 925.

**Symptom.** A Python client called `flush` once during a burst, and then received 20 KB/s. It got 104 of 500 flushed messages, and then `daemon_stopped`. Without the `flush` it got all.

**Cause.** A `flush` or a send reads the socket up to its CREDIT frame, and keeps the events before it. Both libraries read again only once the application had taken all of those. So the daemon saw no read for over 10 s.

**Fix.** While events are buffered, a receive reads as much as the application has taken, at most once a second. The first version caused [bug 971](bug-971-read-ahead-accumulates.md), and left [bug 973](bug-973-stop-with-large-messages.md).

**Wrong guess.** The first script received 200 KB/s, and held: one `flush` reads only about the 0.5 MB that the socket holds.

**Cost.** Up to one clock read for each event.

**Test.** `test_stop_waits_for_a_client_that_receives_what_its_flush_has_read` fails without the fix in the four socket variants.
