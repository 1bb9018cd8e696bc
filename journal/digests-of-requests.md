# A ledger that has lost its receipts repeats nothing

## The problem

Hosts carried the last eight requests of a mark, of a guest's rules or of a rack, and about 1,024 migrations. After a lost ledger an
earlier one acted again. Two tests that were expected to fail showed it. A rollout forgot a resume after 64 others, with no fault at all.

A tester, which is a model, also broke the promise about the last eight. A merge of two marks put the ledger's old requests last and cut the list to eight.
The host's very last uncordon then ended a later drain's cordon. A merge now keeps both lists, and each new request drops only one. So no clock has to tell which list is the later.

## The options

A caller's id says nothing about its age. So something must be kept of every request, or new ones must be refused.

| Option | Trouble |
| --- | --- |
| A horizon: refuse every unknown id while forgotten requests are under 12 hours old | Nine cordons and a lost ledger would bar a host's uncordon for 12 hours. |
| A change names the version that it is based on | No existing program sends one. |
| Hosts carry every receipt | Up to 750,000 entries in each host's notes, in a small cluster. |
| An exact list of short hashes, and `overloaded` at its limit | At 32 KiB, a program that sets a label every 5 s would be refused with no fault. |
| A Bloom filter that is always asked, or after each restart | The same program would get `too_old` now and then. |
| **A Bloom filter that is asked only once receipts are known to be lost** | Chosen. |

Each change after a record's eighth in 12 hours also writes a witness among the receipts, which names the record's last request. A record that hosts have given back does not
match it. The filters of that time stay marked, and later requests go into a new one. Trimmed migrations go into at most 128 batches of 2,048, in the
background, so a move writes nothing more. A rollout's pauses and resumes now get receipts and digests too.

A filter has 65,536 bits, and a request sets eight. It is stored as a list of those bits until that is as long as the bitmap.
The shares are computed, and a test bounds the first three on 100,000 ids.

| Requests in a filter | Its size as text | New ids refused after a lost ledger |
| --- | --- | --- |
| 2 | 0.1 KB | None |
| 2,000 | 11 KB | 5 in a million |
| 4,000 | 11 KB | 5 in 10,000 |
| 8,640, one every 5 s | 11 KB | 3% |
| 43,200, one a second | 11 KB | 96% |

## Wrong guesses

The batches first had no witness, since they are so sparse. But 128 full ones would refuse 7 in 10,000 migrations of a healthy cluster.
They also took the time from the newest order, which one fast clock would have put ahead for good.
A witness was first written at every change, so relabelling 600,000 guests would have used up the receipts and barred every uncordon.

## What stays

A controller of 0.4.0 records no migration's order, and treats repeats in its own way. It also [drops the digests](bugs/old-controller-drops-the-digests.md) of a record that it rewrites.
Retirements and excuses of one name have only their last eight.
