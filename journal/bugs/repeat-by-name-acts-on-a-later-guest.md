# A repeat by name acts on a later guest

**Found by** a model that listed the exceptions to the guarantees.

**How it showed.** A guest was suspended by name, deleted, and made again. The repeat of that suspend stopped the new guest. So it did one that was booted afresh.

**Cause.** A guest's memory of requests ended with it.

**Fix.** A create asks the last namesake's host and its neighbours for their copies of its stops. The new guest inherits
[the filters](../what-a-successor-inherits.md) in those, and nothing else.

If most of those hosts are silent, and the last host has shown no copy, the create is refused as `unsent`. One dead machine thus bars no name, and neither do retired or fenced ones.
A first try counted only the present neighbours, among which a silent host never is.

**Tests.** `a_repeat_by_name_does_not_act_on_a_later_guest` and `a_name_is_not_used_again_while_most_who_know_its_requests_are_away`.

**Cost.** Such a create takes up to five more calls, and waits up to 0.5 s for them, or 3.5 s if most are slow. Each host keeps the copies of up to 256 deleted guests.

**If every record is gone,** the later guest takes any id of a caller's own for one of its namesake's, and refuses it for 12 hours unless it has a current `seen_epoch`
(`a_repeat_by_name_does_not_act_on_a_later_guest_although_every_keeper_has_lost_its_disk`).

A missing copy is no evidence of that, since hosts drop those of guests that served nothing. Refusing then would hit every backup that reuses a name. So each host says if it began without a file, and how long ago.
The records count as gone if every host that answers began after the controller saw the deletion. Both times are on steady clocks.

**Left.** The repeat acts if such a host's daemon or the controller has restarted since, if the hosts that answer never kept the copy, or if they have dropped it for 256 later ones.
