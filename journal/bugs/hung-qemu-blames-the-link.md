# The move of a hung QEMU blamed the link

**Found by** the tester who checks the record of requests, a model.

**How it showed.** A VM's QEMU hung. On an idle link its moves aborted with "the deadline came while waiting for its turn at the link", or with "0.0 MiB are left" if the stream had begun. A drain's blocker repeated that.

**Cause.** `out_of_time` took "nothing sent" for a wait at the link, and all else for a guest that writes too fast.

**Fix.** If the destination has all that the machine wrote, and the machine has written nothing at all or nothing for 0.5 s, the reason names the hypervisor. The daemon sees this by itself, so it needs nothing new of a supervisor. No move ends sooner or later for it.

**Test.** `cluster::vms::faults::an_aborted_move_hides_no_hang`, and `a_machine_is_blamed_only_while_the_link_has_nothing_to_carry` in the transfer crate.

**Cost.** None. [The move still lasts its deadline](move-of-a-hung-qemu-lasts-its-deadline.md).
