# A stopped VM's retry could skip writes through a mapping

**Found by** reading, when [the retry](stopped-vms-retry-sends-its-whole-disk.md) was written. A program that had mapped the image could write it between two tries, and leave its ctime as it was.

**Cause.** Such a write changes the time only if it makes a clean page dirty.

**Fix.** The file is synced before each stamp, which cleans its pages. A file on tmpfs or ramfs gets no stamp, so its retry sends everything. Comparing hashes of all blocks would have read both copies whole.

**Test.** `no_stamp_outlasts_a_write_through_an_older_mapping`.

**Cost.** One sync of each image and base when a stopped VM's move begins.
