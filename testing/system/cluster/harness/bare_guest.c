// A guest with no operating system, for a KVM that cannot boot one. It is a Multiboot kernel.
//
// In each lap it checks and rewrites every page of one area, and checks every page of another,
// which its virtio disk then fills anew. Each page of that disk begins with its number plus one.
// It prints `.` after a lap, and `X` or `D` for a page that has lost its own write or the disk's.

#include <stdint.h>

enum { PAGE_WORDS = 1024, OWN_PAGES = 512, READ_PAGES = 64, READS = 16, DISK_READS = 31 };
enum { OWN_AREA = 4 << 20, READ_AREA = 8 << 20, QUEUE = 2 << 20, QUEUE_LENGTH = 256 };
enum { NEXT = 1, FILLED_BY_DEVICE = 2 };

typedef struct { uint64_t address; uint32_t bytes; uint16_t flags, next; } Descriptor;
typedef struct { uint16_t flags, index, ring[QUEUE_LENGTH]; } Ring;

__asm__(".section .header, \"a\"\n"
        "header: .long 0x1badb002, 0x10000, -(0x1badb002 + 0x10000), header, header, 0, 0, _start\n"
        ".text\n"
        ".globl _start\n"
        "_start: mov $0x200000, %esp\n"
        "call run");

static void out8(uint16_t port, uint8_t value) { __asm__ volatile("out %0, %1" ::"a"(value), "d"(port)); }
static void out16(uint16_t port, uint16_t value) { __asm__ volatile("out %0, %1" ::"a"(value), "d"(port)); }
static void out32(uint16_t port, uint32_t value) { __asm__ volatile("out %0, %1" ::"a"(value), "d"(port)); }
static void print(char letter) { out8(0x3f8, letter); }

static uint32_t pci_word(int slot, int offset) {
    uint32_t word;
    out32(0xcf8, 1u << 31 | slot << 11 | offset);
    __asm__ volatile("in %1, %0" : "=a"(word) : "d"((uint16_t)0xcfc));
    return word;
}

// By virtio's legacy interface. Returns the disk's first port.
static uint16_t open_disk(void) {
    int slot = 0;
    while (pci_word(slot, 0) != 0x10011af4) slot = (slot + 1) % 32;
    uint16_t port = pci_word(slot, 0x10) & ~3;
    out8(port + 18, 0);
    out8(port + 18, 3);
    out32(port + 8, QUEUE >> 12);
    out8(port + 18, 7);
    return port;
}

static void begin_read(uint16_t port, uint32_t first_page, uint32_t address) {
    volatile Descriptor *chain = (void *)QUEUE;
    volatile Ring *offered = (void *)(QUEUE + 4096);
    volatile uint64_t *request = (void *)(QUEUE + 3 * 4096);
    request[1] = first_page * 8;
    chain[0] = (Descriptor){QUEUE + 3 * 4096, 16, NEXT, 1};
    chain[1] = (Descriptor){address, READ_PAGES * 4096, NEXT | FILLED_BY_DEVICE, 2};
    chain[2] = (Descriptor){QUEUE + 3 * 4096 + 16, 1, FILLED_BY_DEVICE, 0};
    offered->index++;
    out16(port + 16, 0);
}

static void end_read(void) {
    volatile Ring *offered = (void *)(QUEUE + 4096), *served = (void *)(QUEUE + 2 * 4096);
    while (served->index != offered->index) {}
}

void run(void) {
    volatile uint32_t *own = (void *)OWN_AREA, *read = (void *)READ_AREA;
    uint16_t port = open_disk();
    for (uint32_t lap = 0;; lap++) {
        for (uint32_t page = 0; page < OWN_PAGES; page++) {
            if (own[page * PAGE_WORDS] != lap) print('X');
            own[page * PAGE_WORDS] = lap + 1;
        }
        for (uint32_t at = 0; at < READS; at++) {
            volatile uint32_t *buffer = read + at * READ_PAGES * PAGE_WORDS;
            uint32_t last = (at + lap - 1) % DISK_READS * READ_PAGES;
            for (uint32_t page = 0; page < READ_PAGES && lap; page++)
                if (buffer[page * PAGE_WORDS] != last + page + 1) print('D');
            begin_read(port, (at + lap) % DISK_READS * READ_PAGES, (uint32_t)buffer);
            end_read();
        }
        print('.');
    }
}
