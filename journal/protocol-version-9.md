# Which version a cluster starts with

## Problem

Several fixes of lost messages change what daemons send, and so belong to protocol version 9. Without `protocol_version`, a cold start used the build's lowest version. A new installation would thus have kept those bugs until its operator found the key.

## Options

| Option | Result |
| --- | --- |
| A daemon without the key proposes its highest version | Rejected. The version would rise when the last old daemon stops for its upgrade, so that host could not roll back. Founding votes also need equal settings, so mixed builds could not found together |
| Start at 8, and rise once every listed host has been admitted with the new build | Rejected. Among 400 hosts one is usually down, and a timeout for it leaves the first seconds unprotected |
| The founder selects the version, and the proposals stay at the lowest | Chosen. A daemon with a lower proposal could already join a raised generation, so the sequencer is unchanged |

Each `Probe` and `Searching` has a suffix with the highest version that its sender allows, which is absent in version 8. That is at most the version of the sender's last generation, which a state file keeps. The founder takes the lowest that it has heard, [unless a majority allows its last version](bug-4702-minority-lowers-version.md), so a failure in the middle of an upgrade keeps the version, since the fix of [4461](bug-4461-crash-during-upgrade-changes-version.md). The [first attempt](bug-4320-restart-raises-version.md) lacked that file.

## Cost

After a cold start without the key and without any state file, a host that starts later with an older build is refused as `unsupported_version`. Setting `protocol_version = 8` before the upgrade prevents that. An upgraded cluster has the fixes of version 9 only after the raise.
