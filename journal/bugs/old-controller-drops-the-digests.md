# A repeat acted after a controller of 0.4.0 had rewritten its record

**Found by** the model that built the [digests](../digests-of-requests.md).

**How it showed.** A host was cordoned and uncordoned many times, such a controller wrote its intent, and the ledger lost its disk. The repeat of an early cordon took another. Changes of settings, rules and racks had the same fault.

**Cause.** That release drops the fields that it does not know, and keeps only the last eight requests.

**Fix.** Nothing can tell such a repeat from a new request, so both are refused. A record with a full list and no digests shows the loss, and its stamps bound the time of the requests that have left the list.
The next write keeps that time with the new digests. Until 12 hours after it, a ledger that has lost writes gives `too_old` to each request that is not among the last eight.

The receipt of a recall could not say that writes were lost, since hosts also give back blank intents and the rules of failed creates. A second one is written on the evidence that logs a `gap`.

**Test.** `a_cordon_is_not_repeated_after_a_lost_ledger_although_0_4_has_rewritten_its_record`, and the one after it.

**Cost.** If a ledger loses writes within 12 hours of an upgrade from 0.4.0, a busy host can take no cordon, uncordon or setting for the rest of that time, and a busy guest or rack no change. Drains, fences and retirements go on.
So does an uncordon that names its cordon or drain, which cannot act on a later one. The tester of this fix, a model, found that it was refused too, so that nothing could end a drain's cordon.
Its script is `drained-host-cannot-be-uncordoned-for-12-hours`.
