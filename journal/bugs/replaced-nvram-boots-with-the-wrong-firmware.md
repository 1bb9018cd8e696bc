# A replaced nvram booted with the wrong firmware

**Found by** the tester who followed other projects' bug reports, a model.

**How it showed.** A stopped VM's store was replaced by one of the other size. It then lost its variables, or never booted.

**Cause.** A start reused the last QEMU's code.

**Fix.** It takes the host's code for that store, so a patched OVMF is picked up too. It keeps the old code only if the host has none and
the old one fits.

**Test.** `a_start_takes_the_code_that_goes_with_a_replaced_store`.

**Cost.** Each start of a UEFI VM opens the host's firmware again. Not timed.
