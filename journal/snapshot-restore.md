# A daemon that is restored from a memory snapshot

## Problem

A restored process has its incarnation, but lacks what it did after the snapshot: its *lost past*. A test forked the daemon, let the original run, killed it, and continued the copy.

| Repeated state | Effect |
| --- | --- |
| `origin_seq` | The sequencer dropped 21 records as duplicates, and accepted the next 19 |
| The delivered position | A new stream starts at the lost past's acknowledgement, so clients skipped events |
| The session and its counter | Repeated AES-GCM nonces, which reveal the authentication key. Peers rejected the datagrams as replays, for up to an hour |
| The random number generator | Repeated incarnations and connection ids |

The guest's clocks and its kernel's generator can be restored too, so nothing local shows a restore.

## Detection

| Option | Result |
| --- | --- |
| A VM generation id, or `MADV_WIPEONFORK` | Not built. The first needs the hypervisor's support, and the second detects only the test's `fork` |
| Peers report the highest counter of the session | Not built. The restored counter catches up, and each peer sees only a part of the counters |
| Compare `origin_seq` alone | Not enough. A restored daemon that submits 40 records before it hears anything is ahead of the 20 lost ones |
| An item with a checksum before each confirmation | Not built. It doubles the items of a daemon that sends single messages |
| The sequencer computes the checksum | Not built. Every ring member would read every payload |
| A running checksum in each record, and a *watermark* in each stream datagram | Chosen |

- Each record has the CRC-32 of its incarnation's bodies before and after it. The sequencer accepts it only if the first continues the accepted records.
- The watermark has the sequencer's `next_origin_seq` and checksum for that daemon, and the position of the last item that the daemon has consumed. The daemon checks it before it takes the datagram's items,
  so the confirmation of a lost request never confirms another. The acknowledged position cannot serve: an upstream advances it without the daemon.
- An upstream verifies each body. The lost past can have sent the first datagram of a record, and the restored daemon the rest. The first version only dropped such a record, and the origin would have waited for it forever.
- An acknowledgement of unsent bytes, and a token that has passed a ring member without it, are proof too.

The daemon then gives `daemon_removed`, and joins as a new incarnation. If the lost past did nothing that these checks see, nothing is lost, and the restore is a pause.
Each rule has a patch in `crates/sim/mutations`, which a test in `snapshots.rs` detects.

A record grows by 8 bytes, and a stream datagram's header by 20. The CRC of 400 bytes takes 21 ns, at the origin and at its upstream.

## Nonces

Nanoseconds to seal one datagram, on one thread of an AMD EPYC with VAES and a load average of 20 on 32 cores. Each is the best of 100 runs of 1,000. Rows vary by about 15% between runs.

| Option | 64 B | 400 B | 1,424 B | 8,928 B | Result |
| --- | --- | --- | --- | --- | --- |
| A counter | 90 | 171 | 277 | 1,295 | Repeats |
| `getrandom` for each nonce | 465 | 524 | 656 | 1,526 | A restored kernel repeats its bytes unless the hypervisor notifies it |
| `RDRAND` for each nonce | 121 | 166 | 288 | 1,203 | The fastest, but only on x86, and a hypervisor can hide it |
| AES-256-GCM-SIV (`aes-gcm-siv` 0.11) | 405 | 721 | 1,687 | 8,582 | Standard, but 28% of a core more at 200,000 datagrams/s, and it slows the receiver too |
| A digest of the plaintext in the nonce: GMAC (`ring`) | 182 | 488 | 1,307 | 7,410 | The guess was that this reuses the fast GHASH code. Associated data is far slower than ciphertext |
| The same with POLYVAL (`polyval` 0.6) | 116 | 422 | 1,360 | 8,001 | |
| The same with SipHash-1-3 | 112 | 207 | 538 | 2,885 | |
| The same with PolymurHash, then SipHash-2-4 | 110 | 179 | 418 | 1,776 | Chosen |
| `Sealer` before | 101 | 157 | 322 | 1,280 | Includes the copy |
| `Sealer` after | 132 | 211 | 405 | 1,875 | |

A full datagram costs 83 ns more, or 1.7% of a core at 200,000 datagrams/s. Opening is unchanged, because only the sender computes the digest.
The envelope grows from 29 to 37 bytes, so at MTU 1,500 a datagram carries 1,424 bytes instead of 1,440. With the watermark, a stream datagram carries 2.6% less.

The nonce is the counter and a 64-bit keyed digest of the counter, the recipient and the plaintext. One process never repeats it. Two processes with one session repeat it for equal datagrams, which is a replay,
or if their digests collide at one counter. PolymurHash's stated bound for that is about 2^-50 at 1,424 bytes. It needs no entropy after the restore.

In a profile of a busy ring member, the digest took [5%](one-machine.md#recovering-the-regression). A batch whose first datagram has 1 KiB or more therefore uses one `RDRAND` value instead, if the processor has the instruction.
A process that is restored within a batch repeats that value, but also the batch's remaining plaintexts.

## Sessions and random numbers

A daemon starts a new session when it enters a state other than `active`, and every second while it stays there. While it searches, the event loop replaces the core's seed after each poll, which gives
new incarnations and connection ids. Session ids and seeds combine the kernel's random bytes with both clocks.

The first version renewed the session only after 1 s without being active. The restored daemon rejoined sooner, and kept its session: each peer accepted the counters that had gone to the other one, and rejected the rest.
That looked like packet loss, and took the daemon off the ring. The second version also renewed it on leaving a generation, and failed alike when the daemon had lost nothing and was only suspended.

## What remains

- A ring member that is restored before the ring has excluded it can use the token, or vote, until it sees a later token. Exclusion takes about 130 ms if the ring can reform.
- A restored ring of one can order its own clients' requests until a leaf answers, unless its wall clock shows the gap. This is [the omitted pause](quorum-lease.md#a-pause-that-the-clock-omits).
- A snapshot of a daemon that has no generation holds no incarnation to compare. Its open connections keep their ids, and their queued requests are submitted again.
- A client that connects before the daemon has noticed can get an id of the lost past. It gets the notice.
