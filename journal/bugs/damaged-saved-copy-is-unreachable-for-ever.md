# A damaged saved copy was `unreachable` for ever

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** With one byte of the header changed, a recovery advised retiring the healthy keeper. Soon the guest no
longer named its copy.

**Cause.** The controller filed every error as no answer, and the keeper left the file out of its reports.

**Fix.** A host's `invalid` is passed on as such. The keeper goes on reporting the copy as it last read it in this boot, and
has the problem `damaged_copy`, which names the file.

**Test.** `recovery::last_copies::a_damaged_copy_is_called_damaged_and_stays_its_guests`.

**Cost.** After the keeper's reboot `rescued` is null, since the header no longer says whose copy it is. The problem stays,
and `--afresh` is still refused.
