// Preloaded into a process, it sets that process's wall clock ahead by a day for each byte of the file $DAYS_AHEAD.
// $DAYS_SUSPENDED moves the time since boot as well, as a suspension of the machine does.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t seconds_in(const char *variable) {
    struct stat days;
    return stat(getenv(variable), &days) == 0 ? days.st_size * 86400 : 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && clock == CLOCK_REALTIME) {
        now->tv_sec += seconds_in("DAYS_AHEAD");
    }
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME)) {
        now->tv_sec += seconds_in("DAYS_SUSPENDED");
    }
    return failed;
}
