// Keeps what a disk would hold after a loss of power. Loaded into daemons with LD_PRELOAD.
//
// Each sync of a file under $SYNCED_DISK_ROOT copies it to $SYNCED_DISK_ROOT.synced/INODE. For a
// folder, that file gets a line "INODE NAME" for each entry.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

// A second link keeps the inode's number from being used again.
static void pin(const char *root, int folder, const char *name, ino_t inode) {
    char link[PATH_MAX];
    snprintf(link, sizeof link, "%s.synced/%lu.pin", root, inode);
    (void)!linkat(folder, name, AT_FDCWD, link, 0);
}

static int record(int fd) {
    const char *root = getenv("SYNCED_DISK_ROOT");
    char self[32], path[PATH_MAX] = "", draft[PATH_MAX], image[PATH_MAX];
    struct stat status;
    snprintf(self, sizeof self, "/proc/self/fd/%d", fd);
    if (!root || readlink(self, path, PATH_MAX - 1) < 0 || strncmp(path, root, strlen(root)))
        return 0;
    fstat(fd, &status);
    snprintf(draft, sizeof draft, "%s.synced/draft-%d", root, gettid());
    snprintf(image, sizeof image, "%s.synced/%lu", root, status.st_ino);
    int from = open(self, O_RDONLY | O_CLOEXEC);
    int to = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (S_ISDIR(status.st_mode)) {
        DIR *folder = fdopendir(from);
        for (struct dirent *entry; (entry = readdir(folder));) {
            if (entry->d_type != DT_REG)
                continue;
            pin(root, from, entry->d_name, entry->d_ino);
            dprintf(to, "%lu %s\n", entry->d_ino, entry->d_name);
        }
        closedir(folder);
    } else {
        pin(root, AT_FDCWD, path, status.st_ino);
        while (sendfile(to, from, NULL, 1 << 30) > 0) {}
        close(from);
    }
    close(to);
    return rename(draft, image);
}

int fsync(int fd) {
    return record(fd);
}

int fdatasync(int fd) {
    return record(fd);
}
