# Who hears a machine

**Problem.** A tester, a model, put a host behind a firewall that dropped calls to it. Its heartbeats arrived, yet it could be retired and called
powered off, and both copies of a guest still ran after 30 s. Every defence began with a call to the host. The only other evidence was a note in the
host's record. That took about 4 s to write while `retire` waited for 2, had no place after a lost ledger, and could not be written by a controller without etcd.

| Option | Cost | Fails |
| --- | --- | --- |
| Wait longer for the note | Seconds for each retirement | After a lost ledger, and for a controller without etcd |
| Write each heartbeat to the ledger | Up to 10,000 writes a second | For a controller without etcd |
| Ask the controllers that the ledger lists | n - 1 calls | The ledger drops a cut-off controller after 2.5 s |
| **Ask the former ones too, and let each ask the others** | About n² calls, for a rare command | For a controller that reaches neither etcd nor another controller |

[Hosts now pass the question on too](bugs/cut-off-controller-is-taken-for-dead.md). No design avoids the rest without letting a dead controller block a recovery for good. Each controller keeps the others' addresses in `hosts.json`,
so a restart forgets nobody.

**An answer lists machines, and the asker judges.** A yes or no by name would let a spare that waits for the name block the retirement that frees it.
Answers give ages, so no clocks are compared.

**Three heartbeats are too short a silence.** By the uplink's timers, a host that reaches only the third of three controllers spends 0.7 s on each
other one, and calls every 3.1 to 3.6 s. The window grows by two heartbeats for each controller.

**An earlier word does not count against a heartbeat.** `--powered-off` is noted once for all of a machine's guests. If that machine returned between two
recoveries, the second asked nobody. Now each recovery from a retired host asks, which costs 1 s if the machine is off.

**`host recover` waits once.** It recovers 32 guests side by side, and each still asks for itself. A shared verdict would have been older than the
recovery that rested on it. I had guessed that 0.4.0 lacked this cost, but it called the machine too. One run each, for 15 guests of a machine that drops packets,
with three controllers on a busy computer. Only 0.4.0 is a release build.

| | 0.4.0 | In turn | Side by side |
| --- | --- | --- | --- |
| All controllers answer | 18.1 s | 20.3 s | 1.9 s |
| One is cut off too | 19.7 s | 33.3 s | 3.2 s |

**The host asks what to pause.** A retired host must still get `forbidden`, which carries no list, so it follows that with a second call. Pausing all its guests
on that refusal would be simpler, but would stop guests that have no other copy. A controller without a ledger passes the question on.

**Wrong guess.** At first every host asked after a stale answer, even one without guests. Now only one that has guests and has missed a heartbeat does, so an
outage of etcd alone adds no call.

**An empty memory is no silence.** A tester, a model, restarted the one controller that heard a host. It answered "nothing" before the next heartbeat was due,
and the living host was retired in 1.1 s. Each answer now says for how long that controller has run without a break, and less than the window is a doubt.
Keeping the callers on disk would cost writes, and miss a freeze.

**A refusal by a controller is not a lost packet.** One that restarts without etcd refuses heartbeats as `unreachable`, so the host never asked what to pause.
Asking after every failed heartbeat would double the handshakes just when controllers are overloaded. So the host asks only after a reply, on that connection,
at the first refusal and every third.

A controller of 0.4.0 refuses the question, so the note and its wait stay for now.

## The rules as built: a machine that is heard

`host retire` and `--powered-off` first ask every controller whether it gets the machine's heartbeats or can call it. A controller
that is cut off from etcd answers too, through another one if need be.

| Case | Result |
| --- | --- |
| A controller hears the machine | Refused, naming both. A recovery is refused only if the machine has guests. |
| One heard it within the last 3 heartbeats; 5 with three controllers, and 2 more for each further one | The call waits for 7 s, and then gets a retryable `unreachable`. |
| A controller writes to the ledger, but answers no other | The same. Open its port 7401 to the others. |
| A controller has started, or woken from a freeze, within that time | The same. |
| A controller neither writes nor answers | It is taken for dead. |
| The machine's certificate is revoked | It is not heard, so a stolen key blocks nothing. |

A machine that was given up asks which of its guests have been recovered or deleted since, and pauses those. It need only reach one controller.
