# A revocation succeeded while a host still took the token

**Found by** the design reviewer.

**How it showed.** `token revoke` exited 0 and named no host. Twenty seconds later the token deleted a guest on a host that was
cut off.

**Cause.** One host's disk was enough for success.

**Fix.** The controller calls every host that is not retired, 256 at a time. It succeeds once all have the revocation and one has
it on disk. Otherwise it answers `unreachable` with their names, and a repeat goes on from there. `host revoke` does the same,
without the revoked host.

**Test.** `a_revocation_fails_and_names_each_host_that_has_not_stored_it`. The simulator checks every host at the moment of
success.

**Cost.** While any host is silent, a revocation takes 3 s and fails, though all other nodes obey it. In a large fleet it costs a
call to each host, for up to 20 s a try. That was not measured.

**What a node that hears no ledger may do.** It cannot tell being cut off from an outage, so whatever it refuses a thief it
refuses the operator too. Each kind of call was weighed:

| Calls | After 60 s | Why |
| --- | --- | --- |
| Resumes, wakes, reads | Served | A hold must always be endable. |
| Pauses, snapshots and their files | Served | Backups are promised in an outage, and must clean up after themselves. |
| Suspends and reboots | Served | They are promised too, and mend a sick guest. It keeps its disks and its name. |
| Deleting a guest or a last copy | Refused | Nothing undoes it, and no outage needs it: a suspend stops a guest. |

A controller without a ledger does the same, and its answers do not count as word for a host. A new daemon has had no
word. `only_a_node_that_has_long_had_no_current_word_is_out_of_touch` in the simulator and
`a_node_that_is_out_of_touch_serves_commands_and_destroys_no_guest` in `engine/http` test it.

**Later.** A host that had lost only the controllers still took the token, although its neighbours knew. It now asks them for their revoked ids, and a new daemon refuses
tokens until its first heartbeat or that round has ended. It cannot verify their word, so its refusal is retryable, and ends with the ledger's.
`a_host_that_is_cut_off_refuses_a_token_that_was_revoked_meanwhile` shows that. In an outage it costs each host a call to each neighbour every 5 s, and a daemon that starts
beside silent nodes refuses for up to 0.7 s for each controller and 1 s more. A stolen host can make its neighbours refuse tokens while the ledger is away.

[The rest is a limit](../limit-unheard-revocations.md), which `a_host_that_reaches_no_other_node_refuses_a_token_that_was_revoked_meanwhile` shows. It is expected to fail.
