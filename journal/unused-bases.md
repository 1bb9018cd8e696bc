# Bases that moves leave behind

A move brings a clone's base to its destination. Nothing listed that file once the clone had left, so each night filled the disks a little.

Removing the base with its last clone would be simplest, but would send it again for the next clone, and cannot know of a lost VM's disk or a snapshot that needs it.
So the host marks each base that a move brought, and the controller removes one only with proof:

- The file is as it arrived, and no process has it open.
- The host has no lost clone, old copy, orphaned disk or snapshot.
- Another host has the same image, as the operator's own or in use. So the last copy is never removed.
- No rollout lists the host, since its clones may return.

A base without a mark is the operator's, and so are those that 0.5.1 brought. One that is kept is listed, and `disk delete` removes it.
