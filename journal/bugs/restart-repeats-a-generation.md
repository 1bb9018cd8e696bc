# A restart repeats a generation, and a replaced guest returns

Two seeds found these: 90,001,081 of 2,000 with `--fenced`, and 90,002,971 of 3,000 with `--local-disks`. Both need a ledger that forgets while hosts lose their disks.

**The generation.** A guest had been restarted three times. The ledger then came back with an old disk, or inferred the guest from a former host's note.
One host, which returned late, still carried the last loss. The controller ignored it, since it took a newer loss only while it was gathering, or over a record that hosts had given back.
So the restart used a generation and epochs that callers had already seen. No guest ran twice.
Now a later loss also replaces an inferred place, and a loss whose host is unknown. I first mended only the former, and the same seed's other guest still failed.

**The replaced guest.** A VM was booted afresh twice. Only the second replacement's grave survived, so the first guest came back as lost beside the third, and the name was ambiguous for good.
A successor is now looked for along the graves.

**No record at all.** In seed 91,002,777 of 4,000 with `--fenced`, all three hosts have lost their disks, and the ledger has gone back unnoticed.
A random first epoch kept old stamps from matching, but the generation still repeated, and the epoch fell half the time. The wall clock is no
better, since each restart adds 2^32 and so outruns it. Now a guest boots under a new id if every host answers and none has a copy of its stops
(`no_generation_or_stamp_is_given_twice_although_every_record_of_a_restart_is_lost`).
Seeds 74 and 90,001,081 then failed with two empty disks and an old one. So it also does if most keepers have no copy, and the rest have only their disks'.

If those disks and the ledger all go back to one earlier time, [a clock does part of the job](restart-repeats-epochs-from-old-disks.md).
While a host is off or silent, the guest also keeps its id, with a random epoch.

**A twin,** at seed 585 with `--local-disks`. The ledger was lost before a replaced VM's grave had reached any host, so a carrier gave the VM back as living.
A guest is no longer taken back while a namesake runs on its local disks.
