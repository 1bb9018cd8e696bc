# `guest import --backing` dropped a layer of the disk

**Found** by the tester of backups, a model. The XML named a snapshot's clone but not that clone's base. With the base given,
the VM booted without all that the clone held.

**Cause.** The flag replaced the XML's chain.

**Fix.** It continues that chain, or repeats it first. Anything else is refused.

**Test.** `named_bases_complete_the_chain_of_the_xml_and_never_replace_it` in
`cli/stillpoint/src/client/guest/import/tests.rs`.

**Cost.** An import is refused a `--backing` that does not fit the XML's chain.
