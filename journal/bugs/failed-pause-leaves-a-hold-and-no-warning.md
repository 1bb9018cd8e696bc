# A failed pause left a hold, and no warning

**Found** by the tester of clients, a model. A pause through a host lost its reply, and the guest moved; or the token
was revoked meanwhile. The guest stayed paused, and the CLI said nothing of it.

**Cause.** The withdrawal was refused with `not_here` or `unauthorized`, and the client took that for a confirmation.
The CLI also gave a withdrawal only 0.2 s, since it must end in 2 s.

**Fix.** A first one only made the CLI print the command that ends the hold. Now the hold ends:

- A host passes a withdrawal on to a controller if the guest has left. Controllers take only those that name a try or an
  automatic id, which another host cannot guess.
- A server remembers its latest pauses by token. A token that has lapsed since opens the withdrawal of one of those, once.
- The CLI hands what it still owes to a process of its own, which tries for up to 12 hours.

**Test.** `a_failed_pause_is_withdrawn_after_the_cli_has_ended_and_the_guest_has_moved` among the cluster tests, and
`a_token_that_is_revoked_during_a_pause_can_withdraw_that_pause_and_no_other` in `engine/http`.

**Cost.** A new call, `withdraw_for_client`, which a controller of 0.3.0 refuses; the host then says `not_here` as before.
A hash for each pause of the Rust client, and under 1 MiB a server. A process that outlives a failed command.

**What is left** takes a second fault: the caller's machine dies too, or the token lapses and the server restarts.
[A server cannot know that its answer arrived](../limit-lost-answers.md).
