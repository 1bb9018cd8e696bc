// Makes one node's disk sick, without root. Loaded into daemons with LD_PRELOAD.
//
// The files under $BAD_DISK_ROOT/NODE/ misbehave while $BAD_DISK_ROOT/NODE.HOW exists:
//
//   full       writes fail
//   brimming   writes fail that need a new block
//   stalled    writes wait
//   read-only  no file can be written, made or removed
//   hung       every call waits
//   dead       every call fails
//   sluggish   removals wait
//   lying      long writes succeed, and store a wrong bit

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_marked(const char *file, const char *mark) {
    const char *root = getenv("BAD_DISK_ROOT");
    char path[PATH_MAX + 16];
    if (!root || strlen(file) <= strlen(root) || strlen(file) >= PATH_MAX ||
        strncmp(file, root, strlen(root)))
        return 0;
    strcpy(path, file);
    strcpy(strchrnul(path + strlen(root) + 1, '/'), mark);
    return access(path, F_OK) == 0;
}

static void wait_while(const char *file, const char *mark) {
    while (is_marked(file, mark))
        usleep(5000);
}

static int fails_while(const char *file, const char *mark, int error) {
    if (!is_marked(file, mark))
        return 0;
    errno = error;
    return 1;
}

static int is_call_refused(const char *file, int changes) {
    wait_while(file, ".hung");
    return fails_while(file, ".dead", EIO) || (changes && fails_while(file, ".read-only", EROFS));
}

static int find_file(int fd, char *file) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, file, PATH_MAX) >= 0;
}

static int is_refused(int fd) {
    char file[PATH_MAX + 1] = "";
    if (!find_file(fd, file))
        return 0;
    wait_while(file, ".stalled");
    return is_call_refused(file, 1) || fails_while(file, ".full", ENOSPC);
}

static int lacks_room(int fd, off64_t end) {
    char file[PATH_MAX + 1] = "";
    struct stat facts;
    return find_file(fd, file) && !fstat(fd, &facts) && end > (facts.st_size + 4095) / 4096 * 4096 &&
           fails_while(file, ".brimming", ENOSPC);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    char file[PATH_MAX + 1] = "";
    if (count >= 1 << 16 && find_file(fd, file) && is_marked(file, ".lying")) {
        char wrong = *(const char *)bytes ^ 1;
        return syscall(SYS_write, fd, &wrong, 1);
    }
    if (lacks_room(fd, lseek(fd, 0, SEEK_CUR) + count))
        return -1;
    return is_refused(fd) ? -1 : syscall(SYS_write, fd, bytes, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return is_refused(fd) ? -1 : syscall(SYS_writev, fd, parts, count);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    if (lacks_room(fd, offset + count))
        return -1;
    return is_refused(fd) ? -1 : syscall(SYS_pwrite64, fd, bytes, count, offset);
}

int fsync(int fd) {
    return is_refused(fd) ? -1 : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    return is_refused(fd) ? -1 : syscall(SYS_fdatasync, fd);
}

int open64(const char *file, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (is_call_refused(file, (flags & O_ACCMODE) != O_RDONLY))
        return -1;
    return syscall(SYS_openat, AT_FDCWD, file, flags, mode);
}

DIR *opendir(const char *folder) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return is_call_refused(folder, 0) ? NULL : real(folder);
}

int mkdir(const char *folder, mode_t mode) {
    int changes = access(folder, F_OK) != 0;
    return is_call_refused(folder, changes) ? -1 : syscall(SYS_mkdirat, AT_FDCWD, folder, mode);
}

int unlink(const char *file) {
    wait_while(file, ".sluggish");
    return is_call_refused(file, 1) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, file, 0);
}
