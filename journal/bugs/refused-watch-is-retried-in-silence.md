# A refused watch or compaction was retried in silence

Found by a model that read the etcd client. With etcd's authentication on and a user who may read only Stillpoint's keys, etcd refuses the watch.
The controller's view stood still, and nothing said why. A refused compaction let the store grow unseen.

**Cause.** Both loops dropped their errors, and the reason for a cancelled watch was not decoded.

**Fix.** A refused watch is logged once, and calls that time out name it until a watch works again. Each compaction that fails is logged, unless
another controller had gone further.

**Test.** `returns::a_watch_that_etcd_refuses_is_named_as_the_trouble` in `engine/etcd`. The compaction's log line has no test.

**Cost.** None.
