// Makes one daemon's wall clock jump, without root. Loaded with LD_PRELOAD.
//
// A daemon that was started with `--data-dir D` adds the seconds in the file D.clock, if there is one.

#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char offset_file[PATH_MAX];

__attribute__((constructor)) static void find_offset_file(int argc, char **argv) {
    for (int i = 1; i < argc; i++)
        if (!strcmp(argv[i - 1], "--data-dir"))
            snprintf(offset_file, sizeof offset_file, "%s.clock", argv[i]);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = syscall(SYS_clock_gettime, clock, now);
    FILE *file = clock == CLOCK_REALTIME ? fopen(offset_file, "re") : NULL;
    long seconds;
    if (file && fscanf(file, "%ld", &seconds) == 1)
        now->tv_sec += seconds;
    if (file)
        fclose(file);
    return status;
}
