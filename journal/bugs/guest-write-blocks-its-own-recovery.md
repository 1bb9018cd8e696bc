# What a guest wrote could block its recovery

**Found by** the tester of VMs, a model. A guest wrote a qcow2 header to the start of its raw disk. Once it was lost, `guest recover --afresh` was refused for good.

**Cause.** The guard against a qcow2 image that is given as raw guesses from the content. It ran for every start but a move's.

**Fix.** It runs only when an operator defines a VM. The controller tells the host which lost guest a new one replaces, and a copy from a file is not checked either.
A mark on the file itself was rejected: it would outlive the content, and not all shared storage keeps one.

**Test.** `what_a_vm_has_written_to_a_raw_disk_does_not_block_its_recovery`.

**Cost.** A new optional argument in the hosts' `create` call. A host or controller of 0.3.0 ignores or omits it, and refuses as before.
