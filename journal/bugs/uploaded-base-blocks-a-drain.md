# An uploaded base blocked a drain

**Found by** a tester of tools, a model. No release has it.

**How it showed.** While any host was awaited after a controller's restart, one with an uploaded image was not safe to reboot: "this lost VM's only disks are here".

**Cause.** [An upload has a note](interrupted-restore-leaves-unlisted-images.md), and a note without a known VM may be that of a VM which only an awaited host knows.

**Fix.** An upload is always `orphaned`. A VM that takes the file makes a note of its own.

**Test.** `an_upload_is_no_lost_vms_disk_while_a_host_is_awaited`.

**Cost.** None known. It only removes a blocker.
