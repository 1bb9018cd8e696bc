# An invitation that serves once served all who used it at once

**Found by** the tester of clients.

**How it showed.** Four joins that began together each got a good certificate for a retired name.

**Cause.** The check that it was unspent, the revocation and the end of the retirement were three steps.

**Fix.** They are one transaction, which fails if the certificates are revoked already. A join is refused beforehand if no host is
up to store it.

**Test.** `of_joins_that_share_one_invitation_for_a_retired_name_one_succeeds`.

**Cost.** None. A join whose answer is lost still needs a new invitation.
