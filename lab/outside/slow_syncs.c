// For LD_PRELOAD. While the file $SLOW_DISK exists, each sync takes 50 ms longer, and adds a byte to that file.

#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void linger(void) {
    int tally = open(getenv("SLOW_DISK"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (tally < 0) return;
    if (write(tally, ".", 1) == 1) usleep(50000);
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
