# A local disk of an odd size never moved

**Found by** the tester of disks, a model.

**How it showed.** A VM with a raw local disk of 366 KiB ran, and each move of it aborted with QEMU's "not a multiple of request alignment".

**Cause.** For direct I/O, QEMU learns the alignment by reading the first block. A hole answers any read, so it then assumes 4 KiB. A destination's file is one hole, and a guest that discards
the start of its disk makes one too.

**Fix.** A local raw disk that ends within a page goes through the host's cache, which no other host shares. A shared one must stay direct, so its discards free no room.
Writing the first block of a new file would have mended only the move, and not the next start.

**Test.** `a_disk_moves_whose_size_is_no_multiple_of_a_page`.

**Cost.** Such a local disk uses the host's cache, and such a shared one gets no room back from discards. Not timed.
