# `--powered-off` is taken of a machine that answers

**Found by** the tester of the operator's tools, a model.

**How it shows.** Run a guest with `--restart on-failure` in a cluster of five hosts without switches. Kill only its host's daemon, so that the guest runs on and the
kernel refuses each dial. Once the host is `silent`, run `host fence HOST --powered-off`. It succeeds, and the guest runs on two hosts. `host retire HOST`, followed by
`host recover HOST --powered-off HOST`, does the same. The operator's word is wrong here, but the controller could have known.

**Cause.** `take_word_of_power` in `control/controller/src/fencing/api.rs`, `check_unheard` in `hosts/retire.rs` and `check_runs_nothing` in `guests/silence.rs` ask only
whether a daemon is heard. None knocks at the machine, as an automatic cut does.

**Fix.** Fences and recoveries [now knock](recover-takes-powered-off-against-the-switch.md). The test is `no_word_is_taken_for_a_machine_that_answers_a_knock`, in the simulator.

That left a host on a loopback or shared address. There the same kernel answers for a host whose processes have all ended, and a first try that counted its knock refused every true word.
If the host ran in the controller's own boot and namespaces, the controller now looks in `/proc` for its guests, by their command lines. Otherwise, or if `/proc` hides processes, the knock counts.
The test is `a_host_on_loopback_whose_guests_live_is_not_taken_for_off`.

**Cost.** A dead host in a container, whose address another host shares, needs `--has-been-off` and `--excuse`. Tests that stage a wrong word now give those.
