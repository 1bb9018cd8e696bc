# A job whose token ended held its guest for ever

**Found by** the tester of the clients, a model.

**How it showed.** The token of `guest pause web --ttl forever -- CMD` expired or was revoked while the command ran. The CLI said that a process went on with the resume, but that got 401 for 12 hours.

**Cause.** A server lets an ended token withdraw its own try, by the path and the try id that the pause had. The CLI withdrew the whole request, by the guest's id.

**Fix.** The client returns the tries that took the hold, and the CLI withdraws those.

**Weighed.** Letting the server excuse the whole request. A revoked token could then end a hold that its successor has under the same request id.

**Test.** `the_hold_ends_although_the_token_was_revoked_while_the_command_ran`.

**Limit.** Under `--request-id`, a resume that got no answer is handed over as the whole request, which needs a good token. So does a hold that an earlier run shares. The CLI prints the command that ends it.

**Later.** The tester of the fixes showed that it still held if the server had restarted during the job, or had taken 32,768 other pauses, since it had then forgotten the try.
So the answer to a pause has a receipt: a keyed hash of the token and the try, which the client sends back. Controllers derive the key from `token.key`, and a host from its
own, so a host's receipts end if it both gets a new key and restarts. `the_hold_ends_although_the_token_was_revoked_and_the_controller_has_restarted` shows it.

Having the guest record each hold's token would have changed what it stores and sends. A try id that the client derives from its token would have let an ended
token withdraw any number of made-up tries. The receipt costs two hashes for each pause.
