# 923: a Rust `flush` completed the frame of a failed send

**Found by** an independent test of the client libraries (a model), on 246f59e, with the script `flush_completes_failed_send`.

**Symptom.** A socket send failed with `DaemonSilent` while at most 13 of its bytes were unwritten. The daemon resumed, and the application called `flush`. Other members received the message, with the FLUSH frame as its last bytes.

**Cause.** The failed write only recorded the end of the connection, and `flush` writes its frame without that check.

**Fix.** The failed write shuts the socket down, as in Python, so no call can write to it. It has no cost.

**Test.** `no_frame_follows_an_incomplete_one` fails without the fix.
