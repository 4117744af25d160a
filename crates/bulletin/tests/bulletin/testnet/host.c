// Preloaded into a replica, in the place of functions of the C library.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The system's clock is as many seconds ahead as $CLOCK_FILE has bytes.
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    struct stat file;
    if (clock == CLOCK_REALTIME && stat(getenv("CLOCK_FILE"), &file) == 0) time->tv_sec += file.st_size;
    return result;
}

// A name under "dead" has a name server that never answers.
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    while (name && strstr(name, ".dead")) sleep(60);
    __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
    return real(name, port, hints, found);
}

// While $HANG_FILE exists, a write to the engine's votes hangs, and $HANG_FILE.begun says so. It is the one after which its file
// has as many bytes that are not 0 as $HANG_FILE has bytes, give or take 50. If $HANG_FILE is empty, it is the write of a proposed
// block that hangs.
static void hang_if_due(int file) {
    char link[64], path[4096] = "", bytes[16384];
    struct stat wanted;
    if (stat(getenv("HANG_FILE"), &wanted) != 0) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, wanted.st_size ? "-votes/" : "-verified-")) return;
    ssize_t length = pread(file, bytes, sizeof bytes, 0), used = 0;
    while (length > 0) used += bytes[--length] != 0;
    if (wanted.st_size ? labs(used - wanted.st_size) > 50 : used < 40) return;
    snprintf(path, sizeof path, "%s.begun", getenv("HANG_FILE"));
    close(creat(path, 0600));
    while (access(getenv("HANG_FILE"), F_OK) == 0) usleep(10000);
}

// Each sync takes as many more milliseconds as $SLOW_FILE has bytes.
static void be_slow(void) {
    struct stat file;
    if (stat(getenv("SLOW_FILE"), &file) == 0) usleep(file.st_size * 1000);
}

int fsync(int file) {
    be_slow();
    __typeof__(&fsync) real = dlsym(RTLD_NEXT, "fsync");
    return real(file);
}

int fdatasync(int file) {
    be_slow();
    hang_if_due(file);
    __typeof__(&fdatasync) real = dlsym(RTLD_NEXT, "fdatasync");
    return real(file);
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    if (flags & (RWF_SYNC | RWF_DSYNC)) be_slow();
    __typeof__(&pwritev2) real = dlsym(RTLD_NEXT, "pwritev2");
    ssize_t written = real(file, parts, count, offset, flags);
    if (written > 0 && flags & RWF_DSYNC) hang_if_due(file);
    return written;
}
