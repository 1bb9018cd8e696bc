# A host stayed safe when its old disk became the last

**Found by** the tester of patch nights, a model.

**How it showed.** Both hosts of a move lost power. The source was called safe, and stayed so after the destination was retired.

**Cause.** An outdated copy never blocked, and a safe host was not judged again.

**Fix.** Such a copy blocks while the later one's host is silent, and "safe" is withdrawn.

**Test.** `an_outdated_disk_keeps_its_host_unsafe_once_the_later_ones_host_is_silent`.

**Left.** The operator must uncordon a host that has been called safe before recovering a VM there, since a reboot may be under way.

**Cost.** Such a source is not safe to reboot until the other host is back, or the VM is recovered or deleted.
