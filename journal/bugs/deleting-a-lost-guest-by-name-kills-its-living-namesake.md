# Deleting a lost guest by name killed its living namesake

**Found by** the tester of histories, a model, on 0.3.0.

**How it showed.** After an old ledger disk, a guest that had been booted afresh was listed as lost beside its successor. The
documents said to delete it again. `guest delete web` ended the one that ran.

**Cause.** The look-up by name left out lost guests before it looked for two of a name.

**Fix.** A call by name acts only if one undeleted guest has it, lost ones included. A [grave](../graves.md) keeps the old guest
from returning at all.

**Test.** `recovery::namesakes::a_name_that_a_lost_guest_shares_deletes_neither`.

**Cost.** While a lost guest shares a name, a pause by that name is refused too. The refusal gives both ids.
