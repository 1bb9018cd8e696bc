/* Bare-metal load: fill RAM with random bytes, then dirty a working set from every vCPU.
 *
 * vm.py defines at build time:
 *   VCPUS        number of vCPUs; each writes to its own slice of the working set
 *   FILL_PAGES   pages filled at boot
 *   SLICE_PAGES  pages in one vCPU's slice
 *   RATE         page writes per second per vCPU; 0 idles, -1 writes without pause
 *   SKEW         page = slice * u^SKEW for uniform u in [0, 1); 1 is uniform
 *   WRITE_BYTES  bytes changed per write, 64 or 4096
 *
 * Each write adds one to the first word of its block, so those words always sum to
 * base_sum plus the number of writes. vm.py checks that on the destination.
 */
typedef unsigned int u32;
typedef unsigned long long u64;

enum {
    PAGE_WORDS = 1024,
    BLOCK_WORDS = WRITE_BYTES / 4,
    TRAMPOLINE = 0x8000,
    TICK_VECTOR = 32,
    TICK_NS = 1000000,
    MAX_BACKLOG_US = 4000, /* time lost beyond this (pause, throttle) is not made up for */
};

struct status {
    u32 ready_vcpus, base_sum, padding[14];
    struct { u32 writes, padding[15]; } vcpu[VCPUS];
};

#define STATUS ((volatile struct status *)0x200000)
#define DATA ((volatile u32 *)0x400000)
#define LAPIC(offset) (*(volatile u32 *)(0xfee00000 + (offset)))
#define LAPIC_ENABLE LAPIC(0xf0)
#define LAPIC_COMMAND LAPIC(0x300)
#define TIMER_MODE LAPIC(0x320)
#define TIMER_START LAPIC(0x380)
#define TIMER_NOW LAPIC(0x390)
#define TIMER_DIVIDE LAPIC(0x3e0)

extern const char trampoline[], trampoline_end[], on_tick[];
static u64 idt[TICK_VECTOR + 1];
static u32 cycles_per_us;

static inline u32 next_random(u32 *state)
{
    *state ^= *state << 13;
    *state ^= *state >> 17;
    return *state ^= *state << 5;
}

static inline u32 scale(u32 value, u32 fraction) { return (u64)value * fraction >> 32; }

static void calibrate_clock(void)
{
    TIMER_START = ~0u; /* QEMU's APIC timer counts nanoseconds */
    u32 start = __builtin_ia32_rdtsc(), elapsed_ns;
    while ((elapsed_ns = ~TIMER_NOW) < 20000000) {}
    cycles_per_us = ((u32)__builtin_ia32_rdtsc() - start) / (elapsed_ns / 1000);
}

static void boot(void)
{
    __asm__ volatile("outb %%al, $0x21; outb %%al, $0xa1" : : "a"(0xff)); /* mask the PICs */
    STATUS->ready_vcpus = 0;
    u32 handler = (u32)on_tick, random = 0x9e3779b9, sum = 0;
    idt[TICK_VECTOR] = (u64)((handler & 0xffff0000) | 0x8e00) << 32 | 8 << 16 | (handler & 0xffff);
    calibrate_clock();

    for (u32 i = 0; i != FILL_PAGES * PAGE_WORDS; i++)
        DATA[i] = next_random(&random);
    for (u32 i = 0; i != VCPUS * SLICE_PAGES * PAGE_WORDS; i += BLOCK_WORDS)
        sum += DATA[i];
    STATUS->base_sum = sum;

    for (int i = 0; i != trampoline_end - trampoline; i++)
        ((volatile char *)TRAMPOLINE)[i] = trampoline[i];
    LAPIC_COMMAND = 0xc4500;                    /* INIT to all other vCPUs */
    LAPIC_COMMAND = 0xc4600 | TRAMPOLINE >> 12; /* STARTUP to all other vCPUs */
}

static inline void write_once(u32 index, u32 *random)
{
    u32 u = next_random(random), page = SLICE_PAGES;
    for (int i = 0; i < SKEW; i++)
        page = scale(page, u);
    volatile u32 *block = DATA + (index * SLICE_PAGES + page) * PAGE_WORDS +
                          scale(PAGE_WORDS / BLOCK_WORDS, next_random(random)) * BLOCK_WORDS;
    for (int i = 1; i < BLOCK_WORDS; i++)
        block[i] = next_random(random);
    block[0]++;
    STATUS->vcpu[index].writes++;
}

/* Under TCG, QEMU 7.2 can migrate a stale copy of a page that stays in the emulated TLB.
 * Toggling CR4.PSE, which has no other effect without paging, empties that TLB. */
static inline void flush_tlb(void)
{
    __asm__ volatile("mov %%cr4, %%eax; xor $0x10, %%eax; mov %%eax, %%cr4" : : : "eax", "memory");
}

static void write_paced(u32 index, u32 *random)
{
    struct __attribute__((packed)) { unsigned short limit; u64 *base; } table = {sizeof idt - 1, idt};
    __asm__ volatile("lidt %0" : : "m"(table));
    TIMER_MODE = 0x20000 | TICK_VECTOR; /* periodic */
    TIMER_START = TICK_NS;

    u64 last = __builtin_ia32_rdtsc(), credit = 0; /* credit is in millionths of a write */
    for (;;) {
        __asm__ volatile("sti; hlt; cli");
        flush_tlb();
        u64 now = __builtin_ia32_rdtsc(), limit = MAX_BACKLOG_US * cycles_per_us;
        u32 cycles = now - last < limit ? now - last : limit;
        last = now;
        for (credit += (u64)(cycles / cycles_per_us) * RATE; credit >= 1000000; credit -= 1000000)
            write_once(index, random);
    }
}

void cpu_main(u32 index)
{
    LAPIC_ENABLE = 0x1ff;
    TIMER_DIVIDE = 0xb; /* by one */
    if (index == 0)
        boot();
    STATUS->vcpu[index].writes = 0;
    __sync_fetch_and_add(&STATUS->ready_vcpus, 1);
    while (STATUS->ready_vcpus != VCPUS)
        __builtin_ia32_pause();

    u32 random = 0x85ebca6b * (index + 1);
    if (RATE > 0)
        write_paced(index, &random);
    while (RATE < 0)
        write_once(index, &random);
    for (;;)
        __asm__ volatile("hlt");
}
