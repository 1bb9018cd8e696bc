# The census hid the oldest hold

Found by the second tester of leads, a model. Of three controllers only one named the guest with the oldest hold. The
others named none, or a younger one.

**Cause.** Holds come with heartbeats, and each controller hears only its share of the hosts.

**Fix.** Each controller puts its hosts' oldest hold into the record that it rewrites twice a second. The census takes
the oldest of all.

**Test.** `monitoring::every_controller_names_the_oldest_hold` among the cluster tests.

**Cost.** A new optional field in a controller's record, and a walk over its hosts twice a second. A controller of 0.3.0
shares nothing.
