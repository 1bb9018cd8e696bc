# A started VM skipped its host's new hook

**Found by** the tester of VMs, a model.

**How it showed.** A host got a hook and another folder. A VM that was already there used neither, even after a shutdown.

**Cause.** A supervisor kept the settings of its launch.

**Fix.** A daemon sends its own to each supervisor that it adopts, and the next start or change uses them.

**Test.** `a_change_has_the_settings_of_the_hosts_present_daemon`.

**Cost.** One more call to each supervisor that a daemon adopts. That call, `Settings`, is new.
