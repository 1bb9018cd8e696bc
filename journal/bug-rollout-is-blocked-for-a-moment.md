# Open: a rollout is `blocked` for a moment as a turn ends

**Found by** the tester of this round's last fixes, a model, in the fix that keeps the hosts of etcd's members in line.

**How it shows.** One of those hosts has another cordon. As a turn ends, the rollout names the next host as blocked by that turn. With `--wait-blocked 0s` the runner exits with 1; with 1 s it goes on.

**Cause,** by reading. The refusal is kept until the next choice.

No fix was tried. It has no test, since one that must catch that moment could fail by chance.
