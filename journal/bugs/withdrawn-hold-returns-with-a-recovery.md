# A failed pause's hold comes back with a recovery

**Found by** a model that read the code, as a twin of the undone resume.

**How it showed.** A pause took its hold, which was copied, and its answer was lost. The host was cut off from its neighbours before the
withdrawal, and then died.

**Cause.** The daemon dropped its withdrawal once the guest had confirmed it, copied or not.

**Fix.** It keeps sending one whose answer says `durable: false`, in turn with the others, so it also reaches the successor.

**Test.** `a_failed_pause_leaves_no_hold_although_its_withdrawal_was_never_copied`.

**Cost.** A daemon goes on sending such a withdrawal until it is durable.
