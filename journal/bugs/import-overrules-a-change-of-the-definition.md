# An import overrules a change of the domain's definition

**Found by** a tester, which is a model, on 0.6.0. A domain that was deleted during an import was defined again, with autostart. One that was defined again stayed bootable beside the imported VM. A snapshot that was taken meanwhile kept the bar, and a revert brought it back.

**Cause.** The undo fell back on the record's XML. Nothing looked at the definition after the first step, or at snapshots.

**Fix.** An import never defines what has been removed. `Confirm` requires the bar, and that no reset or reboot came. The undo lifts the bar in snapshots too.

**Test.** `an_import_minds_what_others_do_to_the_definition`.

**Cost.** A guest that resets itself during the copy fails the import, which can be repeated.
