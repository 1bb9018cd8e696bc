# A clone that was smaller than its base lacked the base's end

**Found by** a tester that followed the manual, a model.

**How it showed.** `size=20GiB` over a base of 40 GiB made a VM without a word. Its guest saw half of the disk.

**Cause.** Nothing compared the two sizes, and qcow2 allows it.

**Fix.** The host refuses to make such a clone, and names the base's size. Raising the size in silence would give the guest another disk than was asked for.
A clone that exists is taken as it is, since its owner may have shrunk it on purpose.

**Test.** `no_clone_is_made_smaller_than_its_base`.

**Cost.** One read of the base's header.
