/* Preloaded into a node as a planted fault: while the file named by SYNCS_FAIL_WHILE exists, a sync does nothing. */

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_pretend(long call, int file) {
    const char *sign = getenv("SYNCS_FAIL_WHILE");
    return sign && access(sign, F_OK) == 0 ? 0 : (int)syscall(call, file);
}

int fsync(int file) { return sync_or_pretend(SYS_fsync, file); }

int fdatasync(int file) { return sync_or_pretend(SYS_fdatasync, file); }
