# A resume in a VM's move put all its RAM in the final pause

**Found by** the tester of moves, a model, in [the fix for a lost write](bug-emulated-vm-loses-a-write-in-a-move.md).

**How it showed.** An emulated VM of 8 GiB has once had a snapshot. It is paused as a move begins, and resumed in it. The final pause read all its RAM, and the move aborted.

**Cause.** After any stream, the supervisor assumed for good that QEMU's dirty log might still be on, which puts every page in doubt.

**Fix.** It stops assuming that once QEMU has cleared the stream away, as `query-yank` shows, and the guest runs.

**What stays.** A VM that has not run between two streams does inherit the log. If it is resumed in the second and then idles, the final pause still reads all its RAM.

**Test.** `cluster::vms::memory::a_vm_that_has_run_since_its_last_stream_is_not_read_whole_in_the_final_pause`.
Beside it, `a_vm_that_has_stayed_paused_since_its_last_stream_is_not_read_whole_in_the_final_pause` is expected to fail.
