# A deleted VM's cleanup unmapped its successor's volume

**Found by** the tester of untried leads, a model.

**How it showed.** A VM was deleted and made again on its volume. The slow `cleanup` ended after the new `prepare`.

**Cause.** Only the calls for one guest's id were ordered.

**Fix.** A `prepare` waits for each cleanup that is due for its guest, taps, disks or bases. It does not wait for a VM that still uses a
disk, nor for unrelated cleanups, which a hung disk can hold up for good. The locks are on the host's folder in memory, so a sick data folder does not
matter.

**Test.** `a_prepare_waits_for_another_vms_cleanup_of_the_same_volume`.

**Cost.** That wait, for as long as such a cleanup takes. Not timed.
