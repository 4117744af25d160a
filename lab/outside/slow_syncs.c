// For LD_PRELOAD. While the file $SLOW_DISK exists, each sync takes 50 ms longer, and adds a byte to that file.

#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

// Built with -DLINGER_US=N, it takes that long instead, and also slows the writes that sync themselves, as a replica's votes do.
#ifndef LINGER_US
#define LINGER_US 50000
#else
#define SLOWS_WRITES
#endif

static void linger(void) {
    int tally = open(getenv("SLOW_DISK"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (tally < 0) return;
    if (write(tally, ".", 1) == 1) usleep(LINGER_US);
    close(tally);
}

int fsync(int file) {
    linger();
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    linger();
    return syscall(SYS_fdatasync, file);
}

#ifdef SLOWS_WRITES
ssize_t pwritev2(int file, const void *parts, int count, off_t offset, int flags) {
    const int syncs_data = 2;
    if (flags & syncs_data) linger();
    return syscall(SYS_pwritev2, file, parts, count, offset, 0, flags);
}
#endif
