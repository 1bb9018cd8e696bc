# A labelled job cannot fetch its snapshot after a move

**Found by** the tester of the clients, a model.

**How it showed.** The host with the file answered `not_here`.

**Cause.** A host knew the labels only of its own guests.

**Fix.** It asks a controller.

**Test.** `a_labelled_job_fetches_its_snapshot_from_a_host_that_the_guest_has_left`.

**Cost.** Without a controller, that fetch is still refused.
