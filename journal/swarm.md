# Taking the control plane to 40,000 hosts

`lab swarm` runs real controllers and etcd against lightweight hosts; [docs/control-plane.md](../testing/swarm/README.md) has
the method and the current figures. Real host daemons with stand-in guests were ruled out by arithmetic:
40,000 daemons are 240,000 threads. Hosts behind one shared connection would have hidden the cost that
turned out to matter most, which is connections.

## Bottlenecks, in the order met

**Hosts that keep their controllers slow.** On a machine with a load average of 250, 2,000 hosts that had
been frozen for 7 s took about 40 s to be up again. A run of 40,000 stalled at 12,000, with 13,000 to 19,000
open files in each of five controllers. A heartbeat that timed out after 700 ms was tried on every other
controller and then again at once, and a connection that was silent for a second was dialled anew. So the
handshakes kept the calls slow. A heartbeat's patience now grows with the interval, and a host rests for as
long as its failed tries took. Each worker also got half as many hosts. `--outage 7s` now repeats that: with 250 busy loops on 32
cores, 2,000 hosts were up to stay 5.1 s after their thaw, and 17.9 s after the controllers' (3b8ff76). Before that
commit a node also shook hands with every caller in its backlog, most of whom had given up. With 32 busy loops on
4 cores it then took 20 and 25 s, and the drain that followed did not end in 150 s; but other work took those cores
for much of that run, so the two do not measure the change.

**Transactions that were bound to be refused.** Controllers raced for each freed seat, and a move's two hosts
raced to testify: 2,504 refusals for 1,500 moves, and then 136. See [one view](controller-view.md). Reads
that overlap also share one request now.

**Seats that stayed where they first fell.** The first full run (cd14240, quiet machine) moved 45,000 guests
with no abort in 45.9 s, or 981 a second, where the seats allowed 27 s. My guess was etcd. But 400 hosts,
with handoffs of 3 ms, also took 41 s, and one source had idled for 13.5 s. The cure for the race was the
cause: a controller kept the seats that it freed, so the last to ask had few until the others had finished.
Second seats also went by name, so the same hosts always had only one. A controller now holds no more than
its sources' part of the seats, and a second seat goes to the source with the most guests left. On the
simulated clock, 2,250 moves for which the seats allow 9 s went from 12.4 to 10.6 s (3010b50). At full size the
drain fell to 36.6 s, or 1,230 a second (23790c0; that build also had LTO, so the gain is not this change's
alone). The peak fell from 4,997 to 4,848. I blamed seats that pass between controllers, but it came back to 5,000
once [refused writes no longer counted](fleet-bottlenecks.md) against a share.

That change had a hang, which the simulator found in 1 seed of 100,000: a move whose write had failed was
counted against the share until the ledger next changed, and with one controller it never did.

## Left alone

A cold start takes 11 to 12 s at 600,000 guests and 1.3 s at 60,000. I did not profile it. It reads the ledger
page by page and then decodes it on one thread, and those could overlap. A controller that restarts is
covered by the others meanwhile.
