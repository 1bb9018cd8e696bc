# `keys finish` shut out a controller that had never started

**Found** by the tester of clients, a model. A folder from `add controller` became useless without a word.

**Cause.** `add controller` works on files alone, and the ledger lists a controller only from its first start.

**Fix.** The command leaves a note in the folder from which it takes the keys. `finish` collects those from all controllers, and names each address
that has never been a member's. A note lapses with the keys that it names.

**Test.** `finish_names_a_controller_that_was_added_elsewhere_and_never_started` in `testing/system/setup/left_out.rs`.

**Left.** Nothing knows of a folder that 0.5.0 made, or that was made from a backup.

**Cost.** `finish` stops for such a folder until you leave it out. A node's report of its keys has a new field, `added`.
