// Preloaded into a process, it sets that process's wall clock ahead by a day for each byte of the file $DAYS_AHEAD.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    struct stat days;
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && clock == CLOCK_REALTIME && stat(getenv("DAYS_AHEAD"), &days) == 0) {
        now->tv_sec += days.st_size * 86400;
    }
    return failed;
}
