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

// The greatest height of a block near the end of this file of the journal. Its item starts with a 3, its height and its time.
static long last_height(int file) {
    unsigned char bytes[16384];
    struct stat status;
    long height = 0;
    fstat(file, &status);
    ssize_t length = pread(file, bytes, sizeof bytes, status.st_size > sizeof bytes ? status.st_size - sizeof bytes : 0);
    for (unsigned char *at = bytes; at + 12 <= bytes + length; at++) {
        int is_block = !memcmp(at, "\3\0\0\0\0\0\0", 7) && !memcmp(at + 9, "\0\0\1", 3);
        if (is_block && (at[7] << 8 | at[8]) > height) height = at[7] << 8 | at[8];
    }
    return height;
}

// While $HANG_FILE exists, a sync of the journal hangs, and $HANG_FILE.begun says so. It is as many syncs after that of a new block
// as $HANG_FILE has bytes.
static void hang_if_due(int file) {
    static long highest, syncs_since;
    char link[64], path[4096] = "";
    struct stat wanted;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "-journal/")) return;
    long height = last_height(file);
    syncs_since = height > highest ? 0 : syncs_since + 1;
    if (height > highest) highest = height;
    if (!highest || stat(getenv("HANG_FILE"), &wanted) != 0 || syncs_since != wanted.st_size) return;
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
