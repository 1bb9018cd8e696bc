# A reused name was `not_found` while its guest ran

**Found by** a tester, a model, on 0.3.0.

**How it showed.** An old ledger disk knew a name by a guest that had since been deleted. A call by that name got a final
`not_found`, though the next guest's host was only a second late.

**Cause.** The call looked the name up again, but dropped the doubt that this gave, and answered for the deleted guest.

**Fix.** A call by name passes that doubt on, as a retryable `unreachable`.

**Test.** `recovery::namesakes::a_name_whose_earlier_guest_was_deleted_waits_for_the_host_of_its_next`.
