# A stopped VM stays lost if its host is back before the others

**Found by** the tester of the operator's tools, a model.

**How it shows.** Take four hosts, one of which has some guest with `--restart on-failure`. On another, pause a VM without a ttl, resume it, and run `guest shutdown
--force --timeout 1s`, which says `durable: true`. Cut the power of all hosts 2 s later. Start the VM's host, and the others 6 s after it. The VM is still `lost` 45 s
later, and `guest start` is refused. If its host comes last, it is `stopped`. The same happens without the pause, and after a rest of 12 s, if its host's data folder is
empty.

**Cause.** `was_left_off` in `control/controller/src/guests/left_off.rs` drops the errors of silent keepers, and the host's own disk lags. So it answers "not off", on
which `tend_restart` ends.

**Fix.** While the hosts that answer cannot vouch for the stops and another is silent, the controller goes on asking.

**Test.** `a_stopped_vm_returns_although_its_host_is_back_before_the_keepers_of_its_stops`.

**Again,** when that test failed once by chance. A host that has been called silent is no longer a neighbour, so nobody was asked, and the answer was "not off".
Such a host now counts as one that has not answered. `a_stopped_vm_returns_although_the_hosts_with_its_stops_have_been_called_silent` failed without that.

**Cost.** The controller goes on asking while such a host is silent.
