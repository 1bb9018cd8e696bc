# One change could not make a disk read-only, or a base

**Found by** a tester of VMs, a model. Release 0.5.0 has it too.

**How it showed.** `guest set` refused to make a shared disk read-only, writable again, or the base of a new clone: "another VM is using it, or this one twice".

**Cause.** The new definition marks its files while the old one still has its marks, which it must keep in case the change fails.

**Fix.** Meanwhile the old marks on shared images and bases move to a second byte of the guest's, which only other guests mind.
At first that missed the marks on an image that had been replaced, as a tester of the fix, a model, showed in `set-cannot-make-a-replaced-disk-read-only-or-a-base`.

**Test.** `one_change_gives_a_disk_another_use_but_not_two`, which was seen to fail first, but not for the replaced image.

**Cost.** A few more lock calls for each file that is opened.
