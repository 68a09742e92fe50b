# The outcome of an ended connection's requests

## Problem

After a crash of its daemon, a client cannot know which of its unconfirmed requests were ordered. Sending all again gave 725 duplicates in 3,000.
The daemon's memory is gone, so the answer must come from the sequencer, with bounded state and at a low cost for each message.

## Design

A connection with the capability `resending` registers by a record. The sequencer counts each of its requests when that gets its position, and so not while it waits behind a safe message, which a removal discards.
The count is final at the connection's disconnect, at its daemon's stop barrier, or at that daemon's removal. A query is a record too, and is answered at the later of the two.

## Options

| Question | Chosen | Rejected, all on paper |
| --- | --- | --- |
| Where is the count? | In the sequencer, by connection id | A request number in each descriptor: more bytes for every replica, and the same table. Reading the history: a safe message or a join is not in every part of it, and it can be lost |
| A crash before the registration is ordered | WELCOME waits for the registration, so a client that knows its id is known. That adds one ordering delay to `connect` | Answering 0 for an unknown id of a removed daemon: wrong for a connection without the capability, which would then send duplicates. Answering "unknown": not exact |
| Requests that the daemon refuses | Each becomes an empty record, and is confirmed like any other | Confirming them at once, as without the capability: a CREDIT could then cover more requests than the OUTCOME |
| How long is an outcome kept? | The last 131,072, which is twice Torvane's clients and about 7 MB on each replica | As long as the history: the sequencer has no clock, and a duration bounds no memory. Until it is answered: the successor can crash before it has the answer |
| An open predecessor | Ended only on the same daemon and with the same uid. Elsewhere the query waits | Ending it on any daemon: every message shows its sender's id, and one uid can be two users on two hosts |
| A predecessor whose daemon has crashed and not returned | The query waits for the removal, up to `removal_timeout` | Fencing the connection in the sequencer. A paused origin would get confirmations of requests that had no effect, and a safe payload that is already distributed could still appear in a tail. The libraries reconnect to the same host, whose restart causes the removal at once |
| When is the OUTCOME delivered? | Like the confirmation of a safe message: after a confirmation round, and once every active daemon has acknowledged its position | At once: a `flush` that ends with an OUTCOME would promise less than one that ends with a CREDIT |

## Cost

Without a registered connection, a message costs one comparison. Otherwise it costs one lookup in a table of 16 bytes per connection. [prefix-subscriptions.md](prefix-subscriptions.md#cost) has the measurement.
With 60,000 open connections and a full table of ended ones, a snapshot grows by about 3.6 MB, by calculation.
Clients that connect 1,000 times per second with this capability shorten every outcome's lifetime to two minutes. The result is then "unknown", never a wrong count.
