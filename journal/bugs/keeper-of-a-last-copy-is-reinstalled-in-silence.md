# The keeper of a last copy was reinstalled without a word

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** `drain` and `host list` called the keeper safe and named nothing. The reinstalled machine took its name,
and no log line named the guest.

**Cause.** Only processes and moves counted as being on a host.

**Fix.** A host that keeps a last copy is not safe to reboot. Its drain is blocked and names the guest, and a rollout takes
its turn back after 3 s and goes on with the others. `retire` refuses it without `--give-up-last-copies`, and its name passes to no other machine.

**Tried.** The first fix only named the copies, since a file outlives a reboot. But nothing tells a reboot from a patch that
reinstalls, and no script reads a warning. Having the drain carry the file away would keep nights unattended, but the keeper's claim is what
lets one recovery alone start the guest, and two keepers would break that.

**Tests.** In `recovery::last_copies`: `a_host_is_safe_to_reboot_only_once_...`, `a_rollout_passes_over_the_keeper_...` and
`retiring_its_keeper_...`. The first replaces a test that demanded the old answer. The simulator's operator now does what the blocker asks.

**Cost.** Such a host waits for an operator, who has a lost guest to see to anyway. A program that retires it must give the new flag.

**A later find.** In the simulator a copy blocked its drain for good, although its recovery was `too_late`:
only another host knew it to be outdated. Such a refusal now tells the keeper, so the file becomes an ordinary snapshot, and a repeat gets `lost`.
`recovery::no_old_disk_of_the_ledger_or_of_the_keeper_starts_a_guest_again` now ends with that drain.
