# A base that is sent beside a move freezes the moving VM

**Found by** the tester of the operator's tools, a model.

**How it shows.** On one host, run a VM with the local disk `debian.raw`, with 24 MiB of data and a link of 30 Mbit. On a second, run a clone of a small local base that
is also named `debian.raw`. Move the first to a third host. Once `debian.raw.incoming` exists there, move the clone there too. Both commit. The first stays
`switching_over` past its deadline, and its VM runs nowhere. With another name for the base, both run.

**Cause.** `look_for` in `machines/qemu/src/disks/bases.rs` ignores `PATH.incoming`, and so takes a name that a move has claimed. The rename after the commit replaces
nothing, and fails for ever.

Open.
