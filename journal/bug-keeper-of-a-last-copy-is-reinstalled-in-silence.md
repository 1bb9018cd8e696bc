# The keeper of a last copy was reinstalled without a word

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** `drain` and `host list` called the keeper safe and named nothing. The reinstalled machine took its name,
and no log line named the guest.

**Cause.** Only processes and moves counted as being on a host.

**Fix.** A host lists its `last_copies`, and `drain` and `host list` name them. Its name passes to another machine only after
a retirement, which names what it gives up. The controller logs a copy that goes. The host is still safe to reboot, since the
file outlives that, and a patch night must not stop for it.

**Test.** `recovery::last_copies::a_host_that_is_safe_to_reboot_names_the_last_copies_that_it_keeps`, and the controller's
`a_name_that_stands_for_a_last_copy_does_not_pass_to_another_machine`.
