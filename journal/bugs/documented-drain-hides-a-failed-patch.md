# The documented drain script hid a failed patch

**Found by** the tester of tools, on 0.3.0.

**How it showed.** The script in `docs/patch-night.md`, run as written, exited with 0 when a patch failed.

**Cause.** A bare `wait` returns 0.

**Fix.** The script waits for each patch, and fails if any has.

**Test.** `the_drain_script_of_the_patch_night_page_fails_if_a_patch_does`, which runs the page's own text.

**Cost.** None.
