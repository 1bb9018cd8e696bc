# A resume in a VM's move put all its RAM in the final pause

**Found by** the tester of moves, a model, in [the fix for a lost write](emulated-vm-loses-a-write-in-a-move.md).

**How it showed.** An emulated VM of 8 GiB has once had a snapshot. It is paused as a move begins, and resumed in it. The final pause read all its RAM, and the move aborted.

**Cause.** After any stream, the supervisor assumed for good that QEMU's dirty log might still be on, which puts every page in doubt.

**Fix.** It stops assuming that once QEMU has cleared the stream away, as `query-yank` shows, and the guest runs.

A VM that has not run between two streams does inherit the log. The supervisor then does what QEMU does at the start of a log: it flushes the vCPUs' TLBs, after QEMU's first look at the log and before the guest runs.
QEMU has no command for that. But it flushes them whenever it rebuilds its memory map, so the supervisor writes q35's PAM registers with the values that they have. If the monitor's answers cannot be read, all RAM stays in doubt.

**Test.** In `cluster::vms::memory`, `a_vm_that_has_run_since_its_last_stream_is_not_wholly_in_doubt` and `a_vm_that_has_stayed_paused_since_its_last_stream_is_not_wholly_in_doubt`.
`a_vm_that_is_resumed_in_its_second_move_arrives_with_every_write` shows that the flush works: with the write sent to another port, it fails with "memory differs".

**Cost.** Five calls to the monitor. A resume at the very start of such a move waits until QEMU has set up its stream.
