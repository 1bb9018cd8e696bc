# An export runs a VM on a replaced image

**Found by** a tester, which is a model, on 0.6.0. After a rename over its image, the exported guest went on in the same boot on the other file, and a flushed block read as zeros.

**Cause.** libvirt was given paths, and nothing compared them with the open files.

**Fix.** Each path must lead to a file that the supervisor has open: in the dry run, before the record, and again once libvirt's QEMU has opened them. The import's check does the opening.

**Test.** `an_export_refuses_a_replaced_image_and_leaves_a_paused_domain_its_locks`.

**Cost.** A read-only image that was replaced by a true copy is refused too.
