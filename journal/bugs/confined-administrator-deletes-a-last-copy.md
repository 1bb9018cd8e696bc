# A token confined to labels deleted a last copy

**Found** by the fixer of keys, a model. An `admin` token with labels, which may delete no guest, deleted all that was left
of a lost one.

**Cause.** Only the scope was checked.

**Fix.** That takes an administrator without labels.

**Test.** `an_administrator_who_is_confined_to_labels_deletes_no_last_copy` in
`testing/system/cluster/recovery/last_copies.rs`.

**Cost.** Such a token is refused that deletion.
