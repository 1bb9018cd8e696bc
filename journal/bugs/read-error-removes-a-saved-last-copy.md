# A read error removes a saved last copy

**Found by** the tester of the operator's tools, a model.

**How it shows.** Cut a source's power in the switch-over of a guest of 128 MiB, once the destination is ready, and start it again. Kill the destination's daemon as soon
as the saved copy has its final name in the data folder. Start that daemon under `strace -f -P FILE -e inject=read,pread64:error=EIO`. It removes the file. Cut that
host's power then, and start it with a sound disk. `guest recover` is refused as `lost`. Without the read error, the guest is recovered from that file.

**Cause.** `rescue` in `node/host/src/snapshots/rescue.rs` takes any error of `verify` for damage, and removes the file before it has written another.

**Fix.** A file is removed only if it was read and is damaged, or once its successor has been verified. The check after the
first write had the same mistake.

**Test.** `a_saved_copy_outlasts_an_error_in_reading_it` in `testing/sim/src/simulator/scripts/handoffs/last_copies.rs`.

**Cost.** A file that cannot be read keeps its room until its successor is verified.
