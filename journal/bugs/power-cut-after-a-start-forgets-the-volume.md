# A power cut just after a start forgot the VM's volume

**Found by** a model that read the code, after `a_vm_does_not_boot_the_namesake_of_its_disk_on_another_volume` had failed once on a full machine. That run's output is lost.

**How it showed.** A host lost power just after it had started its first VM from a volume. It came back without that volume, and booted the file that lay under the same path.

**Cause.** The mount point was noted in the background, after the start had been answered. The tests waited for that, but took the notes' unfinished draft for the notes.

**Fix.** A start is answered once the host's disk has the VM's mount points and the local folder's mark. It does not wait for a disk that is failing, nor for over 10 s.

**Test.** That test and two of its siblings no longer wait. They assert that the notes have the folder when the create returns.

**Cost.** The first start from each folder waits for one write of the notes. A move does not wait, since the guest runs whether or not it is answered.
