# A shutdown waited behind another drain

**Found by** the tester of reports, on 0.3.0.

**How it showed.** A host was far back in the queue of a drain with `--max-hosts-at-once 1` when its machine shut down. No guest
left it, and systemd would have ended them after 30 minutes.

**Cause.** A host ordered no drain of its own if any running drain listed it.

**Fix.** If that drain counts across its hosts, the host's own drain takes the host over, with the other's limits on each move.
If the guests have no place and the drain avoids hosts, it takes over without `avoid`. The planner gives such a host room first.

**Test.** `a_host_that_shuts_down_…`, twice, in `tests/setup/going_down.rs`.

**Cost.** A shutdown can make one more host send than `--max-hosts-at-once` allows, and can put guests on an avoided host. The
alternative is their loss.
