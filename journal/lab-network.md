# A real network in the lab

## The problem

The lab's partitions were TCP proxies that held what they read. Their kernel acknowledged it, so a sender saw
a slow reader and never a lost packet. The engine had come to lean on that. The table's case of a destination that
goes deaf at `verified` passed behind the proxies, and on the first run with real drops it stalled the guest for
3,260 ms. Proxies also cannot give delay, loss or a shared queue.

## Options

| Choice | Taken | Not taken, and why |
| --- | --- | --- |
| What drops and delays | A switch in user space | netem is missing from some kernels, ours included. nftables drops 64 KiB trains whole, and gives no delay. |
| The cable | veth, and a packet socket that keeps trains whole | TUN needs `/dev/net/tun`, which only root could open here. |
| Who makes namespaces | One gateway process in a user namespace, which hands the sockets to the lab | A process with threads cannot enter a user namespace, so every test binary would have had to start inside one. |
| How clients get in | The gateway relays each API address | Only root can give the caller's namespace a device. Moving the caller's threads would leave `lab.json` useless from a shell. |
| Addresses | The same 127.x.y.z inside and out, with `route_localnet` | Other addresses would differ from those that hosts advertise to clients. |
| Syncs that fail | A seccomp filter that asks the lab | A preloaded library misses etcd, since Go makes its own system calls. FUSE needs `/dev/fuse`. |

The relay acknowledges what it holds, as the proxies did. It carries only clients, which no partition cuts off.
A client of a machine without power sees a handshake that hangs, as it does with a frozen daemon.

## Figures

Unoptimised builds on 32 shared cores, one run each, with the engine of 0.2.1.

| Scenario | Load average | `ratio` | Switch late at p99 | Overflows |
| --- | --- | --- | --- | --- |
| `network` | 25 | 1.07 | 0.5 ms | 0 |
| `whole-rack` | 60 | 1.25 | 8.3 ms | 0 |
| `lossy` | 30 to 100 | given up | 3.7 ms | 0 |
| `lossy` with `tcp = "bbr"` | 88 | 1.39 | 3.5 ms | 0 |

On `lossy` a copy moved 2.9 to 5.5 MiB/s. The Mathis formula gives 5.3 MiB/s for one stream at 10 ms and 0.1%,
so that is CUBIC and not the switch. Pinning keeps only the lab's own nodes off the switch's cores, which is why
the report says how late it was.
