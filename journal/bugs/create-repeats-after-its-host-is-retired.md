# A create acted again after its host was retired

**Found by** the tester who checks the record of requests, a model.

**How it showed.** A host was cut off while it started a guest, and retired. The repeat of the create started a second guest beside the first.

**Cause.** A retirement dropped the records of guests that were starting. That is right only once their host has barred the create.

**Fix.** They are `lost`, like the host's other guests. They keep their names, and booting one afresh asks for `--powered-off`.

**Test.** `a_guest_that_was_starting_on_a_retired_machine_is_lost_and_keeps_its_name` in the controller.

**Cost.** A guest that never started can be listed as lost, and the repeat of its create shows it so. The simulator's judge now has that cause.
