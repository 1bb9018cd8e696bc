# A UEFI variable was confirmed although its write had failed

**Found by** the tester of crossed features, a model.

**How it showed.** The storage was full for a moment. The VM ran on, and its next boot lacked the value.

**Cause.** QEMU's flash only prints the error.

**Fix.** The runner takes a `disk_error` hold, and writes the whole store again at the resume. See [UEFI's variables](../uefi-variables.md).

**Test.** `a_vm_is_held_until_its_nvram_has_a_variable_whose_write_failed`.

**Cost.** Such a VM stands until it is resumed. The runner reads QEMU's standard error four times a second. Not timed.
