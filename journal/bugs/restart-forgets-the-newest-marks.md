# A restarted daemon forgot its newest marks

**Found by** the tester of the core, a model, and by the tester of stress. After a restart the list of handoffs ran backwards, and
the next purge took the newest.

**Cause.** Marks were adopted in the order of `read_dir`, which on tmpfs is newest first.

**Fix.** Each label has a serial number, and the finished marks are kept sorted by it. Those of 0.3.0 are numbered at adoption, by
their files' times. A mark that cannot be forgotten yet keeps its place.

**Test.** `marks_keep_their_order_through_a_restart`.

**Cost.** The first start after the upgrade rewrites each mark once.
