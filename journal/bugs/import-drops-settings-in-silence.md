# An import dropped settings in silence

**Found** by the tester of backups, a model. A portgroup, a boot order, a Secure Boot loader and a disk's `discard` left no
trace. The tester of users' reports added LUNs and serial ports.

**Cause.** Only unread elements were listed, and not attributes.

**Fix.** One table has the attributes that are read or harmless, and all others are listed. A portgroup without a VLAN is
refused, since the card could join the wrong network. Loaders are also known by their names.

**Test.** `no_attribute_is_dropped_in_silence` in `cli/stillpoint/src/client/guest/import/tests.rs`.

**Cost.** A domain with a portgroup and no VLAN is refused.
