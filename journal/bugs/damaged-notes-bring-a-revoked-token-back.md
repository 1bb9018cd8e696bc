# A damaged last line of the notes brings a revoked token back

**Found by** a tester, which is a model.

**How it showed.** A host rebooted with one bit flipped in the line that had a revocation. It took the token, and logged nothing.

**Cause.** Any last line that did not parse passed for a torn one.

**Fix.** Only a line that lacks its end, or has a run of zeros, is torn. In either case the host keeps what the sound lines have, takes no token until a controller has confirmed its list, and proves no abort from those notes.

**Test.** `no_damage_to_the_last_line_of_a_hosts_notes_brings_a_revoked_token_back`.

**Cost.** After a torn line too, the host's own API waits for a controller. It has just booted then, and has no guests.
