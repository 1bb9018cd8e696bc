# A retirement by 0.3.0 asked for no word once a spare had joined

**Found by** the tester of membership and trust, a model.

**How it showed.** 0.3.0 retired a host whose guest ran on. After the upgrade and a spare's join, `guest recover --afresh` asked for
no `--powered-off`, and the guest ran twice.

**Cause.** A mark of 0.3.0 does not say what was given up. The fallback for that lasted only while the name was retired.

**Fix.** A mark says whether its retirements are noted. If not, the guests that were lost with that name are noted when a spare
joins, or, if one has already, once all hosts have answered. Until then each such guest needs the word. This also mends a mark that
a controller of 0.3.0 has rewritten.

**A twin.** Merging two marks kept only the retired boots that both had, so a mark from a ledger that had missed the retirement let
the retired machine in. Now the mark that knows of more retirements decides.

**Tests.** `a_retirement_that_noted_no_guests_asks_for_word_after_a_spare_has_joined`, and two in `tests::retirees`.

**Cost.** If a name was passed on under 0.3.0, a guest that is lost on it at the upgrade needs the word, whichever machine lost it.
