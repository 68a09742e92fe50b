# 3208: every user could write the image's socket directory

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** A container that shared `/run/ordercast` created `ordercast.sock.generation`, and every later start of the daemon failed.

**Cause.** The directory had the mode 1777, so that a runtime could assign any user. A named volume inherits that mode.

**Fix.** It has the owner 65532, the group 0 and the mode 0775. The manual asks for a read-only mount in clients. A daemon that ignored the foreign file would not suffice, because another user could also bind the socket during a restart.

**Cost.** A user other than 65532 needs the group 0. A volume that exists keeps its mode.

**Open.** A client with that owner or group and a writable mount can still write there.

**Test.** `check_socket_directory` fails without the fix. No container engine has built the `Dockerfile`, which sets the owner by another command than `build-image`.
