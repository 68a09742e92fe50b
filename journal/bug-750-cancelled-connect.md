# 750: a cancelled tokio `connect` continued its handshake

**Found by** an independent test of the clients (a model) or a reading of the code. It may be one of 611 and 613 to 618, whose reports were lost. This entry is based on the change and its test.

**Symptom.** The abandoned handshake kept its socket open, and could take the client's name.

**Cause.** A blocking task cannot be cancelled.

**Fix** (e5aaabc). The future holds a copy of the socket, whose drop shuts it down.

**Test.** `cancelled_connect_ends_its_handshake` fails without the fix.
