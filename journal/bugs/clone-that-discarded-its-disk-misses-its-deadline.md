# A clone that had discarded its disk missed its deadline

The tester of disks, a model, found this. A clone of 1 TiB with 4 MiB of data did not move in a minute.

**Cause.** All that its top layer had allocated was read, zero clusters too.

**Fix.** Beyond the end of its base, a clone owes only its data, as a plain disk does. Zeros that hide a part of the base are
still read, so a base of a very large capacity remains slow.

**Test.** `a_clone_that_has_zeroed_its_disk_moves_at_once`.
