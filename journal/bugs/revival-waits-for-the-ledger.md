# A revival waited for the ledger

**Found by** a tester of the core's fixes, a model, in the change that gave a revival a witness. Its script was lost, and the bug was staged again in the simulator.

**How it showed.** The source's process dies sealed while the hosts are cut from each other and the ledger is down. Both reach a controller, and the guest stayed stopped until the ledger was back.

**Cause.** The destination told its source only directly, although any other word also goes through a controller.

**Fix.** It goes that way too. The controller asks the source itself, even if that has finished, and a recorded word does not count as a witness.

**Test.** `a_controller_without_a_ledger_finds_a_witness_for_hosts_that_are_cut_from_each_other`.
