# An interrupted console exits with 0 and drops its input

**Found by** the tester of clients, a model.

**How it shows.** Pause a VM, and run `guest console VM < FILE` with 35 KB. Send it SIGTERM after 3 s, and resume the VM. It
has exited with 0, and the file's end is never typed. `docs/cli.md` gives 1 for an interruption.

**Cause.** `attach` in `cli/stillpoint/src/client/guest/console.rs` takes an interruption for success. `read_keys` likewise
takes a read error for the end of the input.

**Fix.** Both fail, unless a person is typing or all input has been sent.

**Test.** `a_console_that_is_interrupted_before_the_end_of_its_input_fails` in `testing/system/cluster/vms/used_ids.rs`.

**Cost.** Such a console now exits with 1.
