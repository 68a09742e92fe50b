# When a client reports a silent daemon

## Problem

In [the check of 1c8776c](independent-check.md#the-check-of-1c8776c), a client got `DaemonSilent` 15.003 s after its daemon was paused. The timeout is 11 s, and the check's limit 15 s.

The Rust library sampled the heartbeat only at a call that came at least 1.375 s after the previous sample. With one call per second that is every 2 s, which delays both the last progress and the report.
A test in virtual time found a second cause: 1.375 s divides 11 s exactly, so timer jitter could delay a waiting client's report by a whole interval, beyond the documented 13 s.
The Python library dates every read and checks at every call, so it had neither.

## Options

| Option | Latest report for calls at intervals of p | Result |
| --- | --- | --- |
| Sample at every call that already reads the clock. Only system calls stay periodic, every 2/17 of the timeout | 11 s + 3p, or 11 s + 2p if the client reads each event as it arrives | Chosen. A receive that finds events is unchanged, and a send already loads the status page |
| Also sample at the call that ends a batch of events | 11 s + 2p | Not built. It adds a clock read and a load from another page to every wake-up |
| A timestamp in the status page | 11 s + p | Not built. The socket transport has no such page, and a time namespace can give the client another clock |
