# `host recover` undoes a durable stop after an unrecorded restart

**Found by** the tester of the operator's tools, a model.

**How it shows.** Take six hosts, and a guest of 512 MiB with `--restart on-failure` on host A. Let B be the one host that is no neighbour of A, and C another neighbour
of B. Cordon all but B, and cut A, B and C off from the other hosts. Kill the guest's process. As soon as its new process appears on B, cut the three off from the
controller too, so that the ledger still lists it on A. Pause it without a ttl through B, which answers `durable: true`. Cut the power of the three, retire them, uncordon
the rest, and run `host recover A --powered-off A,B,C`. The guest runs, with no hold. If the start had been recorded, it returns paused.

**Cause.** `replace_lost` in `control/controller/src/guests/afresh.rs` takes `survey.last_stops` as it is, so A's keepers vouch for the old copy. Only a restart's
`Sequel` doubts the stops because of hosts that were told to start the guest. That doubt looks at `survey.off`, which leaves retired hosts out.

**Fix.** Every way back asks `Survey::generations`, which counts an order to start as obeyed while its host is off, excused or retired.

**Test.** `stops_are_in_doubt_after_an_order_to_restart_until_that_host_answers`.

**Cost.** More guests come back held, and need a `guest resume`.
