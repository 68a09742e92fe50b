# Access rules

## Problem

Any process that could open the socket could join and send to any group.

## Telling the client

A send is accepted before the daemon sees it, and version 1 had no frame with which to refuse one.

| Option | Result |
| --- | --- |
| Give the library the rules, so that `send` itself fails | Not built. A reload still races with accepted sends, so a later report is needed anyway, and the daemon could not count |
| Report a denied send as JOIN_REFUSED | Not built. `flush` would succeed, and programs would take it for the loss of a membership |
| A new frame only | Not built. A CREDIT overtakes the events that wait in the daemon, and a shared-memory `flush` reads no frames |
| A new frame, and a count next to `confirmed_bytes` | Chosen |
| Protocol version 2 | Not built. A new library would need a second attempt with each old daemon. Old daemons ignore bytes after HELLO's name, so capability bits go there |

A client without the capability cannot be told. Dropping its send would be a silent loss behind a successful `flush`, so it is disconnected.

## Evaluation

A connection's first request under a set of rules reads its credentials and merges the prefixes that apply. A reload therefore does no work per connection.
Each destination then costs one binary search. Without rules the cost is one branch.

One daemon took 2 million sends of 100 bytes to a group without members, the cheapest request. These are medians of 7 runs on a busy machine.

| Prefixes | Daemon's CPU time per send | Range | Added at 150,000 sends/s |
| --- | --- | --- | --- |
| No rules | 424 ns | 338 to 529 | |
| 3 | 476 ns | 387 to 515 | Under 1% of a core. A profile gave about 35 ns per send |
| 10,000 | 690 ns | 481 to 711 | 4% of a core |

A reload does not end memberships, as a change of a file's mode does not close it. That would need leaves that the client has not requested, outside its send window.

## Left as it is

A NUL in a group name and a send to `$daemons` stay valid. Version 1 allowed both, so refusing them would break conforming programs. Rules can deny the second.
