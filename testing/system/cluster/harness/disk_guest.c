// A guest with no operating system, which gives one drive one kind of command, lap after lap, and
// checks what it reads. It is a Multiboot kernel. Build it with -DBUS=... and -DKIND=...
//
// It prints `B` when it boots, `.` after a lap, `E` for a command that failed, and `X` for a lap
// with wrong data. It prints `U` once it has left a command unfinished for good.
// Each sector of a CD begins with its number plus one.

#include <stdint.h>

enum Bus { VIRTIO, SCSI, IDE, SATA };
enum Kind { CD_BY_DMA, CD_BY_PIO, CD_LEFT_UNREAD, LONG_WRITE, FUA_WRITES, QUEUED_WRITES, DISCARDS, WRITE_SAME };
enum { HAS_CD = KIND < LONG_WRITE };

enum { KIB = 1024, MIB = 1024 * KIB, SECTOR = 512, CD_SECTOR = 2048, CD_BYTES = 8 * MIB };
enum { TABLES = 2 * MIB, REQUESTS = 3 * MIB, LIST = REQUESTS + 64 * KIB, DATA = 4 * MIB };
enum { QUEUED = 16, RANGES = 128, RANGE_BYTES = 4 * KIB };
enum Direction { FROM_DRIVE, TO_DRIVE };

__asm__(".section .header, \"a\"\n"
        "header: .long 0x1badb002, 0x10000, -(0x1badb002 + 0x10000), header, header, 0, 0, _start\n"
        ".text\n"
        ".globl _start\n"
        "_start: mov $0x200000, %esp\n"
        "call run");

#define BYTE(address) (*(volatile uint8_t *)(address))
#define HALF(address) (*(volatile uint16_t *)(address))
#define WORD(address) (*(volatile uint32_t *)(address))
#define PORT(bits) \
    static inline void out##bits(uint16_t port, uint##bits##_t value) { \
        __asm__ volatile("out %0, %1" ::"a"(value), "d"(port)); \
    } \
    static inline uint##bits##_t in##bits(uint16_t port) { \
        uint##bits##_t value; \
        __asm__ volatile("in %1, %0" : "=a"(value) : "d"(port)); \
        return value; \
    }
PORT(8) PORT(16) PORT(32)

static void print(char letter) { out8(0x3f8, letter); }
static void clear(uint32_t at, uint32_t bytes) { for (; bytes; bytes -= 4) WORD(at + bytes - 4) = 0; }
static void put_big_endian(uint32_t at, int bytes, uint32_t value) {
    for (; bytes--; value >>= 8) BYTE(at + bytes) = value;
}
static void halt(void) { __asm__ volatile("hlt"); }
// A driver does not ask its device all the time.
static void relax(void) { for (volatile int turns = 0; turns < 100; turns++) {} }

// Lets the PCI device with these ids reach memory, and returns the address in one of its registers.
static uint32_t open_pci(uint32_t ids, int bar) {
    uint32_t place = 1u << 31;
    while (out32(0xcf8, place), in32(0xcfc) != ids) place = (place + 0x100) & ~0x10000;
    out32(0xcf8, place + 4);
    out16(0xcfc, 7);
    out32(0xcf8, place + 0x10 + 4 * bar);
    return in32(0xcfc) & ~3;
}

typedef struct {
    // The registers of the controller, and for IDE those of its DMA.
    uint32_t base, dma;
    // For virtio the length of the queue, and for IDE the drive's bit.
    uint32_t detail;
    // Commands that have been begun, and not waited for.
    uint32_t begun;
} Drive;

// Virtio, by its legacy interface. Each request has a header, data, and room for a reply.

enum { QUEUE_NUMBER = BUS == SCSI ? 2 : 0, REPLY = 128, REQUEST_BYTES = 256 };

static void open_virtio(Drive *drive) {
    uint16_t port = drive->base = open_pci(BUS == SCSI ? 0x10041af4 : 0x10011af4, 0);
    out8(port + 18, 0);
    out8(port + 18, 3);
    // Flushes and discards.
    out32(port + 4, BUS == SCSI ? 0 : 1 << 9 | 1 << 13);
    out16(port + 14, QUEUE_NUMBER);
    drive->detail = in16(port + 12);
    out32(port + 8, TABLES >> 12);
    out8(port + 18, 7);
}

static uint32_t new_request(Drive *drive) {
    clear(REQUESTS + drive->begun * REQUEST_BYTES, REQUEST_BYTES);
    return REQUESTS + drive->begun * REQUEST_BYTES;
}

static void describe(uint32_t index, uint32_t at, uint32_t bytes, int is_filled, int is_last) {
    uint32_t entry = TABLES + 16 * index;
    WORD(entry) = at, WORD(entry + 8) = bytes;
    HALF(entry + 12) = 2 * is_filled + !is_last, HALF(entry + 14) = index + 1;
}

static void offer(Drive *drive, enum Direction direction, uint32_t at, uint32_t bytes) {
    uint32_t request = REQUESTS + drive->begun * REQUEST_BYTES, first = 3 * drive->begun++;
    uint32_t offered = TABLES + 16 * drive->detail;
    // SCSI's reply comes before the data that is read.
    int reply_is_last = BUS == VIRTIO || direction == TO_DRIVE;
    describe(first, request, BUS == SCSI ? 51 : 16, 0, 0);
    describe(first + 2 - reply_is_last, at, bytes, direction == FROM_DRIVE, !reply_is_last);
    describe(first + 1 + reply_is_last, request + REPLY, BUS == SCSI ? 108 : 1, 1, reply_is_last);
    HALF(offered + 4 + 2 * (HALF(offered + 2) % drive->detail)) = first;
    HALF(offered + 2) = HALF(offered + 2) + 1;
    out16(drive->base + 16, QUEUE_NUMBER);
}

static int await_virtio(Drive *drive) {
    uint32_t offered = TABLES + 16 * drive->detail, failed = 0;
    uint32_t served = (offered + 6 + 2 * drive->detail + 4095) & ~4095;
    while (HALF(served + 2) != HALF(offered + 2)) relax();
    for (uint32_t index = 0; index < drive->begun; index++)
        failed |= HALF(REQUESTS + index * REQUEST_BYTES + REPLY + (BUS == SCSI ? 10 : 0));
    return failed;
}

// ATA, on IDE and on AHCI. A packet for a CD lies at LIST.

enum { READ_DMA = 0x25, WRITE_DMA = 0x35, WRITE_QUEUED = 0x61, TRIM = 0x06, PACKET = 0xa0 };
enum { BUSY = 0x80, WANTS_DATA = 0x08, FAILED = 0x01 };
typedef struct { uint32_t command, features, sector, count; } Task;

static void open_ide(Drive *drive) {
    uint32_t dma = open_pci(0x70108086, 4);
    for (int unit = 0; !drive->base; unit++) {
        uint16_t port = unit & 2 ? 0x170 : 0x1f0;
        out8(port + 6, drive->detail = 0xe0 | (unit & 1) << 4);
        out8(port + 7, HAS_CD ? 0xa1 : 0xec);
        while (in8(port + 7) & BUSY) relax();
        if (!(in8(port + 7) & WANTS_DATA)) continue;
        while (in8(port + 7) & WANTS_DATA) in16(port);
        drive->base = port, drive->dma = dma + 4 * (unit & 2);
    }
}

static void begin_on_ide(Drive *drive, Task task, enum Direction direction, uint32_t at, uint32_t bytes) {
    uint16_t port = drive->base;
    for (uint32_t done = 0, entry = TABLES; done < bytes; done += 64 * KIB, entry += 8) {
        WORD(entry) = at + done;
        WORD(entry + 4) = bytes - done <= 64 * KIB ? 1u << 31 | (uint16_t)(bytes - done) : 0;
    }
    out8(drive->dma, 0);
    out32(drive->dma + 4, TABLES);
    for (int is_high = 1; is_high >= 0; is_high--) {
        out8(port + 1, task.features >> 8 * is_high);
        out8(port + 2, task.count >> 8 * is_high);
        for (int byte = 0; byte < 3; byte++) out8(port + 3 + byte, is_high ? 0 : task.sector >> 8 * byte);
    }
    out8(port + 6, drive->detail);
    out8(port + 7, task.command);
    if (task.command == PACKET)
        for (int byte = 0; byte < 12; byte += 2) out16(port, HALF(LIST + byte));
    while (KIND == CD_LEFT_UNREAD) print('U'), halt();
    if (KIND != CD_BY_PIO) return out8(drive->dma, direction == FROM_DRIVE ? 9 : 1);
    for (uint32_t end = at + bytes; at < end;) {
        uint32_t words = CD_SECTOR / 4;
        while (in8(port + 7) & BUSY) relax();
        __asm__ volatile("rep insl" : "+D"(at), "+c"(words) : "d"(port) : "memory");
    }
}

static int await_ide(Drive *drive) {
    while (in8(drive->base + 7) & (BUSY | WANTS_DATA)) relax();
    return in8(drive->base + 7) & FAILED;
}

static void open_ahci(Drive *drive) {
    uint32_t port = open_pci(0x29228086, 5) + 0x100;
    while ((WORD(port + 0x28) & 15) != 3) port += 0x80;
    WORD(port + 0x18) &= ~0x11;
    WORD(port) = TABLES, WORD(port + 8) = TABLES + 4 * KIB;
    WORD(port + 0x18) |= 0x11;
    drive->base = port;
}

static void begin_on_ahci(Drive *drive, Task task, enum Direction direction, uint32_t at, uint32_t bytes) {
    uint32_t table = new_request(drive), slot = drive->begun++, header = TABLES + 32 * slot;
    if (task.command == WRITE_QUEUED) task.features = task.count, task.count = slot << 3;
    WORD(header) = 1 << 16 | (direction == TO_DRIVE) << 6 | (task.command == PACKET) << 5 | 5;
    WORD(header + 4) = 0, WORD(header + 8) = table;
    WORD(table) = task.features << 24 | task.command << 16 | 0x8027;
    WORD(table + 4) = 0x40 << 24 | task.sector;
    WORD(table + 8) = task.features >> 8 << 24, WORD(table + 12) = task.count;
    for (int byte = 0; byte < 12; byte += 4) WORD(table + 0x40 + byte) = WORD(LIST + byte);
    WORD(table + 0x80) = at, WORD(table + 0x8c) = bytes - 1;
    if (task.command == WRITE_QUEUED) WORD(drive->base + 0x34) = 1 << slot;
    WORD(drive->base + 0x38) = 1 << slot;
}

static int await_ahci(Drive *drive) {
    while (WORD(drive->base + 0x38) | WORD(drive->base + 0x34)) relax();
    return WORD(drive->base + 0x20) & FAILED;
}

// The commands, on whichever bus.

static void await_all(Drive *drive) {
    if (BUS == IDE ? await_ide(drive) : BUS == SATA ? await_ahci(drive) : await_virtio(drive)) print('E');
    drive->begun = 0;
}

static void begin_ata(Drive *drive, Task task, enum Direction direction, uint32_t at, uint32_t bytes) {
    (BUS == IDE ? begin_on_ide : begin_on_ahci)(drive, task, direction, at, bytes);
}

// Any command of ten bytes. `code` has the first two.
static void begin_scsi(Drive *drive, uint16_t code, uint32_t sector, uint16_t count,
                       enum Direction direction, uint32_t at, uint32_t bytes) {
    uint32_t request = new_request(drive), command = BUS == SCSI ? request + 19 : LIST;
    put_big_endian(command, 2, code);
    put_big_endian(command + 2, 4, sector);
    put_big_endian(command + 7, 2, count);
    WORD(request) = 1, WORD(request + 8) = drive->begun;
    Task packet = {PACKET, KIND == CD_BY_DMA, 0xf800 << 8, 0};
    BUS == SCSI ? offer(drive, direction, at, bytes) : begin_ata(drive, packet, direction, at, bytes);
}

static void begin_virtio(Drive *drive, uint32_t type, uint32_t sector, uint32_t at, uint32_t bytes) {
    uint32_t request = new_request(drive);
    WORD(request) = type, WORD(request + 8) = sector;
    offer(drive, type ? TO_DRIVE : FROM_DRIVE, at, bytes);
}

// Between the disk and the same place behind DATA.
static void begin_transfer(Drive *drive, enum Direction direction, uint32_t from, uint32_t bytes) {
    uint32_t sector = from / SECTOR, count = bytes / SECTOR, writes = direction == TO_DRIVE;
    if (BUS == VIRTIO) return begin_virtio(drive, writes, sector, DATA + from, bytes);
    uint16_t code = !writes ? 0x2800 : KIND == FUA_WRITES ? 0x2a08 : 0x2a00;
    if (BUS == SCSI) return begin_scsi(drive, code, sector, count, direction, DATA + from, bytes);
    code = !writes ? READ_DMA : KIND == QUEUED_WRITES ? WRITE_QUEUED : WRITE_DMA;
    begin_ata(drive, (Task){code, 0, sector, count}, direction, DATA + from, bytes);
}

// Frees the first half of each of so many stretches of the disk.
static void discard(Drive *drive) {
    enum { SECTORS = RANGE_BYTES / SECTOR, SCSI_BYTES = 8 + 16 * RANGES };
    for (uint32_t range = 0, sector = 0; range < RANGES; range++, sector += 2 * SECTORS) {
        if (BUS == SCSI) {
            put_big_endian(LIST + 12 + 16 * range, 4, sector);
            put_big_endian(LIST + 16 + 16 * range, 4, SECTORS);
        } else if (BUS == VIRTIO) {
            WORD(LIST + 16 * range) = sector, WORD(LIST + 16 * range + 8) = SECTORS;
            begin_virtio(drive, 11, 0, LIST + 16 * range, 16);
            if (drive->begun == QUEUED) await_all(drive);
        } else {
            WORD(LIST + 8 * range) = sector, HALF(LIST + 8 * range + 6) = SECTORS;
        }
    }
    if (BUS == SCSI) {
        put_big_endian(LIST, 4, (SCSI_BYTES - 2) << 16 | (SCSI_BYTES - 8));
        begin_scsi(drive, 0x4200, 0, SCSI_BYTES, TO_DRIVE, LIST, SCSI_BYTES);
    } else if (BUS != VIRTIO) {
        begin_ata(drive, (Task){TRIM, 1, 0, 8 * RANGES / SECTOR}, TO_DRIVE, LIST, 8 * RANGES);
    }
    await_all(drive);
}

// Each lap returns whether it has read what it should.

static int read_cd(Drive *drive, uint32_t lap) {
    enum { BYTES = KIND == CD_BY_DMA ? 4 * MIB : BUS == IDE ? 8 * KIB : 256 * KIB, SECTORS = BYTES / CD_SECTOR };
    uint32_t first = lap % (CD_BYTES / BYTES) * SECTORS, is_right = 1;
    begin_scsi(drive, 0x2800, first, SECTORS, FROM_DRIVE, DATA, BYTES);
    await_all(drive);
    // QEMU cannot send such a command, so a move needs the time between two.
    if (BUS == IDE && KIND == CD_BY_PIO)
        for (uint32_t turns = 0; turns < 2 * BYTES; turns++) in8(0x80);
    for (uint32_t at = 0; at < SECTORS; at++) is_right &= WORD(DATA + at * CD_SECTOR) == first + at + 1;
    return is_right;
}

static int write_disk(Drive *drive, uint32_t lap) {
    enum { BYTES = KIND == WRITE_SAME || KIND == LONG_WRITE ? 4 * MIB : 2 * RANGES * RANGE_BYTES };
    enum { PIECE = KIND == FUA_WRITES || KIND == QUEUED_WRITES ? BYTES / QUEUED : BYTES };
    for (uint32_t at = 0; at < BYTES; at += RANGE_BYTES) WORD(DATA + at) = lap;
    if (KIND == WRITE_SAME) begin_scsi(drive, 0x4100, 0, BYTES / SECTOR, TO_DRIVE, DATA, SECTOR);
    else for (uint32_t at = 0; at < BYTES; at += PIECE) begin_transfer(drive, TO_DRIVE, at, PIECE);
    await_all(drive);
    if (KIND == DISCARDS) discard(drive);
    for (uint32_t at = 0; at < BYTES; at += RANGE_BYTES) WORD(DATA + at) = ~0;
    begin_transfer(drive, FROM_DRIVE, 0, BYTES);
    await_all(drive);
    // A file system that frees nothing keeps every range.
    uint32_t freed = KIND == DISCARDS && WORD(DATA) == 0 ? 0 : lap, is_right = 1;
    for (uint32_t at = 0; at < BYTES; at += RANGE_BYTES)
        is_right &= WORD(DATA + at) == (at / RANGE_BYTES % 2 ? lap : freed);
    return is_right;
}

void run(void) {
    Drive drive = {0};
    clear(TABLES, 64 * KIB);
    clear(LIST, 64 * KIB);
    (BUS == IDE ? open_ide : BUS == SATA ? open_ahci : open_virtio)(&drive);
    if (BUS == SCSI) {
        // The first command only hears of the reset.
        begin_scsi(&drive, 0x2800, 0, 1, FROM_DRIVE, DATA, CD_SECTOR);
        await_virtio(&drive);
        drive.begun = 0;
    }
    print('B');
    for (uint32_t lap = 1;; lap++)
        print((HAS_CD ? read_cd : write_disk)(&drive, lap) ? '.' : 'X');
}
