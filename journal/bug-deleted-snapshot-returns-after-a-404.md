# A deleted snapshot came back after its deletion had found nothing

**Open. Found by** the tester of the latest fixes, a model. 0.3.0 has it too.

**How it showed.** A deletion waited for a hung device, and its client gave up. The repeat got `not_found`. After a loss of power the snapshot was back.

**Cause.** The file was unlinked, and the folder not yet synced. The repeat read the folder from the cache.

**Tried.** The host's deletion synced the folder before it answered `not_found`. The test still failed, since the API first looks the snapshot up to see whether it is a last copy,
and ends there. Going on from there would let a token that is no administrator's race with a last copy's arrival. A sync in every lookup would hold up restores and repeats on a
sick disk. Neither was built.

**Test.** `a_deletion_finds_no_snapshot_only_once_its_removal_is_on_disk` is expected to fail.
