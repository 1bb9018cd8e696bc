# A restart let a cut-off host delete guests again

**Found by** the tester of etcd and tokens, a model.

**How it showed.** A host that had been cut off for a minute refused a revoked token's deletion, and took it after a restart of its daemon.

**Cause.** The minute began with the daemon.

**Fix.** A daemon that has had no word is out of touch, as a controller is.

**Test.** `a_daemon_that_has_heard_no_controller_since_it_started_deletes_no_guest`.

**Cost.** A daemon that restarts in an outage deletes no guest through its own API.
