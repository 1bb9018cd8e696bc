# `join` is refused while a new cluster's first host reports (open)

**Found by** the check of the guides, twice, on a crowded machine.

**How it showed.** The first host had just been started. The second's `join` failed with `unreachable`: "the ledger has just started, and is still hearing from the hosts".

**Cause.** Not traced. The refusal may be repeated, but `join` gave up on it. No fix was tried, and no test shows it.

The deployment guide and the guides' helper now join all their hosts before they start one. That avoids the bug, and does not fix it.
