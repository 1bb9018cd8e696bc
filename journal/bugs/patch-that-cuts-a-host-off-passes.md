# A patch that cut a host off, or left its local folder read-only, passed

**Found by** a tester, which is a model. Every host was `done`. Seconds later none reached a controller, or none could make a disk.

**Cause.** A turn ended on the controller's call to the host, and the host's trial wrote nothing.

**Fix.** The trial sends a heartbeat and writes a file in the local folder. Either failure is a new problem, which keeps the turn open.

**Test.** `a_host_whose_heartbeats_no_longer_arrive_is_not_done`. The folder has no test in the project.

**Cost.** One heartbeat and one synced write for each turn. A daemon of 0.6.0 makes neither.
