# A recovery insisted on a host that refused the VM

**Found by** the tester of VM operations, a model. A host came back without its storage. `host recover` failed every time, though another host could take the VM.

**Cause.** The wish for the old host became the create's `host`, and a create tries no other than a named one. Only the host itself knows that it lacks a file.

**Fix.** After `no_capacity` from the old host, the create is made again without a host, unless the caller named one or the guest is pinned. If no other takes it,
the answer is the old host's refusal.

**Test.** `a_vm_whose_old_host_refuses_it_is_booted_on_another`.

**Cost.** The old host may be asked twice.
