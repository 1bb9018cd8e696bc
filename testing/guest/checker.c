// The test guest's only program. It rewrites and verifies its memory and its disk, and takes
// orders over TCP and from the disk. README.md describes its settings, orders and status line.

#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/reboot.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES_PER_MIB = 256, PORT = 7000, TICK_US = 20000 };
enum { STATUS_BLOCK, ORDER_BLOCK, FIRST_DATA_BLOCK, DATA_BLOCKS = 254 };

typedef struct { _Alignas(PAGE) uint64_t words[WORDS]; } Page;

// The pages of one thread. Each holds what `pattern` gives for its number and version.
typedef struct { Page *pages; uint32_t *versions; uint64_t first, count; } Slice;

static atomic_ulong boots, wakes, orders, writes, disk_writes, errors, flushed, verified, to_verify;
static atomic_long write_mib_s;
static long threads, random_words;
static int disk = -1;
static atomic_int is_going_down;
static pthread_mutex_t disk_lock = PTHREAD_MUTEX_INITIALIZER, data_lock = PTHREAD_MUTEX_INITIALIZER;

// The second disk, in units of one write. Each write's number is its version, and decides its unit.
static struct {
    int file, is_filled;
    uint64_t unit_pages, first_unit, units;
    uint32_t *versions;
    char *is_known;
    Page *buffer;
} data;

static long setting(const char *name, long otherwise) {
    const char *text = getenv(name);
    return text ? atol(text) : otherwise;
}

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static void pattern(Page *page, uint64_t number, uint32_t version) {
    uint64_t x = mix(number << 32 | version) | 1;
    page->words[0] = number << 32 | version;
    for (long i = 1; i < random_words; i++) {
        x ^= x << 13, x ^= x >> 7, x ^= x << 17;
        page->words[i] = x;
    }
    for (long i = random_words; i < WORDS; i++) page->words[i] = x;
}

static void verify(const char *what, const Page *page, uint64_t number, uint32_t version) {
    Page expected;
    pattern(&expected, number, version);
    if (memcmp(page, &expected, PAGE) == 0) return;
    if (errors++ < 20)
        printf("checker: CORRUPT %s %lu: expected version %u, found %lx\n", what, number, version,
               page->words[0]);
}

static void *check_memory(void *argument) {
    Slice *slice = argument;
    uint64_t dice = slice->first, swept = 0, hot = slice->count / 10 + 1;
    for (;;) {
        long rate = write_mib_s, due = rate * PAGES_PER_MIB * TICK_US / 1000000 / threads;
        struct timespec next;
        clock_gettime(CLOCK_MONOTONIC, &next);
        for (long i = 0; i < (rate < 0 ? 256 : due); i++) {
            uint64_t roll = mix(++dice);
            uint64_t at = (roll >> 1) % (roll & 1 && rate >= 0 ? hot : slice->count);
            verify("page", &slice->pages[at], slice->first + at, slice->versions[at]);
            pattern(&slice->pages[at], slice->first + at, ++slice->versions[at]);
            writes++;
        }
        // Pages that are seldom written must be looked at too.
        for (int i = 0; i < 32; i++, swept = (swept + 1) % slice->count)
            verify("page", &slice->pages[swept], slice->first + swept, slice->versions[swept]);
        if (rate < 0) continue;
        next.tv_nsec += TICK_US * 1000;
        next.tv_sec += next.tv_nsec / 1000000000, next.tv_nsec %= 1000000000;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &next, NULL);
    }
    return NULL;
}

static void start(void *(*work)(void *), void *argument) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, work, argument)) abort();
    pthread_detach(thread);
}

static void start_memory_checks(void) {
    uint64_t count = setting("check_mib", 8) * PAGES_PER_MIB / threads;
    for (long index = 0; index < threads && count; index++) {
        Slice *slice = malloc(sizeof *slice);
        *slice = (Slice){aligned_alloc(PAGE, count * PAGE), calloc(count, 4), index * count, count};
        for (uint64_t at = 0; at < count; at++) pattern(&slice->pages[at], slice->first + at, 0);
        start(check_memory, slice);
    }
}

static void describe(char *line, size_t size) {
    snprintf(line, size,
             "boots=%lu wakes=%lu orders=%lu writes=%lu disk_writes=%lu errors=%lu flushed=%lu "
             "verified=%lu\n",
             boots, wakes, orders, writes, disk_writes, errors, flushed, verified);
}

static void transfer(int is_write, Page *page, long block) {
    pthread_mutex_lock(&disk_lock);
    ssize_t done = is_write ? pwrite(disk, page, PAGE, block * PAGE)
                            : pread(disk, page, PAGE, block * PAGE);
    pthread_mutex_unlock(&disk_lock);
    if (done != PAGE && errors++ < 20) printf("checker: CORRUPT block %ld: %m\n", block);
}

static void store_status(void) {
    Page page = {0};
    describe((char *)&page, PAGE);
    if (disk >= 0) transfer(1, &page, STATUS_BLOCK);
}

static int put(const char *path, const char *text) {
    int file = open(path, O_WRONLY), done = write(file, text, strlen(text)) > 0;
    close(file);
    return done;
}

// The kernel shuts the disk down while other threads still run, and would fail their requests.
static void shut_down(int how) {
    is_going_down = 1;
    pthread_mutex_lock(&data_lock);
    pthread_mutex_lock(&disk_lock);
    reboot(how);
}

static void use_and_free(long pages) {
    Page *used = aligned_alloc(PAGE, pages * PAGE);
    for (long at = 0; at < pages; at++) pattern(&used[at], at, 1);
    for (long at = 0; at < pages; at++) verify("used page", &used[at], at, 1);
    free(used);
}

static void obey(const char *order) {
    long rate, mib;
    if (sscanf(order, "use %ld", &mib) == 1) use_and_free(mib * PAGES_PER_MIB);
    if (sscanf(order, "write %ld", &rate) == 1) write_mib_s = rate;
    if (!strncmp(order, "verify", 6)) to_verify++;
    if (!strncmp(order, "reboot", 6)) shut_down(RB_AUTOBOOT);
    if (!strncmp(order, "poweroff", 8)) shut_down(RB_POWER_OFF);
    if (!strncmp(order, "panic", 5)) put("/proc/sysrq-trigger", "c");
    if (!strncmp(order, "suspend", 7) && put("/sys/power/state", "mem")) wakes++;
}

static void *check_disk(void *unused) {
    static uint32_t versions[DATA_BLOCKS];
    static char is_known[DATA_BLOCKS];
    for (uint64_t dice = boots << 32;; usleep(TICK_US)) {
        Page page;
        long at = mix(++dice) % DATA_BLOCKS, block = FIRST_DATA_BLOCK + at;
        transfer(0, &page, block);
        // After a boot only the block itself tells its version, and a new disk is all zero.
        if (!is_known[at]) versions[at] = page.words[0];
        if (is_known[at] || page.words[0]) verify("block", &page, block, versions[at]);
        pattern(&page, block, ++versions[at]);
        transfer(1, &page, block);
        is_known[at] = 1;
        disk_writes++;
        if (dice % 4) continue;

        unsigned long number;
        int length;
        transfer(0, &page, ORDER_BLOCK);
        page.words[WORDS - 1] = 0;
        int is_new = sscanf((char *)&page, "%lu %n", &number, &length) == 1 && number > orders;
        if (is_new) orders = number;
        store_status();
        if (is_new) obey((char *)&page + length);
    }
    return unused;
}

static uint64_t unit_of(uint64_t write) {
    return data.first_unit + mix(write) % (data.units - data.first_unit);
}

// Without a unit it flushes.
static void transfer_data(int is_write, long unit) {
    ssize_t bytes = data.unit_pages * PAGE;
    while (is_going_down) pause();
    pthread_mutex_lock(&data_lock);
    int is_done = unit < 0   ? fdatasync(data.file) == 0
                  : is_write ? pwrite(data.file, data.buffer, bytes, unit * bytes) == bytes
                             : pread(data.file, data.buffer, bytes, unit * bytes) == bytes;
    pthread_mutex_unlock(&data_lock);
    if (!is_done && errors++ < 20) printf("checker: CORRUPT data unit %ld: %m\n", unit);
}

static void verify_unit(uint64_t unit) {
    static const Page zeros;
    transfer_data(0, unit);
    for (uint64_t i = 0; i < data.unit_pages; i++) {
        uint32_t expected = data.versions[unit], found = data.buffer[i].words[0];
        // The last boot may have made writes that it did not live to count.
        if (boots > 1 && !data.is_known[unit] && found > expected && unit_of(found) == unit)
            expected = found;
        if (expected || data.is_filled || memcmp(&data.buffer[i], &zeros, PAGE))
            verify("data block", &data.buffer[i], unit * data.unit_pages + i, expected);
    }
}

static void write_unit(uint64_t write) {
    uint64_t unit = unit_of(write);
    for (uint64_t i = 0; i < data.unit_pages; i++)
        pattern(&data.buffer[i], unit * data.unit_pages + i, write);
    transfer_data(1, unit);
    data.versions[unit] = write, data.is_known[unit] = 1;
}

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void *check_data(void *unused) {
    enum { LATEST_WRITES = 256, FLAT_OUT_WRITES = 16 };
    uint64_t write = flushed, swept = 0;
    for (uint64_t earlier = 1; earlier <= write; earlier++) data.versions[unit_of(earlier)] = earlier;
    // A stale disk lacks these.
    for (uint64_t back = 0; back < LATEST_WRITES && back < write; back++)
        verify_unit(unit_of(write - back));
    double writes_s = setting("data_kib_s", 0) / 4.0 / data.unit_pages, due = 0, then = seconds();
    for (;;) {
        double now = seconds();
        // It makes up for at most a quarter of a second.
        due = writes_s < 0 ? FLAT_OUT_WRITES : due + writes_s * (now - then < .25 ? now - then : .25);
        for (then = now; due >= 1; due--) write_unit(++write);
        if (write > flushed) transfer_data(1, -1);
        flushed = write;
        verify_unit(++swept % 2 && write ? unit_of(1 + mix(swept) % write) : swept / 2 % data.units);
        if (verified < to_verify) {
            for (uint64_t unit = 0; unit < data.units; unit++) verify_unit(unit);
            verified++;
        }
        if (writes_s >= 0) usleep(TICK_US);
    }
    return unused;
}

static void start_data_checks(void) {
    if (!setting("data_mib", 0)) return;
    data.file = open("/dev/vdb", O_RDWR | O_DIRECT);
    data.is_filled = setting("data_is_filled", 0);
    data.unit_pages = setting("data_write_kib", 64) / 4;
    data.first_unit = setting("data_base_mib", 0) * PAGES_PER_MIB / data.unit_pages;
    data.units = data.first_unit + setting("data_mib", 0) * PAGES_PER_MIB / data.unit_pages;
    data.versions = calloc(data.units, 4), data.is_known = calloc(data.units, 1);
    data.buffer = aligned_alloc(PAGE, data.unit_pages * PAGE);
    start(check_data, NULL);
}

static void *serve(void *argument) {
    int socket = (intptr_t)argument, on = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    FILE *input = fdopen(socket, "r");
    for (char order[128], line[256]; fgets(order, sizeof order, input); obey(order)) {
        describe(line, sizeof line);
        if (write(socket, line, strlen(line)) < 0) break;
    }
    fclose(input);
    return NULL;
}

static void *reboot_later(void *unused) {
    usleep(setting("reboot_after_ms", 0) * 1000);
    store_status();
    obey("reboot");
    return unused;
}

// A disk request that meets the kernel's shutdown fails, and would count as an error.
static void *follow_button(void *unused) {
    char event[24];
    while (read(setting("button_fd", 0), event, sizeof event) <= 0) usleep(TICK_US);
    shut_down(RB_POWER_OFF);
    return unused;
}

int main(void) {
    setlinebuf(stdout);
    signal(SIGPIPE, SIG_IGN);
    threads = sysconf(_SC_NPROCESSORS_ONLN);
    write_mib_s = setting("write_mib_s", 1);
    random_words = 1 + (WORDS - 1) * setting("random_percent", 100) / 100;

    disk = open("/dev/vda", O_RDWR | O_DIRECT);
    unsigned long earlier[4] = {0};
    if (disk >= 0) {
        Page page;
        transfer(0, &page, STATUS_BLOCK);
        page.words[WORDS - 1] = 0;
        sscanf((char *)&page,
               "boots=%lu wakes=%*u orders=%lu writes=%*u disk_writes=%*u errors=%lu flushed=%lu",
               &earlier[0], &earlier[1], &earlier[2], &earlier[3]);
    }
    boots = earlier[0] + 1;
    orders = earlier[1];
    errors += earlier[2];
    flushed = earlier[3];

    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    if (bind(listener, (struct sockaddr *)&any, sizeof any) || listen(listener, 16)) abort();
    start_memory_checks();
    if (disk >= 0) start(check_disk, NULL);
    start_data_checks();
    if (setting("reboot_after_ms", 0)) start(reboot_later, NULL);
    if (setting("button_fd", 0)) start(follow_button, NULL);
    printf("checker: ready, boot %lu\n", boots);
    for (;;) {
        intptr_t connection = accept(listener, NULL, NULL);
        if (connection >= 0) start(serve, (void *)connection);
    }
}
