# The image and the Helm chart

## Problem

There was no way to deploy to Kubernetes, and CI has neither a container engine nor a kubelet.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The image's base | A static musl build, which needs a second release build; a published base image, which needs a registry; the build machine's own libraries | The last: `ldd` lists four. `umoci` writes the archive, and the `Dockerfile` runs the same script |
| Where voters run | On chosen nodes, which the DaemonSet avoids; anywhere, beside a non-voter | The last. A voter that moves would otherwise leave a node without a socket. It costs one further daemon for each voter |
| A voter's directory | A `hostPath`, which lets a new pod restore a quorum; an `emptyDir` | The last. A pod that returns to an earlier node would find a stale generation file there, which is unsafe |
| The owner of the `hostPath` | Run as root; a subcommand; `chown` in an init container | The last, for 70 KB |
| Zones | A StatefulSet for each zone, whose updates would run at once and stop a majority; a request to the API server, which needs a client and a role; the pod's label | The last. Version 1.34 sets it only with a feature gate: without that, the check found an empty failure domain |
| The key | Generated by the chart; given | Given. A renderer without access to the cluster would generate another key each time |
| A change of `voters.count` | The procedure with `previous_hosts`; refusal | Refusal. `ring_size` follows from the count, and needs a stop of all daemons |
| The test | Parse the rendered files; real controllers, with a script as the kubelet | The last, so the order of the update and the DNS records come from Kubernetes itself. It takes about 40 s |

## Variations of the check

| Change | Result |
| --- | --- |
| `publishNotReadyAddresses: false` | No cluster within 60 s |
| `podManagementPolicy: OrderedReady` | No cluster within 60 s |
| 16 nodes with the default `replica_count`, and no clients | All 16 non-voters became followers, and the generation survived |
| Every DNS record 30 s late, with the default `minReadySeconds`, and no clients | The cold start took 36 s. Each replaced pod was ready within about 1 s, and the generation survived |

Wrong guess: that an update always replaces one non-voter at a time. One that follows the installation within `minReadySeconds` replaced all three at once, because none counted as available.
