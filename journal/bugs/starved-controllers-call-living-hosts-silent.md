# Starved controllers called living hosts silent

**Found** by [the swarm at full size](../starved-at-full-size.md): 181 of 40,000 hosts, and a drain that did not end.

**Cause,** as far as a small fleet shows it. Those controllers ran out of open files. One then turns hosts' new connections away, and its own call to such a host waits for a file until
its time is up. That was taken for silence. The witnesses that a starved controller asks first may answer over connections that they have already.
Dials whose callers had given up also kept their places, and took the few files.

**Fix.** A controller that is short of CPU or files makes one more handshake before its verdict, whose time runs only once it has a file. A dial that nobody
wants any more leaves the queue.

**Test.** `a_controller_without_a_spare_file_calls_no_living_host_silent` in `testing/system/cluster/floods.rs`.

**Figures.** `lab swarm --hosts 900 --controllers 3 --drained 0.05 --copy-time 200ms --controller-cores 1 --faults`, one run each. At the drain's start the
controllers were limited to 380 files, and put beside a busy loop. The runs are not quite alike, and the full size was not run again.

| Build | Controllers' nice value; pauses a second | False silences | Drain |
| --- | --- | --- | --- |
| Before | 16; 200 | 214 | Not done in 100 s |
| After, not optimised | 6; 20 | 0 | 40 s, with no abort |

**Cost.** Such a controller notices a hung host at least 1.5 s later, and none while it has no file at all.
