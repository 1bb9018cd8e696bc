# Comparing a VM's memory before it runs

**The problem.** [The comparison after the handoff](checking-the-write-log.md) was the default, and let a real loss commit. It must precede go wherever it fits the guest's limit.

| Option | Why, or why not |
| --- | --- |
| Widen the supervisor's own rule: compare until a third of the limit has passed | One stall of the host then drops the comparison in silence. And a VM that 0.6.0 started keeps its supervisor, and so the old rule. |
| Always compare, and refuse a VM that does not fit | No large VM could move by default. |
| Take the comparison's time off the limit that the rounds aim at | It throttles more guests, and changes the limit that an abort advises. |
| **The daemon decides for each try** | Chosen. It asks for the reading that a host with a distrusted log has always asked for, so it covers supervisors of 0.6.0 too, and the supervisor's rule goes. |

A try compares if the check beside the running guest took no longer than the limit. That check has no priority, so a new supervisor reports at most a second for each GB in use.
A comparison is never cut short: a try that is too slow is lifted, as any other. After two that were slow by themselves, and not through their destination, the VM counts as too large.
The last try cannot be lifted, so it compares only with half the limit to spare. A paused VM's final pause costs it nothing, and so may use half the time to the deadline.

## What stays open

A VM that is too large still moves on the log's word. Preventing that needs a second log that is independent of the kernel's, or a destination whose writes to disks and
networks are held back until the comparison has ended. The first was dropped with QEMU's own stream, for its cost. The second is a stall by another name. Neither was built.
