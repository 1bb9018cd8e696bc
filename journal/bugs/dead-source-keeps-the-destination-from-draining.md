# A dead source kept its destination from draining

**Found by** the tester of this round's fixes, a model. Release 0.3.0 drops the pages in 5 s.

**How it showed.** The source's daemon died after the last pages and before it sent the state. The healthy destination kept
the copy for as long as the source was away, and its drain was blocked with a false reason: "its process does not answer".

**Cause.** A filled copy waits while its source may still send the state, since its pages may be all that is left of the
guest's memory. A dead daemon never says that it will not.

**Fix.** The state dies with the daemon, so the destination drops the pages once it knows of that death: the source closed its stream,
refuses two connections a second apart, and has told of no dead process by any path. A refusal alone would not do, since a firewall gives those.

**What stays.** A machine that loses power sends nothing, and looks like one that is cut off with the state of a dead process.
Dropping those pages is how 0.3.0 [lost guests](calling-off-a-move-ends-the-last-copy-of-a-dead-source.md), and pages without a state cannot
be saved as a guest. So that drain waits, as for any stopped copy, and now names the silent source and `retire`. A fence ends the wait too, also by a switch that finds the source off.

Each way round that keeps the same wait, or loses the guest:

| Option | Why not |
| --- | --- |
| Drop the pages after a time, or with the pledge | The source's process may have died sealed at the start of the cut. No time rules that out. |
| Put them in a file, and end the process | That file may be a last copy, and a host with one is not safe to reboot. |
| Send the state with the last pages | The destination then has a whole copy, which waits for the source likewise, as in 0.3.0. |
| Hand them to a third host | It would work, but it is a second kind of move, of a copy without a state, and was not built. |

**Test.** `the_destination_of_a_source_whose_daemon_died_before_it_sent_the_state_can_be_drained`, and
`a_drain_names_a_source_that_lost_power_before_it_sent_the_state`. With a switch, `the_destination_of_a_source_that_lost_power_before_it_sent_the_state_can_be_drained`. The model has the new step.

**Cost.** A proxy that closes and then refuses every path of a source, as its guest's process dies sealed, passes for a dead daemon and loses that guest.
