# A recorded `ran` ended a lost guest's last copy

**Found by** the tester of leads, a model. The source was cut off after go, the guest died on the destination, and the returning
source ended its copy. The same held for a destination and a recorded `kept`.

**Cause.** Controllers passed on the recorded word, which was stored before the death, and never asked a finished host again.

**Fix.** `Decision::word_to_pass_on` withholds `ran` and `kept` unless the ledger has the guest at a later generation or deleted.
The host is asked afresh, and a retired one has no trace.

**Test.** `a_source_saves_a_guest_that_has_died_since_the_ledger_heard_that_it_ran`, its mirror, and
`..._while_a_cut_held_up_the_word_that_it_ran`. The model lets the ledger's word arrive first.

**Cost.** An old copy stays for as long as the host that has the guest is silent.

**Tried.** That alone left the tester's case failing: the cut had held up `ran` on the page stream itself, for under the stream's
1 s of patience. An answer to go that is more than 200 ms late now ends nothing, and the destination is asked again. No word has
an age of zero: an answer to a call can still be as old as that call's budget.
