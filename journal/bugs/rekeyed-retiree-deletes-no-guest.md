# A retired machine with a new key could delete no guest

**Found by** a tester, a model.

**How it showed.** A retired machine that still ran guests was joined anew. Its own API refused to delete them, since it had had no word of
revoked tokens, and it stays out until they are gone.

**Cause.** Only a machine whose name was still retired was shown the revocations, and only such a one took that for word.

**Fix.** A controller gives such a machine the revocations and its entry too. A call counts as word if it says that its sender's ledger is
current, and has the digest of the machine's own revocations. That also ends the doubt of one that has lost its notes.

**Test.** `a_retired_machine_with_a_new_key_deletes_its_guests_through_its_own_api`, with the old folder and a new one.

**Cost.** One call for each heartbeat of such a machine. One new field, `vouches`, which 0.3.0 skips.
