# A controller that restarts while it alone is cut off from etcd serves nothing (open)

**Found by** the tester of etcd and tokens, a model.

**How it shows.** Every call gets a retryable `unreachable` until the cut ends. The CLI turns to another controller.

**Cause.** It [learns of guests from heartbeats](bug-restarted-controller-serves-no-pause.md), and hosts that have a current controller call no other.

**Not built.** It would need the hosts' addresses on its own disk, or a way to pass calls to other controllers. No answer is wrong meanwhile.

**Test.** `a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_and_takes_its_snapshot` in the simulator, which is expected to fail.
