# A drained host did not count towards a partition

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A rack of three lost its uplink. One host had been drained, and the other two were cut.

**Cause.** A host that was safe to reboot was left out of the silent ones, whenever it had fallen silent.

**Fix.** It counts, for its rack and for the fleet, if it fell silent within a minute of the host in question.

**Cost.** A host that hangs just as two of its rack reboot waits for an operator.

**Test.** `a_drained_host_counts_among_those_that_a_partition_silences`, in the simulator.
