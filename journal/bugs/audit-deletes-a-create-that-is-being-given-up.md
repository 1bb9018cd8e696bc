# The audit deleted a create that was being given up

**Found by** repeating the audit's storm, in one run of about 100. The bug was in the drill.

**How it showed.** After the storm, the deletion of a listed guest was refused as `unreachable`: "the ledger has just forgotten the guest".

**Cause.** The controller had been killed during a create, and the storm's last fault brought that disk back. Such a create is listed until its grace has passed, since it may still
start. The deletion waited for it, and was then refused in a way that may be repeated. The drill demanded success at the first try.

**Fix.** After the storm, the audit waits for listed guests whose create was never acknowledged, and fails if one has no process after 30 s. Each list and deletion must still succeed at once.
The first version waited for any guest without a process. A checker, a model, showed that this hid a deleted guest in a list, and proposed the present one.
