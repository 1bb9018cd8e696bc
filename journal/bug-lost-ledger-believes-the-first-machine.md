# A lost ledger believes the first machine that reports (open)

**Found by** the helper who listed the known bugs, a model, by reading 0.3.0.

**How it shows.** The ledger loses its disk while a host is silent, and a second machine with a key for that name reports. It gets the name, which can
then be called safe to reboot while the first still runs guests. When that is heard, the host has the problem `second_machine`.

**Cause.** A machine's marks are only in the ledger.

**Not built.** The marks would have to be in the signed record, and a machine judged again once that is gathered. An entry that is older than a
reinstall must not shut out the right machine. A blank folder is no evidence, since a host may lose its disk with the ledger.

**Test.** `machines::a_lost_ledger_gives_a_silent_hosts_name_to_no_other_machine`, which is expected to fail.
