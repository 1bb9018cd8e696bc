# A VM lowered a jumbo bridge's MTU

**Found by.** The tester of system interfaces, a model.

**How it showed.** A bridge of 9,000 went to 1,500 with its first VM.

**Cause.** A bridge takes the lowest MTU of its ports, and a new tap has 1,500.

**Fix.** The tap gets the bridge's MTU before it joins.

**Test.** `tap::tests::a_tap_leaves_its_bridge_its_mtu` in `machines/qemu`.
