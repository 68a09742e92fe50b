# Bug 2360: a new replica diverged after a prefix had lost its ninth daemon

## Symptom

With prefix subscribers on 20 daemons, restarted replicas were removed as `diverged` right after their promotion, with their clients.

## Cause

A set of daemons is a list of up to 8 slots or a bitmap, and stays a bitmap until it has shrunk to 4. The digest hashes the representation of each item's destinations.
A snapshot keeps the representation of a group's set, but a learner rebuilds the sets of the prefixes. So it had a list where the others had a bitmap, and the same destinations gave another digest.
The simulator's runs had at most 10 subscribers with random prefixes, so no prefix reached 9 daemons.

## Fix

A prefix's set is built again from its slots whenever it loses one, so its representation depends on nothing else. Adding its slots to a message's destinations gives the same representation in any order.
Serializing the sets would work too, but the order of a text's shardings would then have to be in the snapshot as well.
A third of the campaign's runs with subscribers now has over 10 of them, with one common prefix.

## Wrong positions

Those replicas also delivered events at wrong positions, although only their digests differed. Several had diverged alike, so each took the others' reports for matches. The majority removed the first, which takes positions, and the second did not.
It already knew that no majority had its digest, but kept delivering until the log had its own report. A replica now delivers nothing from the moment at which it knows.
