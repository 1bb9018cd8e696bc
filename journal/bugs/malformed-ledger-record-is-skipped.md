# A malformed ledger record was skipped

Found by the model that reviewed the design, by reading. A controller logged a record that it could not decode, and
served without it, be it a cordon or the revocations.

**Cause.** Both the load and the watch went on after the error. Background tasks index the view unchecked, so a missing
record could also have ended every controller.

**Fix.** The controller drops its view, refuses calls with the record's name, and reads the ledger again every 2 s. So
that no input can cause that, each record is decoded once before it is written, and the write fails if it cannot be.

**Test.** `store::tests` in `engine/controller`.

**Cost.** One more decoding for each record written. Such a ledger serves nothing until it is begun anew; hosts serve
commands meanwhile.
