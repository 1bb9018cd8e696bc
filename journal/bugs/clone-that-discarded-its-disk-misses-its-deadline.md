# A clone that had discarded its disk missed its deadline

The tester of disks, a model, found this. A clone of 1 TiB with 4 MiB of data did not move in a minute.

**Cause.** All that its top layer had allocated was read, zero clusters too.

**Fix.** Beyond the end of its base, a clone owes only its data, as a plain disk does. Zeros that hide a part of the base are
still read, so a base of a very large capacity remains slow.

**Test.** `a_clone_that_has_zeroed_its_disk_moves_at_once`.

**It was still too slow on a busy machine,** where that test once sent nothing for 18 s. QEMU reads an image's tables one slice after the other, and past 256 GiB it
shrinks the slices from 64 KiB to 4. The test's 64 MiB of tables took 16,384 direct reads, and each 16th first waited for what `qemu-io` had left in the cache.
At a load of 150, `qemu-img map` with direct I/O took 106 s, or 43 s after a sync. `dd` read the file in 2.3 s in pieces of 64 KiB.

A local image now keeps slices of a cluster, and the move starts the cache's write-back before it lists. A guest with such a large disk pays with a longer read at each miss in QEMU's cache of tables.

**Cost.** That longer read, and the write-back at the start of a move. Neither was timed.
