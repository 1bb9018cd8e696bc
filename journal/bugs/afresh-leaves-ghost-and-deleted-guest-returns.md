# `--afresh --excuse` left the lost guest, which later booted again

**Found by** the tester of the operator's tools, a model, on 0.3.0.

**How it showed.** With a host awaited after a power cut, the boot succeeded and the call failed. After `guest delete web`,
the old web was still lost, and `host recover` booted it.

**Cause.** The boot honoured the excuse. The deletion that followed was an ordinary one, and waited for the excused host.

**Fix.** The successor's record names its predecessor (`replaces`). Whichever write first shows that it has started, the
create's or an audit's, deletes that one guest.

**Test.** `afresh::a_boot_that_excuses_an_awaited_host_replaces_the_lost_guest`.
