# A damaged note boots a VM that had powered off

**Found by** a model that looked for twins of [a flipped bit in the stops](flipped-bit-undoes-a-stop.md).

**How it showed.** By reading. A supervisor's note of a power-off that no daemon has seen was ignored if it did not parse. With a flipped key it replaced the guest's stops with none. A stored withdrawal had no checksum either.

**Cause.** Neither file had a checksum, and an error passed for no note.

**Fix.** Both have one. A damaged note gives the hold of doubt, and so does one that cannot be read after a reboot. A damaged withdrawal is logged and not sent.

**Test.** `such_a_vm_is_held_if_the_note_of_its_power_off_is_damaged`.

**Cost.** One field in a host's answer. A supervisor of 0.6.0 still writes no checksum.
