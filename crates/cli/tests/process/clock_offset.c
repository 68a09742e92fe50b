/* With LD_PRELOAD, adds the seconds in the file WALL_CLOCK_OFFSET_FILE to one process's wall clock. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI)) {
        int64_t offset_seconds = 0;
        int descriptor = open(getenv("WALL_CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
        if (read(descriptor, &offset_seconds, sizeof offset_seconds) != sizeof offset_seconds) {
            abort();
        }
        close(descriptor);
        time->tv_sec += offset_seconds;
    }
    return result;
}
