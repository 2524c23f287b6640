// Preloaded into a process, it sets that process's wall clock ahead by a minute for each byte of the file $MINUTES_AHEAD.
// $MINUTES_SUSPENDED moves the time since boot as well, as a suspension of the machine does.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t seconds_in(const char *variable) {
    struct stat minutes;
    return stat(getenv(variable), &minutes) == 0 ? minutes.st_size * 60 : 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && clock == CLOCK_REALTIME) {
        now->tv_sec += seconds_in("MINUTES_AHEAD");
    }
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME)) {
        now->tv_sec += seconds_in("MINUTES_SUSPENDED");
    }
    return failed;
}
