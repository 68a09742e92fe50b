/* With LD_PRELOAD, takes a memory snapshot of a daemon once the file SNAPSHOT_REQUEST_FILE exists. The snapshot is a child
   process with the event loop's thread. It writes its pid to that file, and stops until SIGCONT. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int recvmmsg(int socket, struct mmsghdr *messages, unsigned message_count, int flags, struct timespec *timeout) {
    static int has_snapshot;
    int descriptor = has_snapshot ? -1 : open(getenv("SNAPSHOT_REQUEST_FILE"), O_WRONLY | O_CLOEXEC);
    if (descriptor >= 0) {
        has_snapshot = 1;
        if (fork() == 0) {
            dprintf(descriptor, "%d\n", getpid());
            raise(SIGSTOP);
        }
        close(descriptor);
    }
    return syscall(SYS_recvmmsg, socket, messages, message_count, flags, timeout);
}
