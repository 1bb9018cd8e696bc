# A repeat by name acts on a later guest

**Found by** a model that listed the exceptions to the guarantees.

**How it showed.** A guest was suspended by name, deleted, and made again. The repeat of that suspend stopped the new guest. So it did one that was booted afresh.

**Cause.** A guest's memory of requests ended with it.

**Fix.** A create asks the last namesake's host and its neighbours for their copies of its stops. The new guest inherits
[the filters](../what-a-successor-inherits.md) in those, and nothing else.

**Test.** `a_repeat_by_name_does_not_act_on_a_later_guest`.

**Cost.** Such a create takes up to five more calls, and waits up to 0.5 s for them. Each host keeps the copies of up to 256 deleted guests.

**Left.** The create goes on if none of those hosts has the copy, since a name would otherwise be barred for 12 hours by a dead machine
(`a_repeat_by_name_does_not_act_on_a_guest_that_was_made_while_the_keepers_were_away`, which is expected to fail).
