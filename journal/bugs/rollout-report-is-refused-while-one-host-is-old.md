# A rollout had no report while one host was old

**Found** by the tester of tools, a model. In an upgrade from 0.4.0 on etcd, `rollout report` exited 3 and showed nothing until the last host was upgraded.

**Cause.** The event log needs the ledger's new format, and the CLI did without the log only if that had no such night.

**Fix.** It shows the rollout's own record, and says why the events are missing.

**Test.** `a_rollout_has_a_report_before_the_ledger_has_a_log` in `testing/system/cluster/events/verdicts.rs`.

**Cost.** None known. It only removes a refusal.
