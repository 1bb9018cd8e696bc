# A QEMU with a library in /usr/local was unusable

**Found by** a tester, a model. The host said only "QEMU ended without an answer".

**Cause.** Landlock allowed a fixed list of folders for libraries, and the probe threw QEMU's standard error away.

**Fix.** The loader lists the program's libraries, and QEMU may read just those files. The probe quotes QEMU's last lines.

**Weighed.** Allowing `/usr/local/lib` misses a QEMU under `/opt`. Allowing the `lib` beside the program could open `/var/lib`, with the host's key.

**Cost.** The loader's list takes about 5 ms at each start of a QEMU. The libraries behind a wrapper script are not listed.

**Test.** `a_library_is_found_wherever_it_lies_and_named_when_it_is_missing`, which was seen to fail first.
