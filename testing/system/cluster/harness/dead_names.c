// Makes each lookup of a name time out, in daemons whose command line has $DEAD_NAMES_OF.
// Loaded with LD_PRELOAD.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_dead;

__attribute__((constructor)) static void start(int count, char **words) {
    const char *node = getenv("DEAD_NAMES_OF");
    while (node && count--)
        is_dead |= !strcmp(words[count], node);
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
    if (is_dead) {
        sleep(10);
        return EAI_AGAIN;
    }
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    return real(name, service, hints, found);
}
