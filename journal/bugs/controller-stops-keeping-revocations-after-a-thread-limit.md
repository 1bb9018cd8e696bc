# A controller stopped keeping revocations after a limit on threads

**Found** by the tester of the record, a model. A controller could start no thread during one revocation. Later ones never
reached `controller/revoked`, although the limit had ended. `hosts.json` has the same writer.

**Cause.** The writer used `spawn_blocking`, which panics without a thread, and so ended for good.

**Fix.** It uses `off_thread`, which then writes on the caller's thread.

**Test.** `the_file_is_written_though_the_runtime_can_start_no_thread` in `engine/stillpoint/src/daemon/revocations.rs`.

**Cost.** Without a thread, one flush holds up one of the runtime's workers.
