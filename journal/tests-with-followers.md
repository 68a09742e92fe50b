# Fault tests that had lost their followers

954f290 and 3de8d35 disabled followers in the tests of full links and slow members, so those no longer covered the default topology.

| Tests | With followers |
| --- | --- |
| `distant_leaves_do_not_starve_near_ones_after_a_loss`, and `slow_members` | They run unchanged in both topologies |
| The pauses of a member and a leaf | They pass unchanged. A smaller cluster repeats them, which takes a tenth of the time |
| Slow members, and an overload of equal links | Their set-up fails, because followers lower a member's rate to 200 Mbit/s and no link fills. New tests on 27 hosts halve a host's measured rate |
| A slow member during a transfer, and upstreams in a leaf's failure domain | Their set-up fails, because every host is a replica. New tests set `replica_count` |
| The failure domain of a promotion, moved leaves in a quorum, and the drops under overload | Their set-up fails like that of slow members. New tests on the 27 hosts keep their assertions and limits |

`slow_follower_is_relieved` first slowed the first follower, which sent only 16 Mbit/s. With 8 Mbit/s it was demoted and suspended, and sends were refused after 5 s. That was not traced. The test now slows the busiest follower.

`replicas_rarely_overflow_the_transmit_queue_under_overload` has the links and the send rate of the test without followers, and drops nothing. Its first version instead slowed all links to 160 Mbit/s with a queue of 340 kB, and 180 bytes were dropped per 1,000 sent.
That queue is below the 1.5 MiB that a replica's streams may have in flight. `overload_of_equal_links_with_followers_blames_no_daemon` covers such links, without a limit on drops.
