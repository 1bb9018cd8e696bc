# A job whose token ended held its guest for ever

**Found by** the tester of the clients, a model.

**How it showed.** The token of `guest pause web --ttl forever -- CMD` expired or was revoked while the command ran. The CLI said that a process went on with the resume, but that got 401 for 12 hours.

**Cause.** A server lets an ended token withdraw its own try, by the path and the try id that the pause had. The CLI withdrew the whole request, by the guest's id.

**Fix.** The client returns the tries that took the hold, and the CLI withdraws those.

**Weighed.** Letting the server excuse the whole request. A revoked token could then end a hold that its successor has under the same request id.

**Test.** `the_hold_ends_although_the_token_was_revoked_while_the_command_ran`.

**Limit.** Under `--request-id`, a resume that got no answer is handed over as the whole request, which needs a good token. So does a hold that an earlier run shares. The CLI prints the command that ends it.

**Open.** The tester of the fixes showed that it still holds if the server has restarted during the job, or has taken 32,768 other pauses: it has then forgotten the try.
The guest would have to record which token took each hold, which changes what it stores and sends. That was not built. The default ttl of 30 s ends such a hold.
`and_although_the_controller_has_restarted_too` is expected to fail.
