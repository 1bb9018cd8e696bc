# A second conversion to etcd imported nothing

**Found by** the tester of tools, a model, by reading. A controller went back from etcd to its embedded ledger, and was converted again. The events in between were gone.

**Cause.** `ledger.imported` still said that the import was done. Without it, the import would still have skipped each segment whose number etcd had.

**Fix.** A start on the embedded ledger removes that file. The import appends the events that follow the last one which etcd has.

**Test.** `a_second_conversion_adds_the_events_since_the_first` in `testing/system/setup/released.rs`.

**Left.** Imported events are listed before all of etcd's own, also before those of its first use. Going back takes none of etcd's events along.

**Cost.** None. The test was seen to fail first.
