# A controller could not start under etcd's space alarm

Found by a model that fixed [the unseen alarm](etcd-space-alarm-is-unseen.md). On an etcd of the operator's own, nobody ends the alarm at once.
Controllers that ran went on writing, and one that restarted served nothing.

**Cause.** etcd 3.4 lets nested writes through the alarm, and the ledger's are nested. Knocks, answers, doubts and new incarnations were not. So the
ledger also went on under an incarnation that nobody could end.

**Fix.** Such a write is sent again, nested, if etcd refuses it for space. The plain try comes first, since that is what raises the alarm. An etcd
that refuses both takes no write of the ledger either.

**Test.** `returns::a_controller_that_starts_under_a_space_alarm_does_what_the_others_can` in `engine/etcd`.

**Cost.** None.
