# Raising the ledger's format

## The problem

Format 3 has records that a controller of 0.4.0 would skip, or rewrite without their new fields. That release checks the format only
when it loads the ledger. So one that runs, or is frozen, would go on writing after the format was raised.

## Shutting it out

| Option | Verdict |
| --- | --- |
| Delete its member's key | It signs in again. |
| Begin an incarnation | It works, but costs a gathering, and ends every open copy. Not built. |
| **Change the layout's version within the incarnation** | Chosen. |

Each request to etcd requires the value `1 INCARNATION`. The gate changes that to `2 INCARNATION`. For 0.4.0 every request then fails, its
watch ends, and it refuses to open the ledger again. A new controller's request fails once without effect, and is sent again.
The change requires that no doubt was cast meanwhile, which it would hide. It also rewrites `answer`, so a frozen old controller cannot
begin an incarnation over it. Only then is the format's record raised.

## When

| Option | Verdict |
| --- | --- |
| When every live member is new | An old one that restarts is off the list after 2.5 s, and would be locked out. |
| Only on a command | Safe, but every upgrade would end in refusals until somebody read the manual. |
| **When each one that was seen old has come back new** | Chosen. The format's record lists them. `--upgrade-ledger` overrides it either way. |

One that is down before the first new controller starts is never seen. So the gate waits for 30 s, and then [asks the hosts](bugs/format-is-raised-while-an-old-controller-is-down.md).
Each controller keeps beside its keys that the cluster was upgraded, so a lost or restored ledger is raised again at once.
An empty ledger counts as a new cluster's if its controller has never had a host. So a fresh controller that reaches a mixed cluster's
lost ledger first shuts out the old ones.

`packaging/check-mixed --only "the format"` stops and then freezes a real 0.4.0.
