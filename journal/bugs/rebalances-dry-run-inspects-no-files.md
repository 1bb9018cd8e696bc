# A rebalance's dry run inspected no files

**Found by** the model that wrote [the inspection](../doubts-of-a-dry-run.md) for drains, and listed as a known issue.

**How it showed.** The dry run listed moves that their destinations would refuse, and exited with 0.

**Fix.** It asks the destinations as a drain's does. Each refusal is in `given_up`, and the command exits with 1.

**Test.** `a_rebalances_dry_run_names_a_file_that_would_stop_a_move`.

**Cost.** A dry run can take 8 s longer. It has no doubts, so it says nothing of a destination that does not answer.
