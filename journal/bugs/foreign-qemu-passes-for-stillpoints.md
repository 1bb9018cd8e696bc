# A foreign QEMU passes for one of Stillpoint's

**Found by** the tester of the operator's tools, a model.

**How it shows.** On a host with the default `foreign_vms`, start `qemu-system-x86_64 -nodefaults -no-user-config -display none -sandbox
on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny -m 16 -name mail` by hand. `drain` calls the host safe to reboot. With `-name mail` first, the
drain is blocked and names that process.

**Cause.** `find` in `cli/stillpoint/src/daemon/machine/foreign_vms.rs` knows its own QEMUs by their first six arguments, none of which is peculiar to Stillpoint.

**Fix.** A QEMU with a machine is ours only if its parent is a supervisor, which holds for those of every release.

**Test.** `a_vm_with_our_arguments_is_ours_only_under_a_supervisor` in `cli/stillpoint/src/daemon/machine/foreign_vms.rs`.

**Cost.** The search also reads the parent of each such QEMU. Not timed.
