# Removed marks kept a recalled guest frozen

**Found by** the tester of leads, a model. A restarted source's folder was emptied at `given`. It could never resume its guest.

**Cause.** Each daemon handed the mark over by its path before any order, though the process had that very mark mapped.

**Fix.** If the process cannot open the path, it is given the order anyway, and refuses it unless it has the mark. That needs
nothing new of the process, and holds for a destination's order to run too.

**Test.** `a_guest_is_taken_back_though_its_mark_has_been_removed`.
