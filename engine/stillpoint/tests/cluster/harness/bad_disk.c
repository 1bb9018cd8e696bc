// Makes one node's disk full or stalled, without root. Loaded into daemons with LD_PRELOAD.
//
// A file under $BAD_DISK_ROOT/NODE/ refuses writes while $BAD_DISK_ROOT/NODE.full exists, and
// makes them wait while $BAD_DISK_ROOT/NODE.stalled does.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_marked(int fd, const char *mark) {
    const char *root = getenv("BAD_DISK_ROOT");
    char link[32], path[PATH_MAX + 16] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!root || readlink(link, path, PATH_MAX) < 0 || strncmp(path, root, strlen(root)))
        return 0;
    strcpy(strchrnul(path + strlen(root) + 1, '/'), mark);
    return access(path, F_OK) == 0;
}

static int is_refused(int fd) {
    while (is_marked(fd, ".stalled"))
        usleep(5000);
    if (!is_marked(fd, ".full"))
        return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return is_refused(fd) ? -1 : syscall(SYS_write, fd, bytes, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return is_refused(fd) ? -1 : syscall(SYS_writev, fd, parts, count);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return is_refused(fd) ? -1 : syscall(SYS_pwrite64, fd, bytes, count, offset);
}

int fsync(int fd) {
    return is_refused(fd) ? -1 : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    return is_refused(fd) ? -1 : syscall(SYS_fdatasync, fd);
}
