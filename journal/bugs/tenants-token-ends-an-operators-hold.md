# A token confined to labels ends an operator's hold

**Found by** the tester of clients, a model.

**How it shows.** Pause a guest with the cluster's own token. `guest resume --epoch E` with an `admin` token that is confined
to that guest's label succeeds. `docs/api.md` allows this only to "an administrator", and does not say whether such a token
is one.

**Cause.** `Caller::command` in `wire/server/src/commands.rs` checks only the scope.

**Fix.** A token with labels overrides no hold.

**Test.** `a_tenant_of_any_scope_cannot_end_an_operators_hold`.

**Cost.** Such a token is refused that resume.
