# Datagram encryption

## Problem

Every datagram is encrypted. A ring member seals about 200,000 full-size datagrams per second (computed from the main job), with warm caches.
A leaf opens a few per wake-up, with cold caches, and has about 50 us for the whole wake-up. The envelope must be cheap in both cases, never
repeat a nonce across restarts without a disk, and let one sealed batch go to many destinations.

## Library and cipher

One thread on an AMD EPYC with VAES and AVX-512, while other builds were running. Warm: the best of 3 runs of 100,000 operations.
Cold: the median of 41 single operations, each after writing 64 MiB to evict the caches.

| Library | Cipher | Seal 64 B | Seal 400 B | Seal 1,443 B | Open 1,443 B | Seal 8,943 B | Cold seal and open, 1,443 B | New session key |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ring 0.17 | AES-128-GCM | 99 ns | 171 ns | 367 ns | 367 ns | 1,572 ns | 4.6 us | 0.5 us |
| ring 0.17 | AES-256-GCM | 108 ns | 184 ns | 380 ns | 413 ns | 1,726 ns | 5.0 us | 0.5 us |
| aws-lc-rs 1 | AES-128-GCM | 147 ns | 196 ns | 326 ns | 305 ns | 931 ns | 9.5 us | 1.1 us |
| aws-lc-rs 1 | AES-256-GCM | 164 ns | 218 ns | 355 ns | 336 ns | 1,032 ns | 10.4 us | 1.2 us |

The guess was that aws-lc's AVX-512 code would win clearly. It does with jumbo frames (1.7 times), but at MTU 1,500 it gains only 25 to 77 ns per
datagram, it loses on small ones, and with cold caches it takes twice as long. The main job has 391 cold leaves and 9 warm ring members.
**Chosen: ring, AES-256-GCM.** AES-128 would save 13 to 46 ns per full datagram. The two libraries have the same API, so the choice is easy to revisit.

## The key without `key_file`

Loopback daemons first shared a key of zeros, with a warning. Any local user could then attach a guest daemon, whatever `socket_mode` was.
A daemon without `hosts` can draw a random key. Several daemons need a common one.

| Option | Cost |
| --- | --- |
| Refuse `hosts` without `key_file` | The least code, but every such configuration stops loading |
| A key file beside the configuration | Daemons with files in different directories get different keys, and `/etc` is not writable |
| A key file in `$XDG_RUNTIME_DIR` | The variable differs between a login shell and cron, and the directory is removed at logout |
| A key file in the home directory | Chosen. Only daemons of several users, or without a home directory, need a change |

The file is written under a temporary name and renamed without replacement, because the daemons of a test cluster start together.
It must belong to the daemon's user: root can read a file that another user prepared in a shared `$HOME`.

## Format

The overhead was 29 bytes: a version, a 64-bit session id, a 32-bit nonce and the tag. [A digest in the nonce](snapshot-restore.md#nonces) later added 8.

- **A key per session, not random nonces.** Random 96-bit nonces under one cluster key allow 2^32 datagrams in all, which 9 ring members would send in
  under an hour. A session ends after 2^31 datagrams or 2^38 bytes.
- **The sender's address is part of the key derivation.** Two sessions share a key only if one sender draws the same 64-bit id twice, and a datagram
  that is replayed from another address fails. The cost is that NAT between daemons cannot work, which the protocol's addressing excludes anyway.
- **The recipient is authenticated when there is only one.** Binding every datagram to its recipient would mean sealing an entry 8 times. Binding none would
  let a recorded token or stream datagram be replayed to another daemon. One nonce bit selects between the two.
- **The replay window has 16,384 bits.** One counter serves all destinations, so each receiver sees it advance at the sender's whole rate. The customary
  64 or 1,024 bits would turn 0.3 or 5 ms of reordering into loss.
- **Only an authentic datagram adds a session to the cache.** Garbage costs one key derivation and one failed open per cluster key, and no memory.

A receiver that has restarted, or has evicted a session, accepts a recorded datagram once more. A handshake would prevent that, but needs state for each
pair of daemons and a round trip before the first datagram. The protocol must tolerate duplicates and datagrams of earlier incarnations anyway.

## Idle sessions

Searching and suspended daemons send to random hosts, so a leaf gradually cached up to 4 sessions for every host, each in 3 KiB of heap. The replay window is 2 KiB of that, so freeing only the key schedule would gain little.
[The journal on memory](memory-retention.md#idle-sessions-and-free-blocks) has the measurements.

| Option | Result |
| --- | --- |
| Evict idle sessions, or those of earlier incarnations | Not built: a recorded datagram would be accepted again after each eviction |
| Keep the window's non-zero words | Not built: it changes no result, but a former upstream's window has few zero words |
| Keep the id, the cluster key and the highest accepted counter | Chosen: 44 bytes |

Every 5 s, a daemon outside the ring compacts the sessions of each peer from which it has accepted nothing since the previous compaction.
A datagram of such a session takes the path of a new session, which derives the key. Its window starts with every counter up to the highest one marked as accepted.

- **Every replay that was rejected still is.** No accepted counter exceeds the highest one. Idle sessions keep their order of use and count towards the same limits of sessions and peers, so compaction evicts none.
- **Only an accepted datagram restores a session.** A replay costs key derivations, as garbage does, and changes no state.
- **Nonces are unaffected.** Only the sender chooses them, and neither it nor the format has changed.
- **One more kind of datagram is rejected:** one that is read more than 5 s after a later one of its session. It counts as a replay, and the protocol repairs it like any loss. At a ring member's full rate, the window spans only 80 ms anyway.
- **A datagram of a cached session takes the same path as before.** The compaction uses the existing `last_use`, and idle sessions have their own table.

The earlier sessions of a peer that is still active keep their full size. A leaf has one such peer, its upstream.

A property test gives the same datagrams to an opener with compaction and to one without. It found a bug in the first version: a replay in an idle session was rejected as unauthentic, which would have logged a wrong warning about `key_file`.
