# A host without its local volume was safe

**Found by** the tester of disks, a model.

**How it showed.** The drain of a host with a lost VM's only disk succeeded.

**Cause.** An empty folder was believed.

**Fix.** The folder has a mark, and the ledger expects a lost VM's disks. See [missing folders](../missing-folders.md).

**Test.** `a_host_without_its_local_folder_is_not_safe`.

**Cost.** A new file, `.mark`, and a new field in the host's notes. A volume that is replaced on purpose needs the file `.accept-HOST`.
