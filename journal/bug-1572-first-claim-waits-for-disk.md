# 1572: the first claim blocked a daemon whose socket was on a stalled disk

**Found by** reading (a model), and reproduced on eb12b56. It was a regression of the third fix of [bug 306](bug-306-falling-fencing-token.md).

**Symptom.** The socket's directory was on a frozen ext4 file system. A plain message and a later claim were delivered, but the first claim blocked the daemon until the thaw.

**Cause.** The event loop created the link `SOCKET_PATH.tokens` at the first write. Resolving an existing link did not block.

**Fix.** The daemon creates the link at its start, and its target at the first write. It keeps a link whose target is absent, as after a reboot.

**Cost.** A socket directory on a disk has a dangling link until the first claim. If another user creates the target first, the daemon replaces the link as before.

**Not covered.** The event loop also writes `SOCKET_PATH.generation` and `SOCKET_PATH.lease` when their values change. A stalled disk then has the effect of a paused daemon.

**Test.** `first_write_does_not_change_a_socket_directory_on_a_disk` fails without the fix. With the fix, the frozen file system delayed none of the three messages.
