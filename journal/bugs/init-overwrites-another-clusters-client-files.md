# `init` overwrites another cluster's client files

**Found by** the tester of the operator's tools, a model.

**How it shows.** Copy a cluster's `client.json` and `ca.pem` into a folder without a controller, such as a host's. Run `init` with that folder as `--dir`. It succeeds,
and replaces both without a word.

**Cause.** `Draft::begin` guards only `controller/` and `controller.toml`. `Init::run` in `cli/stillpoint/src/setup/controllers.rs` writes the other two unchecked.

**Fix.** It refuses if either exists.

**Test.** `init_replaces_no_other_clusters_client_files` in `testing/system/setup/joining.rs`.

**Cost.** `init` is refused in a folder that has either file.
