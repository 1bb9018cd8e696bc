# A dry run blocked a VM that a hook prepares

The tester of patch nights, a model, found this. The drain itself succeeded.

**Cause.** A missing file was always a refusal.

**Fix.** On a host with a hook it is a doubt.

**Test.** `a_dry_run_only_doubts_a_file_that_a_hook_may_bring`.

**Cost.** On a host with a hook, a dry run no longer fails for a file that is really missing.
