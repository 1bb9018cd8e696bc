# A cordon on an old ledger undid a host's settings

**Found by** the tester of the record, on 0.3.0.

**How it showed.** A host was down while the ledger got an old disk, and was cordoned and uncordoned. It came back with its old
label and no limit on vCPUs.

**Cause.** A merge kept the ledger's settings whenever it had any, although it had not changed them.

**Fix.** Each key has the stamp of the mark that set it. A merge takes the forgotten value, unless the ledger has set the key
since the marks' last common ancestor. Keys that 0.3.0 has set have no stamps, and go by the requests that each side has served.

**Test.** `each_setting_comes_from_the_mark_that_has_changed_it_whatever_the_clock_says`, in the controller.

**Cost.** A new field in the mark, of about 25 bytes for each key.
