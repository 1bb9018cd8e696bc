# `--remove-disk` with a request id removed nothing

**Found by** the tester of clients, a model.

**How it showed.** A mistyped path succeeded, and the disk stayed.

**Cause.** The CLI could not tell a first use from a repeat, and so skipped its check.

**Fix.** [It sends the change itself](two-disk-changes-at-once-lose-one.md).

**Test.** `a_change_of_one_disk_says_nothing_of_the_others`.

**Cost.** That of the other fix.
