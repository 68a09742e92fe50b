# 1632: a slow ring member delayed a send for over 8 s (open)

**Found by** the simulator's seed 99301462, one of 20,000 new seeds on 59143d1. It also fails on eb12b56, and was not tried with real daemons.

**Symptom.** One of three members had a link of 19 MB/s, and its tokens and streams a further delay of 60 ms. It was replaced only after 10.5 s. A send of another daemon's client still had no position after 8.8 s, when that daemon crashed.
The client had closed its connection without a `flush`, so the send was lost. The checker allows such a loss only if the crash follows sooner.

**Cause.** Not traced. Every daemon reported delayed sends, so the slow ring probably ordered less than the load. The late replacement resembles [419](bug-419-healthy-daemons-suspended.md).

**Why it stays.** No fix was tried.

**Test.** `seeds::seed_with_a_slow_member_orders_the_last_send_of_a_closed_connection` is an expected failure.
