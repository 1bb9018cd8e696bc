# A restart repeats a generation, and a replaced guest returns

Two seeds found these: 90,001,081 of 2,000 with `--fenced`, and 90,002,971 of 3,000 with `--local-disks`. Both need a ledger that forgets while hosts lose their disks.

**The generation.** A guest had been restarted three times. The ledger then came back with an old disk, or inferred the guest from a former host's note.
One host, which returned late, still carried the last loss. The controller ignored it, since it took a newer loss only while it was gathering, or over a record that hosts had given back.
So the restart used a generation and epochs that callers had already seen. No guest ran twice.
Now a later loss also replaces an inferred place, and a loss whose host is unknown. I first mended only the former, and the same seed's other guest still failed.

**The replaced guest.** A VM was booted afresh twice. Only the second replacement's grave survived, so the first guest came back as lost beside the third, and the name was ambiguous for good.
A successor is now looked for along the graves.

**Left open.** After these fixes, seed 91,002,777 of 4,000 with `--fenced` still repeats a generation. There all three hosts have lost their disks, and the ledger
has gone back unnoticed, so I found no record left that could tell. The guest boots afresh, once. The simulator's judge does not excuse that, and I did not loosen it.
A restart that finds no copy of the stops now adds a random number under 2^32 to its first epoch, so old stamps no longer match
(`no_stamp_is_given_twice_although_every_record_of_a_restart_is_lost`). The generation still repeats, since it has room for only 4,096 restarts, and the
epoch may be lower (`epochs_rise_although_every_record_of_a_restart_is_lost`, which is expected to fail).

**A twin,** at seed 585 with `--local-disks`. The ledger was lost before a replaced VM's grave had reached any host, so a carrier gave the VM back as living.
A guest is no longer taken back while a namesake runs on its local disks.
