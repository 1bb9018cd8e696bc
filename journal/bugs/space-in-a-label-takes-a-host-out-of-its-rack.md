# A space in a label took a host out of its rack

**Symptom.** With `"rack = r1"` or `"row=2, rack=r1"` in `host.toml`, `drain --label rack=r1` succeeded and left that host's guests. Fencing's rack guards, uplinks and spread groups missed it too.
`--check` also passed a URL as `controller`, a bridge called `" br1"`, and a switch's `hosts = "a,b"`, which matched no host.

**Cause.** Each parser split at its separator and kept the rest as it was.

**Options.** To refuse the spaces everywhere would keep an upgraded daemon down, and leave stored labels wrong. To trim only hosts' labels would break a guest whose `requires` had the same spaces, and so had matched.

**Fix.** What people type is trimmed: flags, settings, filters and selectors. What is stored, signed or reported is trimmed as it is read: a host's facts and settings, a guest's rules, a drain's selectors and a token's labels.
Carried entries keep the ledger's bytes, so their digests stay. A JSON request with such a label is refused, since its caller would read back another. So are `row=2 rack=r1`, a URL as an address, and a switch's pattern that no name can match.

**Cost.** Each label map is built twice as it is read. An uplink that was set for the rack `" r1"` does not follow its hosts to `r1`; `rack list` shows it with none.

**Tests.** `labels_that_were_stored_with_spaces_count_as_they_were_meant`, `flags::tests` and `a_group_may_have_several_patterns`. All failed before the fix.
