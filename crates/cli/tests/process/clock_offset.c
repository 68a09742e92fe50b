/* With LD_PRELOAD, shifts one process's clocks. CLOCK_OFFSET_FILE has two 64-bit integers: the seconds to add to the
   wall clock, and to CLOCK_BOOTTIME. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    int is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
    if (result == 0 && (is_wall_clock || clock == CLOCK_BOOTTIME)) {
        int64_t offset_seconds[2];
        int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
        if (read(descriptor, offset_seconds, sizeof offset_seconds) != sizeof offset_seconds) {
            abort();
        }
        close(descriptor);
        time->tv_sec += offset_seconds[is_wall_clock ? 0 : 1];
    }
    return result;
}
