# A recovery asked a refusing host again before an avoided one

**Found by** the testers of tools and of VMs, two models, the second as `afresh-asks-a-refusing-host-thrice-and-no-avoided-one`. A VM was lost in a drain with `--avoid`, and the one other host could not start it.
`host recover` asked that host three times, and failed.

**Cause.** A boot afresh shunned refusers and avoided hosts as one set. Once that covered all hosts, it took the emptiest.

**Fix.** If that choice is a refuser, it chooses again and shuns only those.

**Test.** `a_lost_vm_goes_to_an_avoided_host_if_the_other_cannot_prepare` in `testing/system/cluster/vms/hook.rs`.

**Cost.** None. The test was seen to fail first.
