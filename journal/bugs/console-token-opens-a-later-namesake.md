# A console token opens a later VM of the same name

**Found by** the tester of the clients, a model.

**How it showed.** A tenant's token ran a command in another tenant's VM, which had taken the name.

**Cause.** The token held only a path.

**Fix.** It also holds the guest's id, and its calls go there. `token sign` has no cluster to ask, so it wants the id.

**Test.** `a_console_token_does_not_open_a_later_vm_of_the_same_name`.

**Cost.** The guest must exist, and its host answer, when a token is made by name. Tokens of 0.5.0 have no id.
