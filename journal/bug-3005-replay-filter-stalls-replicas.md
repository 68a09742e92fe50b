# 3005: one replay with nested prefixes stalled every replica

**Found by** the independent test of overload (a model).

**Symptom.** A replay with 1,120 nested prefixes, of messages to 64 groups each, stalled each ring member for 1 s per request. Clients waited for up to 11 s, and one run lost its generation.

**Cause.** A page counted a fixed cost for each message, whose matching took up to 70,000 lookups. The reader's daemon did the same.

**Fix.** Both count the lookups. Counting alone would still let one client use up every source's rate, and hold the one round of its daemon for a minute. But a filter may select more than it must.
So a source stops matching at about the cost of sending the message, and sends it. Only the client's own daemon does the rest, in steps of about 1 ms, and that replay leaves a shared round after 2 million lookups.
A filter with more prefixes than a connection may have is not sent. All of this works at protocol version 8.

**Cost.** Such a replay can read messages that it does not need.

**Tests.** `server_selects_a_message_instead_of_spending_more_on_its_prefixes` and `lookups_of_prefixes_end_a_page_and_the_part_in_a_round`.
