# Limit: an answer that is lost, together with whoever could say so

A server that has sent "paused" sees the same whether or not that arrived. If it ends the hold unless the caller
confirms, then a lost confirmation ends a hold that a backup relies on. More rounds only change which message is the last.
So only the caller can end a hold whose answer was lost, and if the caller dies first, only the hold's time to live does.
[The same holds one step further in](withdrawals.md#why-a-window-remains), between a daemon and the guest.

For the same reason `unreachable` must exist beside "paused" and a refusal: a daemon that hears nothing cannot know, and
must answer in 2 s. And no program answers in 2 s without CPU time, so an overloaded one can only refuse early.

## A request without a deadline

A request that a proxy has held for a minute is, byte for byte, a new one. Only its sender knows when it gave up, and
`Stillpoint-Deadline` is how it says so. Demanding the header would break every plain `curl`.

A write that a frozen etcd member applies late is conditional on all that it was decided on. So it does only what the
controller would decide again, for a call that was answered `unreachable`.

## A name that is used again

"Reboot web" under an id that the new `web` has never seen is a valid new command. To refuse it, every guest would have to
inherit the ids of all its namesakes, including those that died with their machine. A guest's id or a stamp says which is meant.
