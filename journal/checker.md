# Checking a history without searching it

## The problem

Each guest's commands must fit one order that a simple model allows. The usual tool is a
linearizability search, whose cost is exponential in the number of calls that overlap. Here that
number is large exactly when something interesting happens. `storm.toml` sends its most-called guest
about 1,200 pauses a second, and as many resumes, so a switch-over of 20 ms overlaps some fifty
calls, and a frozen daemon thousands. Holds commute with each other, so almost nothing can be pruned.

## Options

| Option | For | Against |
| --- | --- | --- |
| Search for an order | Assumes nothing about epochs | Exponential in the overlap. Reasoned about, not built. |
| Compare intervals of time only | Simple and fast | Says nothing about a reply to a call that overlaps another, and under a storm most do. |
| Ask the guest for its own log of changes | Exact | That is the engine's verdict. |
| **Treat the epochs in replies as a claimed order, and verify the claim** | Exact, and n log n | Needs an epoch in every reply. |

Trusting epochs would be circular; verifying them is not. If the claimed order agrees with real time
and with the model, it is the order that a search would have looked for. If it does not, the engine
has broken its promise about epochs, whatever other order might fit.

The public interface gave no epoch in the reply to a resume or a wake. Without it, the end of a hold
is known only to lie between the epochs returned before and after that call. The reply now has one.
The checker still accepts histories without it, by the same code that handles lost replies: every
stop has a range of epochs in which it is surely in force, and a wider one in which it may be.

One guest with 1,165,855 events, a tenth of the replies lost, is checked in 4.3 s on one core of a
busy machine (`cargo test --release -p stillpoint-checker --test generated -- --nocapture`).

## No shared clock

"One host at any instant" sounds like a question about time. It is answered with step counts instead:
each copy's vCPUs record the count that they started from and the count that they reached, in a
mapped file that survives `kill -9`. A source that steps after its state was taken ends above the
destination's start, however the clocks stand. Times are an extra check where two copies share a
clock.

## What it does not see

- Refusals are each placed at some epoch that fits, not all in one order among themselves.
- A migration's deadline is watched by polling every 250 ms, so a smaller overrun shows only if the
  engine's own `elapsed_s` admits it.
- Across machines, steps under a hold are found only where a look was taken at both ends.
- After a ledger was wiped, a lost guest is excused by the death of the host that the engine names,
  since the migration that took it there may never have been listed.

## Wrong guesses

A checker that cries wolf gets ignored, so it is also run on histories that must pass: the real
authority behind a network that delays, repeats and loses. 2,000 seeds of 300 calls passed at once.
One run of a million calls then found two false alarms, and the simulator two more.

1. *A request that was refused did nothing.* A renewal shortened a hold's life, its reply was lost,
   the hold lapsed, and the repeat was told `hold_lapsed`. The renewal had acted.
2. *A pause's time to live is known from the pause and the renewals that name it.* Not if the pause's
   own reply was lost: then nobody can say which renewals named it.
3. *`lost` is a refusal.* A guest can carry out a resume, run, and die before it answers.
4. *The copy of an aborted migration never ran.* A ledger that has forgotten a commit, and whose two
   hosts have both died since, presumes an abort. Step counts still catch a real double run.

The first broken promise that it found on real processes was not in the engine's rules. The client
gave up a pause after 1.8 s, leaving 200 ms to be woken. On a machine with a load average of 250 and
a frozen controller, 2 of about 4,000 such pauses were woken 208 and 228 ms late. The limit is now
1.45 s.
