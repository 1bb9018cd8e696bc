# Of two changes of disks at once, one was lost

**Found by** the tester of clients, a model.

**How it showed.** `--add-disk` and `--remove-disk` overlapped. Both succeeded, and the removed disk was back.

**Cause.** The CLI read the disks, and sent the whole list with no condition.

**Fix.** It sends the change itself, as `disk_edits`, and the controller applies that in its transaction. Only a controller of 0.5.0 still
gets the list. A first fix sent the edition that was read as a condition, but a repeat then still had other terms.

**Test.** `a_change_of_one_disk_says_nothing_of_the_others`.

**Cost.** A change has a new key in the API, `disk_edits`.
