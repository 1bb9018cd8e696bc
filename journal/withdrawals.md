# A failed pause leaves no hold

## The problem

A host's answers were dropped, a pause was answered `unreachable`, and its controller was killed. On
0.2.1 the guest was still held 8 s later, and would have been for ever: the withdrawal was in that
controller's memory. Two things must be true at once. A hold that nobody was told of must end, and a
hold that somebody was told of must not.

## Why a window remains

Take a daemon that has sent the message that makes a hold lasting, and hears nothing more from
anybody. It must answer within 2 s, and then it dies with its disk. If it answers with the epoch, the
message may have been lost, and the caller trusts a hold that does not last. So it must answer with
an error. But the message may have arrived, and what the survivors see is then the same as after a
pause that was answered well, whose hold they must keep. More rounds only change which message is
the last. So a design can only make that silence unlikely, and leave word where it can.

## Options

| Option | Cost of an ordinary pause | What is left |
| --- | --- | --- |
| The hold lapses unless it is confirmed after the answer | None | A hold that was told lapses if the daemon dies. Ruled out. |
| Record each pause in the ledger first | A ledger write | Pauses wait for the ledger. Ruled out. |
| A provisional hold, confirmed before the answer | A round trip to the guest process, with the guest stopped | A fault that begins during the confirmation. Guests of 0.2.1 gain nothing. |
| Hear from the host before sending the pause | A round trip to the daemon, with the guest running | A fault that begins during the pause. |
| Store the withdrawal before giving the error | None | The store fails too. |
| Give no answer unless the withdrawal is stored | None | The same holds, with the caller told less. |

The choice is the fourth and the fifth together. The fourth has nearly the window of a provisional
hold, longer by the time that the vCPUs take to stop, and needs no new state in the authority. It also
turns a pause for a dead host into a plain `unsent`, so an outage writes nothing to the ledger.

A controller stores in the ledger, and every controller sends what [stays there](ways-to-a-host.md#a-cheaper-pause). Its own disk
would not help if it never came back. A host stores in its data folder. The error waits up to 200 ms
for that, after the outcome is fixed, and says so if the write has not ended. The write is tried until
it succeeds.

A stored withdrawal names one delivery. A repeat of the request that got its epoch has another, so a
withdrawal that is sent hours later, or by every controller, ends no hold that was told.

So a hold is orphaned only by three faults together: the path to the guest fails during the pause, the
store fails from then on, and the daemon dies before either mends.

## Measured

Three controllers on etcd, 12 guests, and 24 callers that pause for ever and withdraw only when no answer comes. Twelve
times, all that the hosts sent to one controller was dropped for 1.7 s, and that controller was then killed. One run
each, side by side on a busy machine; the new build is unoptimised.

| | 0.2.1 | Now |
| --- | --- | --- |
| Pauses granted | 8,557 | 7,899 |
| Answered with an unknown outcome | 136 | 0 |
| Holds left behind | 136 | 0 |
| Granted holds that were gone at their resume | 0 | 0 |
| Median pause and resume beforehand, one at a time, on loopback | 0.60, 0.60 ms | 0.55, 0.48 ms |

So the first round trip stopped all of these, and tests stage the stored withdrawal apart.

## Wrong guesses

- *Start the write early, when the answer is merely slow.* If the answer then comes and is passed on,
  and the daemon dies before it has erased the record, a hold that was told is withdrawn.
- *Only retryable errors need a withdrawal.* `failed` can follow a hold too, and a withdrawal that was
  itself answered `failed` was given up.
