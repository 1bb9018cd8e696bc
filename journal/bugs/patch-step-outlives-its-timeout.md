# A patch's step outlived its timeout

**Found by** the model that wrote [the last fix](one-timeout-kills-other-hosts-patches.md).

**How it showed.** A step that had left its group and cleared its environment ran on after its host had failed.

**Cause.** Orphans were found by their variables alone.

**Fix.** The command also gets a limit on file locks that is its own. Linux does not enforce it, every child inherits it, and `/proc` shows it.
A subreaper would do too, but it would have to outlive the runner, and be the command's parent. A process that has only this mark is killed, unless it or one
above it has a client on a socket, as ssh's shared connection has while another patch uses it. At first every process that listened was spared.

**Test.** `a_patch_that_overruns_is_ended_with_a_step_that_has_cut_all_ties` and `a_patch_that_overruns_is_ended_with_a_detached_step_that_listens_on_a_socket`.

**Cost.** A daemon that the patch has started on the runner's machine dies with it, unless it has a client. Such a timeout takes 0.2 s longer, in which the patch's own clients hang up.

**Left.** Nothing tells a step that has a client from a server that other patches use. `a_patch_that_overruns_is_ended_with_a_detached_step_that_has_a_client` is expected to fail.
