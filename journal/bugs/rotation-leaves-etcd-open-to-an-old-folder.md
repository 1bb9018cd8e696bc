# A rotation shuts no old controller's folder out of etcd

**Found** by a model that read the manual's limits. It is open. A controller that was left out still reads and writes the ledger, and so does a copy of its folder.

**Cause.** etcd has an authority of its own, and every controller's folder has that authority's key.

| Tried | Result |
| --- | --- |
| Replacing etcd's trusted authority while it runs | etcd 3.4.23 went on admitting the old one's client, and refused the new one's. Each member would have to restart twice, and a rotation promises to restart nothing. |
| Revoking the old certificates, or etcd's own users (by reasoning) | The old folder signs itself a new certificate under any name. |
| Having controllers send the members new keys (by reasoning) | Members know a controller only by the old authority, so they cannot tell it from the copy. |

A fix needs members that hold the nodes' keyring and take part in a rotation, and a successor for the key that signs [the record](../signed-record.md), which the
same folder has. Neither is built. The left-out controller also learns from etcd that [its tokens are dropped](dropped-token-rules-through-a-left-out-controller.md).

**Test.** `a_rotation_shuts_an_old_controllers_folder_out_of_etcd` in `testing/system/setup/left_out.rs` is expected to fail.
