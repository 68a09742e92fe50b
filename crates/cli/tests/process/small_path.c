/* With LD_PRELOAD, drops each sent datagram that is larger than the file PATH_LIMIT_FILE, while that file exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int sendmmsg(int socket, struct mmsghdr *messages, unsigned message_count, int flags) {
    struct stat limit;
    if (message_count == 0 || stat(getenv("PATH_LIMIT_FILE"), &limit) != 0) {
        return syscall(SYS_sendmmsg, socket, messages, message_count, flags);
    }
    messages->msg_len = 0;
    for (size_t index = 0; index < messages->msg_hdr.msg_iovlen; index++) {
        messages->msg_len += messages->msg_hdr.msg_iov[index].iov_len;
    }
    return messages->msg_len > limit.st_size ? 1 : syscall(SYS_sendmmsg, socket, messages, 1, flags);
}
