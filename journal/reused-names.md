# Stamps and reused names

## The problem

Every guest's epochs began at zero. So `resume web --epoch 1`, meant for a guest that has since been
deleted, ended the first hold of the next `web`. The same went for renewals and wakes.

## Options

| Option | Fails when |
| --- | --- |
| Require `guest_id` with every stamp | Every released script breaks. |
| Start every guest at a random epoch | People type 13 digits for every guest, and scripts that wake a new sleeper with epoch 1 break. |
| Start above the last guest's last epoch | That guest was lost, so its last epoch is unknown; or the ledger was. |
| Start from the wall clock | A clock goes back. |
| **Start at a random epoch only if the name may have been used** | The ledger is lost, and no host knows of any guest. |

The start is drawn from 2^40 to 2^43, below the gate's 44 bits and well within what JSON readers hold
exactly. An old stamp then matches a given hold with a chance of about 1 in 8 × 10^12.

That needs one bit for each name, for ever, in bounded room. A wrong "used" only costs long numbers,
so the ledger keeps 32 bits of each name in 4,096 buckets of 256, and a full bucket counts as using
all its names. In the test, none of the first 700,000 names was taken for used. A name is written when
its guest's record is trimmed, so creates and deletes write nothing more.

Hosts give a lost ledger only 12 hours of deletions. Rather than have them carry every name, a ledger
that learns of a guest that it had forgotten treats all names as used from then on.
