# A recovery, and a deletion's repeat, answered before a host had stored them

**Found by** the helpers who fixed rules and deletions, models, as leads.

**How it showed.** A guest that was recovered onto another host had no rules there until a heartbeat, so a lost ledger could take them.
A lost guest's deletion that no host had stored was `unreachable`, but its repeat got `not_found`, which callers take for success.

**Cause.** Neither path waited for the signed record.

**Fix.** Both do, in their repeats too.

**Tests.** `recovery::a_recovered_guests_new_host_has_its_rules_by_the_answer`, and
`afresh::the_repeat_of_a_lost_guests_deletion_waits_for_a_host_to_store_it`.

**Cost.** One flush on a host.
