# A rebooted host says that its dead guest has moved

**Found by** the tester of a record with VMs, a model.

**How it shows.** Move a guest from `host-0` to `host-1` and back. Cut the power of `host-0`, and start it again. The guest is
lost there. Asked for it, `host-0` says `not_here` with `moved_to` naming `host-1`, and `host-1` names `host-0`.

**Cause.** A move's entry in the notes' `departed` (`node/host/src/attempt/play.rs`) stays when the guest comes back, and
`not_here` in `node/host/src/commands.rs` answers from it.

**Fix.** The entry goes when the guest is noted as a resident again.

**Test.** `a_host_on_which_a_guest_has_died_does_not_say_that_it_has_moved`.

**Cost.** None known. No field or refusal is new.
