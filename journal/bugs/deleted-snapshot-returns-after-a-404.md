# A deleted snapshot came back after its deletion had found nothing

**Found by** the tester of the latest fixes, a model. 0.3.0 has it too.

**How it showed.** A deletion waited for a hung device, and its client gave up. The repeat got `not_found`. After a loss of power the snapshot was back.

**Cause.** The file was unlinked, and the folder not yet synced. The repeat read the folder from the cache.

**Tried.** The host's deletion synced the folder before it answered `not_found`. The test still failed, since the API first looks the snapshot up to see whether it is a last copy,
and ends there. Going on from there would let a token that is no administrator's race with a last copy's arrival. A sync in every lookup would hold up restores and repeats on a
sick disk. Neither was built.

**Fix.** A lookup syncs the folder only when it has found nothing, and answers `unreachable` if that fails. So does a removal that finds its file gone.
Lookups that find their file pay nothing. A list in memory of unfinished removals was weighed, but a daemon that dies between the unlink and the sync loses it.

**Cost.** While a host cannot sync, it does not say that a snapshot is missing. The first version also synced for a snapshot's repeat, and a test on a stalled disk hung.
That lookup now does not, unless it comes from a controller because the guest has moved.

**Test.** `a_deletion_finds_no_snapshot_only_once_its_removal_is_on_disk`.
