# Deleted VMs kept their host from coming back

**Found by** a tester, which is a model.

**How it showed.** 1,024 VMs with definitions of nearly 16 KiB were made and deleted on one host. After a restart no audit of it succeeded, so it was never safe to reboot, and stayed awaited.

**Cause.** Its inventory had every deleted VM's whole definition, and a reply has at most 16 MiB.

**Fix.** An inventory has 1 MiB of those definitions, the latest first. The older deletions come without. A ledger that is given one answers a repeat of its create by name and size.

**Test.** `all_graves_fit_a_message_however_long_their_definitions`.

**Cost.** After a lost ledger, such a request id with another definition is told that its guest was deleted, and not that the id was used before.

**Left.** The definitions of living VMs are needed whole, so about 170 of the largest on one host would still overflow the reply. That takes an inventory in pages.
