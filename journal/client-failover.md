# A pause in 2 s, with a frozen controller

## The problem

A frozen controller accepts connections and says nothing. A pause has 2 s in all, of which a healthy
controller may need 1.2 s while a guest switches over. So there is no time to wait for one
controller and then ask the next.

## Options

Only the last was built.

| Option | With one of three controllers frozen | Under overload |
| --- | --- | --- |
| One at a time, each to its timeout | A third of pauses are refused, until the client learns | No extra load |
| All at once | None is delayed | Three times the load, always |
| Ask the next after 400 ms | A third take 400 ms more | Once answers take 400 ms, the load doubles |
| Ask the next after 400 ms in which that server has answered **nobody** | The same | A busy server answers somebody, so no extra load |

Two deliveries of one request are safe, since the guest counts them and a withdrawal names one.
A server that answers only `unreachable` counts as silent, because a controller that is cut off from
the hosts answers just that.

When the client gives up, it cancels by request id, which ends the hold whichever delivery took it.
A repeat under that id would then get the first answer, "held", for a hold that is gone. So this one
refusal is marked as not `retryable`.

## What went wrong

- **The margin.** I gave daemons 1.5 s and the client 1.8 s. On a machine with a load average of 250,
  two of 4,000 pauses that ran into that limit returned after 2.008 s and 2.028 s, because the
  client's thread woke over 200 ms late. The limits are now 1.2 s and 1.45 s.
- **Failing over after a clear refusal.** A pause refused as `switching_over` at 1.45 s went on to
  the next controller, ran out of time there, and became an unknown outcome. The guest's own
  refusals are now final, and no refusal is taken further once half the time is gone.
- **A cancelled call was served all the same.** I assumed that resetting an HTTP/2 stream keeps a
  frozen server from serving it. A test showed the opposite: after the thaw, the call and its reset
  are read together, the whole body is there, and the handler had started its task before the reset
  was looked at. Admission now yields once before it starts anything. For the same reason the client
  deletes by id, since a late delete by name could hit the next guest of that name.
- **Logs.** Daemons wrote log lines on the runtime's threads, so a stalled disk under stderr stopped
  handoffs, and then pauses. A thread of its own now writes them, and drops lines when it must.
