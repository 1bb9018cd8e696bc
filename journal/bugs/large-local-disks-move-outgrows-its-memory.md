# The move of a large local disk outgrew its memory

**Found by** the tester of stress, a model.

**How it showed.** A VM had 4 TiB to send. It took 300 MiB in its first move and 530 MiB in the retry, where its host had set 182 MiB aside.

**Cause.** The supervisor kept a bit for each 4 KiB that it owed, and a second such set while a retry began.

**Fix.** Each run of whole 8 MiB chunks is kept as its two ends. Only a chunk that is partly owed has bits.

**Test.** `terabytes_in_long_runs_take_next_to_no_memory`, and `long_runs_are_cut_and_joined_as_sets_are`.

**A fragmented disk** has both data and holes in every chunk, and still took about 60 MiB for each TiB. The supervisor now keeps only the first MiB of its list. Of each further part it keeps the ends and the
size, and lists that again when the copy gets there. What the guest changes meanwhile is in the dirty bitmap in any case. Such a disk is listed twice.
`a_little_that_is_strewn_over_a_terabyte_takes_little_memory` and `a_disk_arrives_whole_that_is_too_fragmented_to_list_at_once` show that.

**Left.** A guest that strews writes over a whole TiB during its move still costs that much, and QEMU's bitmap too. `writes_that_are_strewn_over_a_terabyte_take_little_memory` is expected to fail.
Coarser bits would send up to 8 MiB for each write, and setting the worst case aside would shut large disks out of most hosts. Neither was built.

**Cost.** That second listing, which was not timed.
