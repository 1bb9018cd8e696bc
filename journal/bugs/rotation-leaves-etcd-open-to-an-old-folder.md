# A rotation shut no old controller's folder out of etcd

**Found** by a model that read the manual's limits. A controller that was left out still read and wrote the ledger, and so did a copy of its folder.

**Cause.** etcd has an authority of its own, and every controller's folder has that authority's key.

**Fix.** `keys finish` [rotates that authority too](../rotating-etcds-authority.md). That entry has the options.

**Cost.** Each member restarts three times, and `finish` takes about 40 s where it took under one. It refuses while a member is down, unless etcd is left out.
A controller that was left out no longer learns from etcd that [its tokens are dropped](dropped-token-rules-through-a-left-out-controller.md). It has no ledger, and no host admits it.

**Left (open).** The same folder still signs [the record](../signed-record.md). An etcd of fewer than three members, or of the operator's own, keeps its authority. `finish` says both.

**Test.** `a_rotation_shuts_an_old_controllers_folder_out_of_etcd_and_keeps_the_ledger_up` in `testing/system/setup/etcd_keys.rs`. Its first check was a marked test before.
