# A dry run passed local disks that could not move

The tester of patch nights, a model, found this. The drain was then blocked by a file of the same name, another base, or an
internal snapshot.

**Cause.** The inspection skipped local files.

**Fix.** Destinations look at names and bases, and sources at snapshots. Comparing bases by size alone was tried, and missed two
empty images of different capacities. The first MiB counts too; a later difference goes unseen.

**Test.** `a_dry_run_names_the_local_files_that_would_stop_a_move`.

**Cost.** A dry run reads more of each VM's files, among that the first MiB of each local base. Not timed.
