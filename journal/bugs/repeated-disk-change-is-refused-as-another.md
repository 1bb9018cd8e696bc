# A repeated change of a disk was refused as another

**Found by** the tester of clients, a model.

**How it showed.** The same `--add-disk --request-id` failed once another disk had been grown.

**Cause.** The CLI sent the whole list of disks as it was by then.

**Fix.** [It sends the change itself](two-disk-changes-at-once-lose-one.md).

**Test.** `a_change_of_one_disk_says_nothing_of_the_others`.

**Cost.** That of the other fix.
