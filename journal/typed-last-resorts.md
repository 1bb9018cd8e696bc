# Last resorts follow from a typed cause

A source reports a `Shortfall` beside its reason. Each controller gathers these as a guest's `Evidence`, and `Setbacks::next_move`
chooses the resort anew for each try, from that, the order, the guest's rules and both hosts' releases.

| Shortfall | Raises the limit, or pauses | Restarts |
| --- | --- | --- |
| The guest's writes, or a deadline that they explain | At once | At once |
| Distance | At once | Never |
| An overrun | After three in a row, or at once under a raised limit | Never |

Allowing a restart after repeated overruns was tried, since a VM whose limit no final pause can meet otherwise blocks its drain.
But [a source that keeps stalling](bugs/repeated-stalls-restart-a-guest.md) looks the same. So that drain is blocked, and says to raise the limit.
`a_limit_that_is_always_missed_brings_a_restart_even_with_one_destination` is expected to fail: it gives the controller the very reports of
`a_destination_that_stalls_gets_no_guest_restarted`, only more of them, and a stall can last for any number. Waiting can be undone, and a shutdown cannot.

Sources up to 0.5.0 send only words. One function reads those, and only for such hosts.
