# A replaced host got a long-ended cordon back

**Found by** the tester of membership and trust, a model. The fix that added `hosts.json` caused it.

**How it showed.** A host was retired, replaced and uncordoned, and saw 20 more patch nights. After one lost ledger it was cordoned
again, and refused guests.

**Cause.** `hosts.json` kept the whole mark as of the replacement, and gave it to the empty ledger first. The true mark no longer
listed that one among its ancestors, so the two were merged as forks.

**Fix.** Of a host in service, `hosts.json` keeps only its retirements, in a mark with the stamp 0. Every true mark of that rank
replaces it. Refreshing the whole mark would not do: a backup of the folder, or a controller that was away, has an old one still.

**Test.** `a_controllers_old_folder_gives_a_replaced_host_no_cordon_back`.

**Cost.** Such a host's cordons and settings come back only from hosts, like any other's.
