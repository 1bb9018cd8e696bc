// Lets no thread start while the file $NO_THREADS exists. Root has no limit on them, so tests load
// this into daemons with LD_PRELOAD.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *settings, void *(*work)(void *),
                   void *argument) {
    __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
    const char *mark = getenv("NO_THREADS");
    return mark && access(mark, F_OK) == 0 ? EAGAIN : real(thread, settings, work, argument);
}
