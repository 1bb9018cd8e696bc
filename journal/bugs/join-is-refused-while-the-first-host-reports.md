# `join` is refused while a new cluster's first host reports (open)

**Found by** the check of the guides, once, on a crowded machine.

**How it showed.** The first host had just been started. The second's `join` failed with `unreachable`: "the ledger has just started, and is still hearing from the hosts".

**Cause.** Not traced. The refusal may be repeated, but `join` gave up on it. No fix was tried, and no test shows it.

The guides' helper now joins all its hosts before it starts one, which avoids the bug and does not fix it. The deployment guide's own steps are unchanged.
