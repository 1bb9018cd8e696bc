# Cordons that are counted, and what "safe" rests on

A host had one flag. Two jobs that drained it were both told that it was safe, and the first to finish
opened it while the second was about to cut the power. An operator's trial found this. The options below
were reasoned about, and only the ones in bold were built.

## Where a cordon lives

| Option | Trouble |
| --- | --- |
| A key for each cordon | The host must obey one version of all of them, and a placement can require one key but not a range. |
| Only in the drain's record | Records are trimmed after 12 hours, and cordons last. |
| **A list in the host's mark** | The mark grows, so it has a limit of 512. A script that drains one host 260 times and never uncordons must still work. |

A drain of 40,000 hosts cannot write its marks in one transaction, so its cordon holds from the moment of
the order and is written later. The old code told "not written yet" from "ended" by comparing stamps. With
several cordons that is wrong: another controller can write the mark with a higher stamp without having
seen the drain. So the mark names the drains whose cordons it has ended, for as long as they run.

## Which report counts

The old rule took an empty inventory from a host that knew of *a* cordon. If one cordon ends and another
begins, the host may still know only the first, with the uncordon and a create behind it on their way. The
report now counts only if the host has the mark's current stamp. The finding is written into each cordon
that stood then, so it outlives the reboot, and a later cordon cannot inherit it.

## Repeats

A list of requests in the mark has to be cut somewhere, and it was cut at eight. Each uncordon now leaves a
key of its own for 12 hours, with the cordons that it ended. A cordon needs none, since its id has its
request's hash: the repeat finds it standing, or in such a receipt. That also makes the 12 hours run from
the cordon's end. Ended drains are no longer trimmed early, and new ones are refused at a limit instead.

## Losses

A drain names a lost guest from the guest's record, and keeps the name in its own, since the guest may be
recovered or deleted a moment later. The first version missed one case. After the ledger restarts, a guest
that is missing from its host is not called lost until every host has answered, and the drain ended
meanwhile as a success. It now stays open, with that guest as a blocker.

## Two drains of one host

| Option | Trouble |
| --- | --- |
| Refuse every second drain | Two jobs that want the same host is the case that cordons are counted for, and rerunning a script is common. |
| Merge the limits for each host | Two drains with one turn each can wait for each other for ever, and packing would need a plan for each combination. |
| **One drain moves the guests, chosen when the second is ordered; refuse if neither keeps the limits of both** | It compares the lists of `avoid` term by term, so it refuses some pairs that would do. |

## Which machines carry etcd

| Option | Trouble |
| --- | --- |
| A setting on the host | The default would be wrong. |
| Compare machine ids | Every node of a lab has the same one. |
| **Compare the members' addresses with the machine's** | A member behind NAT is found only if the host advertises the same name or address. |

A lab that spans machines does put hosts and members on one address. Its hosts stand for machines of
their own, and the lab tells them so with a hidden flag.

## The rules as built: two drains of one host

One of them moves the host's guests, within the limits of both. A drain is refused with
`already_exists` if neither can:

| The new drain | What happens |
| --- | --- |
| Has every limit of the running one, or tighter ones, and neither has `--max-in-flight` or `--max-hosts-at-once` | It takes the host over. |
| Has no limit that the running one lacks, and none tighter. If it has one of those two, all its hosts are the running one's. | It waits for the running one, and goes on by itself if that is cancelled. |
| Otherwise | It is refused. Wait for the running one, or cancel it. |

The running drain's defaults count as its limits: a second drain with `--max-blackout 5s` waits, and its guests still stop for
300 ms at most. A limit that the new drain leaves out is the running one's. To loosen a drain's limits, cancel it and drain again.

A host whose machine shuts down does not wait for `--max-hosts-at-once` or `--max-in-flight`. Its own drain takes it
over with the running one's other limits, and sends a guest to a host in `--avoid` only if it has no other place, or three of its moves have failed over 6 s. A drain that is
ordered during the shutdown does not change that.
