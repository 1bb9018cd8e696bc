# A recovery started its guest on a machine that was shutting down

**Found by** the tester of patch nights, a model, as a lead. The test confirmed it.

**How it showed.** A shutdown began while its host was fetching a saved copy. It found no guest's process, so it did not wait. The
guest then started there and its saved copy was used up, so the shutdown would have lost it for good.

**Cause.** The host looked for a shutdown only when it reserved the room. A restore from a slow disk had the same gap.

**Fix.** It looks again just before it starts any guest's process, which a shutdown counts from then on. The recovery is refused
with `no_capacity`, or goes to another host. A keeper that shuts down during the fetch needs nothing: the copy stays on its disk.

**Test.** `a_recovery_starts_no_guest_where_a_shutdown_has_begun_during_its_fetch`, in the simulator.

**Cost.** The fetch is wasted.
