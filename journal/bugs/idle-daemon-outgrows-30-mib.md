# An idle host daemon outgrew 30 MiB

**Found by** CI.

**How it showed.** A host that never had a guest kept 31.9 MB resident.

**Cause.** The server builds its OpenAPI document once, to learn each route's inputs, and frees it. glibc kept those 4 MB. Each fix adds a little mapped code, which took the sum past the limit.

**Fix.** A process that drops its start-up pages also returns its freed heap. That is one call when guests have stopped coming and going; its cost was not measured.

**Test.** `an_idle_host_daemon_costs_under_30_mib_and_8_threads_even_after_a_move`, unchanged.

**Cost.** That call, which was not timed.

## Again

The same test later failed twice in two runs, with 31.6 MiB on the host that never had a guest, 26 MiB of it mapped code. That host dropped its pages
only once, 2 s after its start, and kept whatever it ran just after that. Pages are now dropped again after 16 s of quiet. The test is unchanged.
