# The hypervisor's generation counter

## Problem

The proofs of bugs [111](bug-111-restored-member-gap.md), [112](bug-112-restored-daemon-repeats-send.md), 861, 862 and 863 compare a restore with a pause. They hold for the inputs that they name: memory, clocks and datagrams.
Each leaves one way out, a value that the hypervisor changes at a restore.

## What Linux exposes

These facts are from the kernel's sources and patches. No real device or hypervisor was used.

| Interface | Result |
| --- | --- |
| The VM generation id, driver `vmgenid` | The kernel only reseeds its random generator. No file has the value |
| Its uevent `NEW_VMGENID=1` | Added in Linux 6.8, and reverted in 6.9. It would also arrive after the daemon has run again |
| The boot id | It is in the restored memory |
| **`vm_generation_counter` in `/dev/vmclock0`** | From Linux 7.0, if the hypervisor provides it. It changes before a CPU runs again, and not at a live migration. A process can map it |

## Design

The daemon maps the device that `ORDERCAST_VMCLOCK_PATH` names, and reads the counter before each datagram and before each pass over its clients. After a change it exits, and its supervisor starts it again.
Whatever it still sends derives from input that preceded the snapshot. The counter is also part of the boot id in the generation file and the process file, because a snapshot can be taken between two processes.
A restore is then a reboot, for which the guarantees hold.

An exit was chosen over the notices of a detected rollback, because that path keeps the process's state, such as its record and its connection ids.

**Why it is no default.** An unprivileged daemon needs the operator to grant the device, and the unit has `PrivateDevices`. That grant could not be tested without the device, so the package does not make it. A device that is named but unusable fails the start.

## Result

| Bug | With the device |
| --- | --- |
| 111, 861, 862, 863 | The restored process neither votes nor counts for a quorum. This follows from the exit: their schedules were not run with the mock |
| 112 | It admits no client, unless the snapshot was taken within one pass over the clients, and a client connects during the rest of that pass |
| 117, the clone | Unchanged. The clone starts again, and is then a replacement machine, as its proof says. It no longer proves the original's end |
| 113, 308 | Unchanged. A pause without a snapshot does not change the counter |

Without the device nothing changes, so the expected failures remain.

**Cost.** One load for each datagram. A host that is only suspended to a snapshot and resumed disconnects its clients, as a reboot does.

**Tests.** The process tests in `vm_clock.rs`, in which a regular file is the mock of the device.

## The other proofs

| Bug | Verdict |
| --- | --- |
| 117, two lists | It holds. Each side has the inputs of a cold start with a minority down, and no state exists before a first start |
| 113 | It holds. Its second part shows that even a round before each delivery leaves a pause after the last datagram |
| 308 | It holds for a pause that every clock omits. VMClock's `disruption_marker` reports migrations and restores, but no plain pause |
| 306, 823 | It holds only without a disk. A bound on the tokens in the state directory would outlast a reboot, at one `fsync` for each range of tokens. That was not built |
| 2902 | It holds. The survivor lacks the payload, and every daemon that has it has crashed |
| 110 | It did not hold: see [its entry](bug-110-restart-with-lower-timeout.md) |
