# What recovery cannot promise

| Limit | Why no fix is possible |
| --- | --- |
| A recovered guest lacks the writes and commands that came after its saved copy. | They were only in the memory of a machine that died. So the operator must ask for the recovery, and epochs jump. |
| A guest is saved, and not run on, although the dead machine may never have run it. | Only that machine knew. A mark on its disk costs a flush in each blackout, and an old disk would still lie. |
| A VM with a writable disk boots afresh, unless it was [saved for a pledge](bugs/vm-with-a-disk-misses-its-deadline.md). | The other copy may have written to the disk, which the saved memory would then corrupt. |
| A false `--powered-off` or `--excuse` runs a guest twice until its host is heard. | A host that is cut off looks dead, and its guests are promised to run on. |
| After a lost ledger, what only silent hosts carry does not exist until one returns. | Nobody who answers knows of it. |
| After a lost ledger, a create waits for a silent host if no carrier can vouch for its name. Its repeat acts again if that host is excused, or no host knows of the guest any more. | The guest may be on that host. Waiting is the only alternative to acting twice, and an excuse is the operator's choice between them. |
| A clone that has the same four marks as a host that is cut off looks like its reboot. One that differs only in its cards looks like a repair. | Nothing else can be seen of it. Asking an operator after each power cut would give them no more to go by. |
| A daemon does not start if the notes on its disk cannot be read, and memory has none. | It would overwrite revocations that may be on no other disk. After a reboot it has no guests to serve. |
| A host keeps a small file for each guest that it has saved or recovered, and their names in memory. | An old disk can bring the saved copy back at any time, and only that file refuses it. There is one for each machine that died in a switch-over. |
