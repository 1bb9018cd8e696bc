# An old mark on a former keeper drops later stops

**Found by** a tester, which is a model.

**How it showed.** A host stood in for a silent keeper, and restarted while its copy was marked as busy. After a later power cut of the site, a durable hold was gone.

**Cause.** Nobody refreshes the copy of a former keeper, and a recovery dropped every stop that any marked copy lacked.

**Fix.** A mark counts only if it may stand for a copy newer than the newest: it is on a present keeper, and not of an earlier edition and epoch.

**Test.** `an_old_mark_on_a_former_keeper_drops_no_later_stop`.

**Cost.** None.
