# Assumptions against their sources

The simulator replaces the kernel, so it cannot show that the code is wrong about Linux, systemd, Prometheus or the cipher.
Each assumption below was compared with its source: Debian 12's man pages (6.03), Linux 6.1's source, and systemd 252.

## Mismatches

| Assumption | What is true | Fix |
| --- | --- | --- |
| A full UDP send buffer is a short loss | A few dead neighbors hold it for 3 s at a time | [Replace the sending socket](#dead-neighbors-fill-the-send-buffer) |
| The programs run on Linux 5.1 | `bench` enabled rustix's `linux_5_11` feature. Cargo unifies features, so the client library in the same binary called `epoll_pwait2` unconditionally. Found in rustix's source; no older kernel was run | The generator calls `epoll_wait`, and `ppoll` only when that is empty |
| `socket_mode` controls access to the default daemon | Its datagrams had a public key. A second daemon that was configured as its guest received its clients' messages | A daemon without `hosts` draws a random key. Loopback `hosts` use [a private key file](datagram-encryption.md#the-key-without-key_file) |
| `CLOCK_MONOTONIC` counts every pause | It stops during a suspend (clock_gettime(2)) | `CLOCK_BOOTTIME`, with [a test](#clock-tests) |
| `LD_PRELOAD` steps the daemon's wall clock in a test | rustix calls the vDSO directly, so the test changed only the log's timestamps | The clocks are read through the C library |

### Dead neighbors fill the send buffer

A datagram for a neighbor whose address is unresolved waits in that neighbor's queue until resolution fails, after 3 s. It stays charged to its
socket. Each queue holds `unres_qlen_bytes`, 212,992 by default, and an unprivileged socket's buffer is twice that under the default `wmem_max`.
An upstream keeps sending heartbeats and retransmissions to a dead leaf until its removal, so two such leaves make every send fail with `EAGAIN`.
No earlier test could show it: a killed process leaves its host answering ARP, and root's buffer has 32 MiB.

Reproduction: 24 daemons in network namespaces on one bridge, a ring of 3, `socket_buffer_bytes = 212992`, and 500 safe sends/s. Nine leaves were
killed and detached from the bridge, and their neighbor entries were deleted. An entry is also absent when a dead leaf moves to a new upstream.

| Option | Result |
| --- | --- |
| Unchanged | Two of the three members' buffers were full. The longest delivery gap was 3.1 s, and healthy members were excluded in turn |
| Rely on the package's `wmem_max` of 16 MiB | Not enough: it does not apply in containers or without the package, and about 150 dead leaves per upstream fill it too |
| Send less to suspended leaves | Not built. A new stream's first window alone takes a quarter of the buffer, and discovery also sends to absent hosts |
| `MSG_CONFIRM` on every send | Not built. The kernel would no longer notice a changed link address |
| On `EAGAIN`, continue on a new socket with the same address | Chosen. The longest gap was 0.10 s, the time to suspend the leaves, with no reformation |

The new socket must have the same source address, from which the key is derived, and must receive nothing. It binds with `SO_REUSEPORT`, which only the
same user can share, and connects to an unused port. A datagram that arrives between those two calls can be lost, and is repaired.

The reproduction was repeated with `multicast_address`, once with IPv4 and once with IPv6: 16 daemons, 7 dead leaves and 4 KB payloads. Members replaced their sockets in both runs,
no send failed, and the longest gap was 0.13 s. The unit tests cover both versions. Without the multicast options on the new socket, they fail for IPv6 only, since IPv4 selects the interface by the source address.

The event loop and the fan-out thread share the first socket, so both find it full. One could clear `SO_REUSEPORT` during the other's `bind`, which then failed
with `EADDRINUSE` and lost a batch. A test with two threads showed it at once, and a lock now covers the replacement.

### Clock tests

A suspend is simulated by adding an hour to `CLOCK_BOOTTIME` and the wall clock while a ring of one has its leaves paused. The ring must then order nothing
until they answer. With `CLOCK_MONOTONIC` in the daemon, the test fails. A hypervisor's pause may advance neither clock; only the quorum lease depends on that.

## Assumptions that hold

| Assumption | Source | Note |
| --- | --- | --- |
| After a partial `sendmmsg`, a retry starts with the failed message | sendmmsg(2), BUGS; `__sys_sendmmsg` | The first error is lost. The retry sends the message or fails again |
| A full device queue is only a loss | send(2); `udp_send_skb` | Without `IP_RECVERR` the kernel reports success, so `send_failures_total` does not count it. An nftables drop gives `EPERM` |
| A GSO send has at most 64 segments and 65,507 bytes | `UDP_MAX_SEGMENTS` | Newer kernels allow 128 |
| A route without GSO fails with `EIO`, `EINVAL` or `EMSGSIZE` | `udp_send_skb` | The last also means that a segment exceeds the MTU, so GSO is disabled only if the segment passes alone |
| The GRO size is an `int`, and the GSO size a `u16` | `udp_cmsg_recv` | |
| An ICMP error never fails a later send or read | `__udp4_lib_err` | udp(7) says otherwise, but the source passes errors only to a socket that is connected to that peer or has `IP_RECVERR` |
| A step of the wall clock distorts only the receive timestamps | | The read delay that derives from them is capped at 5 ms |
| Half of a Unix socket's buffer leaves room for the notice | `unix_stream_sendmsg` | A send overshoots by one buffer of about 36 KiB, and a fragment has 32 KiB. The default reserve is 208 KiB |
| Passing descriptors can fail, or deliver too few | unix(7), `ETOOMANYREFS` | Both end in an error that names the cause |
| A write of 0 to an eventfd never blocks, and wakes epoll | `eventfd_write` | eventfd(2) does not promise the wake-up. The client tests depend on it |
| A sealed status page cannot be mapped writable, and `MADV_REMOVE` frees shared pages | fcntl(2), madvise(2) | `F_SEAL_FUTURE_WRITE` is what needs Linux 5.1 |
| Waits are retried after SIGSTOP and SIGCONT | signal(7) | |
| One key encrypts at most 2^34 blocks, with unique nonces | RFC 8446, section 5.5, as quoted in TLS libraries | The limit there is 2^34.5. Each process, thread and rollover derives a new key. A restored memory snapshot [repeats a nonce only for the same datagram](snapshot-restore.md#nonces) |
| `/metrics` is OpenMetrics | Prometheus 2.42, and the strict parser of Python's `prometheus_client` | Both read all 40 families, and the 13 alert rules evaluate. `promtool check metrics` assumes the older format, and misses the counters' descriptions |
| The notifications and the unit's restrictions suit systemd | sd_notify(3), and the package in a Debian 12 virtual machine | Run: start, reload, a refused reload, key rotation, adding and retiring a host, restart, SIGKILL, the watchdog, reinstallation and purge. All passed again at 4d19a43 |

## `unsafe` blocks

Every block was read against its stated reason, and none was found unsound on a 64-bit target.

| Module | Checked |
| --- | --- |
| `shm/src/mapping.rs` | Each access is bounds-checked against the mapped size, and seals prevent truncation. The daemon creates no reference to a client's data |
| `daemon/src/network/syscalls.rs` | The control buffer holds both enabled messages (56 of 64 bytes). Headers are linked again after the kernel overwrites their lengths |
| `client/src/asynchronous.rs` | The registration is dropped before its descriptor |
| `bench/src/process.rs` | The code between `fork` and `exec` neither allocates nor locks |
| `bench/src/peer/corosync/cpg.rs` | Types, layouts and constants equal those of `cpg.h` and `corotypes.h` in Corosync 3.1.7 |
| `shm/src/prefetch.rs` | A prefetch accepts any address |
