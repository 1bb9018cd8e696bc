# No test had a real daemon meet a foreign QEMU

**Found by** a review of the known bugs of 0.5.0.

**How it showed.** Labs and the setup tests set `foreign_vms` to `ignore`, so that guard of P7 ran only against a made-up `/proc` and in the simulator.

**Cause.** A daemon sees every process of its machine, so other tests' QEMUs could block its drains.

**Fix.** The test gives a daemon with default settings a process namespace, and starts a QEMU in it. The product needed no change, so there is no cost.

**Test.** `a_host_is_not_safe_to_reboot_until_a_foreign_qemu_has_ended`

**Cost.** None.
