# A host with its new certificate started on the dropped tokens

**Found** by a tester of keys, a model. The host died between its renewal and the drop, and came back in an outage of the controllers.

**Cause.** It doubted old tokens after a start only while its own certificate was old.

**Fix.** It [doubts them](../doubting-keys.md) after a start in any open rotation, and for good once `finish` has begun.

**Test.** `a_host_that_got_its_new_certificate_and_missed_the_drop_takes_no_dropped_token` in `testing/system/setup/left_out.rs`.

**Cost.** None beyond [that of the rule](../doubting-keys.md).
