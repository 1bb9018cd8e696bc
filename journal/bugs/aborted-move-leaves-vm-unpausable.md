# An aborted move left a VM unpausable

**Found by** the tester of reports, a model. A guest ejected a vCPU through ACPI. Its move stood still and was cancelled. From then on every pause was
refused, and an accepted reboot never ran.

**Cause.** Under emulation QEMU's migration thread waits for ever for the vCPU that is gone. The runner waited without a limit for that thread to end,
and followed no hold meanwhile.

**Fix.** The runner waits 250 ms, and then goes on following the gate while it looks now and then. A new stream is refused meanwhile, with the reason.
A VM that has ejected a vCPU begins no stream at all: a copy would have that vCPU again.

**Test.** `holds_are_followed_while_a_stream_that_was_given_up_does_not_end`, against a played monitor.

**Cost.** Such a VM cannot move, as before, and now says why at once.
