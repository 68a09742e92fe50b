/* With LD_PRELOAD, rejects the optional kernel features that container sandboxes lack. */
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int unshare(int flags) {
    errno = EPERM;
    return -1;
}

int setsockopt(int descriptor, int level, int name, const void *value, socklen_t size) {
    if (level != SOL_SOCKET || name == SO_TIMESTAMPNS || name == SO_RCVBUF || name == SO_RCVBUFFORCE) {
        errno = EOPNOTSUPP;
        return -1;
    }
    return syscall(SYS_setsockopt, descriptor, level, name, value, size);
}

int getsockopt(int descriptor, int level, int name, void *value, socklen_t *size) {
    if (level == SOL_SOCKET && name == SO_PEERGROUPS) {
        errno = ENOPROTOOPT;
        return -1;
    }
    return syscall(SYS_getsockopt, descriptor, level, name, value, size);
}
