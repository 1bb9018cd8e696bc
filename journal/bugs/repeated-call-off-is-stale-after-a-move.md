# The repeat of a resume that had called a snapshot off was refused

**Found by** the tester who checks a record of requests, a model.

**How it showed.** A resume by epoch called a snapshot off, and got 200. Its repeat got `stale_epoch` once the guest had moved, or its daemon had restarted.

**Cause.** The daemon answered from its own memory, and the guest never saw the request.

**Fix.** The daemon hands the request on to the guest, marked as served, and the guest keeps the answer as it does any other.

**Test.** `backup_faults::the_repeat_of_a_resume_that_called_a_snapshot_off_succeeds_on_any_host`.

**Cost.** One more call to the guest process. A process of 0.3.0 ignores the mark, so there the repeat is still refused after a move.
