# Last resorts follow from a typed cause

A source reports a `Shortfall` beside its reason. Each controller gathers these as a guest's `Evidence`, and `Setbacks::next_move`
chooses the resort anew for each try, from that, the order, the guest's rules and both hosts' releases.

| Shortfall | Raises the limit, or pauses | Restarts |
| --- | --- | --- |
| The guest's writes, or a deadline that they explain | At once | At once |
| Distance | At once | After three in a row |
| An overrun | After three in a row, or at once under a raised limit | After three in a row, towards two hosts; or after six |

Refusing every restart for overruns was tried. A VM with a limit that no final pause can meet then blocked its drain for good,
though its owner had allowed the restart.

Sources up to 0.5.0 send only words. One function reads those, and only for such hosts.
