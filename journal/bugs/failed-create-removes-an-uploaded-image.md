# A failed create removes a file that it did not make

**Found by** the tester of the operator's tools, a model.

**How it showed.** Give a host a `vm_hook` whose `prepare` sleeps for 3 s, for `db` alone. Create that VM there with `--disk local:db.raw,size=8MiB`. While the hook runs, upload an image of
another size as `db.raw`, with `POST /v1/hosts/HOST/images`. The upload answers `stored: true`. The create fails with "it exists, with another size, and is never
replaced", and removes the image. If a clone whose local base is `db.raw` moves in at that moment instead, the base is removed under the running clone. A file that came
before the create stays, and so does one in a shared folder.

**Cause.** `start_disks` in `node/host/src/local_disks/admit.rs` notes which paths are missing before the process starts. After a failure, `end_start_of_disks` removes
whatever has those names by then.

**Fix.** A failed create removes only a file whose time bears its guest's mark. An upload is also refused a path that a note has, so the tester's
script now ends early, with the VM created.

**Test.** `a_create_that_fails_removes_only_the_files_that_it_has_made`.

**Cost.** On a file system with coarse times, a failed create leaves its files.
