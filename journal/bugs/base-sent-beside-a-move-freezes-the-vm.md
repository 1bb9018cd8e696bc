# A base that was sent beside a move froze the moving VM

**Found by** the tester of the operator's tools, a model.

**How it showed.** One VM's local disk and another's base had the same name, and both VMs moved to one host. The base took the name first, and the first VM ran nowhere.

**Cause and fix.** As for [an upload](upload-beside-a-move-freezes-the-vm.md). The clone's move now aborts.

**Test.** `no_base_arrives_under_a_name_that_a_move_has_claimed`.

A controller that has heard of the first move now refuses the second at its start, naming the disk. The tester's script stops at that refusal, which is right.

**Cost.** The second of two such moves is refused, or aborts.
