# Pages of the group report

## Problem

Each daemon answered `groups --cluster` with 48 KiB of its busiest groups, about 1,300, and counted at most 16,384. Neither limit was reported. The command exists to find a group with senders and no member, and such a group is usually quiet. A group that its members' daemons had omitted also displaced real ones from that list.

## Options

| Option | Result |
| --- | --- |
| One larger answer | One lost datagram repeats it all, and 400 answers of 1 MB exceed the assembler's limit |
| Only mark the report as incomplete | With 20,000 groups it would nearly always be |
| Pages by name | One topic goes to all daemons, whose cursors differ. The command of 0.2.0 also needs the busiest groups on the first page |
| Pages by rank | Chosen. Deliveries are still counted after the sends, which would reorder the ranks, so the first report ends the counting |

The counts are now limited by their bytes, to 4 MiB. That is the former worst case, and has room for about 100,000 short names. The command names a daemon that exceeds it.

## Cost

One more survey for each 48 KiB on the daemon with the most groups.
