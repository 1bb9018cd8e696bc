# Lists that held up pauses

Eight readers of 45,000 finished migrations took a bystander's median pause to 950 ms. Four lists at a time each held the view for 2,000
entries, and took it again at once. A pause needs the view several times. A list of all guests was also built whole, and then encoded whole.

| Option | Why not |
| --- | --- |
| An index for each filter | Costs memory, and a wide filter would still hold the view. Not built. |
| A view of persistent maps, which readers copy | Readers would never wait, but every write would copy nodes. Not built. |
| **Short slices, one reader at a time, with a fair unlock** | Chosen. The lock lets only one work anyway, and the others now wait without a thread. |

With the same 45,000 records and 8 or 32 readers, the median pause was 6 to 8 ms and the longest 49, against 2.6 and 27 with none. That is
one run on a busy machine; the 950 ms is of 0.2.1. The price is a slower list on a busy controller. The server now asks for 10,000 items at a time, and sends each part before it reads the next.

Showing a drain still takes the view once for all of its hosts.

## Asking the hosts

Since [a fix](bugs/deleted-guest-is-listed-as-living.md), each part of a list dialled each host that it names. Each figure is one run with 600,000 guests, and the target is 4 s.

| Change | The whole list, s |
| --- | --- |
| None, in earlier runs | 18 |
| A host is asked once for all parts, over the connection of its heartbeats; a part is read while the last is encoded | 5.5 |
| All hosts are asked while the parts are read | 4.9 |

It took 3 s when no host was asked. What is left was not profiled.
