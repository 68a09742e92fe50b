# 311: a connection with many groups never finished its rejoin

**Found by** an independent test of reconnection and elections (a model), on 1f108d6, with the script `rejoin_livelock`.

**Symptom.** 20,000 groups of 25 members gave about 80 evictions in 40 s.

**Cause.** All joins were submitted at once, and their views exceeded the receive limit.

**Fix** (e5aaabc). At most 256 joins have a view that the application has not received. Each eviction during a rejoin divides that by 4. A request still submits all pending joins first, unless rejoins keep overflowing (bug 717).

**Cost.** A rejoin takes one round trip for every 256 groups: 1.9 s for those 20,000.

**Test.** `test_rejoin_completes_although_its_views_exceed_the_receive_limit` fails in all six library variants without the fix. The script holds in 3 of 3 runs.
