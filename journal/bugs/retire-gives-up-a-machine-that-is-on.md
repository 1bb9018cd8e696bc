# `host retire` gave up a machine that was on

**Found by** the testers of leads and of the operator's tools, both models.

**How it showed.** Kill only a host's daemon, or cut the host off while its switch says "on". `host retire` succeeded, and its running guests were listed as `lost`.

**Cause.** It asked only whether a daemon is heard. The first fix left it so, because operators retire machines that are on after a drain or a reinstall.

**Fix.** Unless the host is fenced or known to be empty, it meets `check_has_been_off` in `fencing/word.rs`, as a recovery does. Nothing tells a reinstalled machine
from one whose daemon is dead, so `--has-been-off` overrules the sign.

**Cost.** A script that retires a dead host only after its reinstall needs that flag. A retirement waits 1.5 s for the knock, and up to 5 s for a switch that does not answer.

**Tests.** `a_host_is_retired_and_recovered_only_once_its_guests_have_ended`, and the simulator's scripts in `fencing/words.rs`.
