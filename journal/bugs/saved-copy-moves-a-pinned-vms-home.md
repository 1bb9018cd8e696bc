# A saved copy moves a pinned VM's home

**Found by** the tester of features in combination, a model.

**How it showed.** A VM that was pinned to its destination was recovered on the source of its last move.

**Cause.** A lost guest was always recorded on the host with its saved copy.

**Fix.** It stays on the host where its move is known to have landed.

**Test.** `a_saved_copy_leaves_a_guest_the_home_to_which_it_has_moved`.

**Cost.** None known. No field or refusal is new.
