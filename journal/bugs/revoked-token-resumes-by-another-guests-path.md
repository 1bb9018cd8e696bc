# A revoked token resumed a guest by another guest's path

**Found by** the tester of the HTTP API, a model. Release 0.3.0 has it too.

**How it showed.** A controller and one host were cut off while a token was revoked. With a guest of that host in its path and another's `guest_id`, a resume ended a hold on a host that had heard.

**Cause.** A cut-off controller has the guest's host judge the token. It chose that host by the path, and the call went by the id.

**Fix.** Both go by the id, if there is one. No other call takes one.

**Test.** `a_resume_is_judged_by_the_host_of_the_guest_that_it_reaches`.
