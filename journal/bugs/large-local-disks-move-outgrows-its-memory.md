# Partly open: the move of a large local disk outgrew its memory

**Found by** the tester of stress, a model.

**How it showed.** A VM had 4 TiB to send. It took 300 MiB in its first move and 530 MiB in the retry, where its host had set 182 MiB aside.

**Cause.** The supervisor kept a bit for each 4 KiB that it owed, and a second such set while a retry began.

**Fix.** Each run of whole 8 MiB chunks is kept as its two ends. Only a chunk that is partly owed has bits.

**Test.** `terabytes_in_long_runs_take_next_to_no_memory`, and `long_runs_are_cut_and_joined_as_sets_are`.

**Still open.** A disk with both data and holes in every chunk costs as much as before, about 60 MiB for each TiB, and no host sets that aside. Reserving by a disk's size
was not tried: a host does not know that size when it admits a VM. `nor_does_a_little_that_is_strewn_over_a_terabyte` is expected to fail.
