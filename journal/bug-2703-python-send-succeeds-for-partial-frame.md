# 2703: a resuming Python `send` succeeded for a partly written message

**Found by** the independent test of the libraries (a model).

**Symptom.** The daemon stopped within a large frame. `send` returned an id, and the program's exit lost the message.

**Cause.** The send entered the log at its first byte, and a send in the log counts as accepted.

**Fix.** It enters the log at its last byte, whichever call writes that. Until then its call stays the oldest, so that it starts again on the next connection ahead of later requests.
Later requests are still refused after 0.2 s without progress. The ids of failed sends are no longer skipped, also without `resume`.

**Tests.** `test_partly_written_send_succeeds_only_on_the_next_connection` runs in every library with a socket, and failed in Python without the fix. `test_partly_written_send_keeps_its_order_through_a_crash` guards the order.
