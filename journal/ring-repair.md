# Entries and their repair

## Problem

The starting design made each datagram an entry, and repaired losses through the token's `rtr` list. At the main job's load a ring member receives
about 100,000 datagrams/s. With 0.1% loss, the 9 members lose about 900 per second, which is about two in each rotation of 2.3 ms.
A member that lacks an entry delivers nothing after it, to any of its 43 leaves.

## Options

| Option | Time to repair, computed | Notes |
| --- | --- | --- |
| `rtr` on the token | 1 to 2 rotations: 2.3 to 4.6 ms, and 0.2 to 0.4 s on the flat ring | With accelerated passing, a request must wait one rotation. Each member would be stalled a quarter to a half of the time |
| A direct request to a holder | 150 us for reordering, plus one round trip | Needs its own timers |

`rtr` was not built, so its figures are arithmetic and not measurements. Reformation and the promotion of a learner need direct requests anyway, because no token
circulates then. One mechanism now serves all three.

## Decisions

- **An entry is one visit's batch, up to 60 KB, in up to 64 datagrams.** The log, the commit rule and the sequencer then work once per 40 datagrams, an entry is one GSO send, and
  records are slices of it. Repair still names single datagrams, in a bitmap.
- **The origin splits records above 16 KB.** Every record then fits one entry, a 1 MiB message cannot hold up a control record, and the cut of a reformation never splits a record.
- **A missing datagram of a known entry is requested after the reordering delay.** A wholly missing entry may still be unsent, so it waits for the measured arrival delay of earlier entries.
- **Attempts alternate between the likeliest holder and a random member,** so that one broken link cannot block repair.
- **Control records have no sequence numbers.** Each is idempotent and names the attachment that it concerns, and a member produces it again while the cause lasts. The second counter of the starting design was not needed.
- **Repeated requests share one datagram, and are spaced by 20 us times the ring's size.** Each entry first had its own random holder. A simulated ring of 330 then sent 900,000 requests per second,
  which sustained the loss. In a ring of 100, the change took 215,387 requests to 79,960.

## Measured

In `torvane.toml` at 75,000 sends/s, the members retransmitted 4,122 datagrams for 2,452 that the shaper had dropped at members.
On a saturated machine the ratio rose to 14 (52,915 for 3,657), because a sender that loses its CPU after passing the token looks like a loss.
Real links showed the same effect, and `several-hosts.md` has the fix.
