# What a batch and a byte cost on the test hosts

**Question.** The [host model](host-model.md) was fitted to whole runs, in which batches and bytes rise together. It cannot tell which of them fills a follower's network thread, and the two call for
opposite designs: longer intervals and fewer peers, or more followers and fewer copies. One machine has no such network, so this needs separate hosts. Ten suffice.

**Method.** Each of 10 virtual hosts of 2 cores sent batches to the others in turn, for 3.3 s, with segmentation offload and datagrams of 1,400 bytes. The table has the median host's busy cores, without steal time.

| Batches/s | Bytes in each | Datagrams received/s | Busy cores | Of those, in the sender's process |
| --- | --- | --- | --- | --- |
| 1,000 | 200 | 1,300 | 0.32 | 0.09 |
| 3,000 | 200 | 3,300 | 0.49 | 0.16 |
| 6,000 | 200 | 5,200 | 0.71 | 0.20 |
| 500 | 56,000 | 22,700 | 0.51 | 0.12 |
| 2,000 | 14,000 | 20,000 | 0.61 | 0.17 |
| 5,000 | 5,600 | 22,700 | 0.83 | 0.24 |
| The same, 10 at a time | 5,600 | 21,900 | 0.73 | 0.16 |
| 2,000, 5 at a time | 28,000 | 42,800 | 0.90 | 0.21 |

**Result.** A batch sent and one received cost about 70 µs, and a full datagram in each direction about 13 µs. So a follower's 6,000 batches and 22,000 datagrams cost about the same, and both are worth cutting.
Sending several batches together saves a third of their cost. The hosts' network device has no offload, so each datagram is received by itself.

**Mistake.** The hosts chose their start from their own clocks, and some ran one setting behind the others. The received rates therefore differ from the sent ones by up to 30%, and the measured round trips were useless.
