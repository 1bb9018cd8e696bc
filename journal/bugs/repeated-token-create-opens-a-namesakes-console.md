# A repeated request for a token opened a namesake's console

**Found by** the tester of records, a model.

**How it showed.** The guest was deleted, and its name used again. The repeat got a second token with the first one's id, for the new guest, and no event.

**Cause.** The record had only the name, and each try looked the guest up again.

**Fix.** The record has the `guest_id`, and a repeat that finds another guest is refused.

**Test.** `the_repeat_of_a_request_for_a_token_gives_none_for_a_namesakes_console`.

**Cost.** So is a repeat after `recover --afresh`. One gets `too_old` if a controller of 0.5.0 served it or has rewritten the records, since any answer could be a token for another console.
That refusal first called it another request, which the tester of this fix, a model, reported. `the_repeat_of_a_console_token_of_0_5_is_not_called_another_request` shows the new one.
That tester's script, `repeated-console-token-is-invalid-after-an-upgrade`, asks for the same token, which is still refused.
