# A wiped host vouched for an empty ledger

**Found by** the tester of tools, a model. A controller came back with an old `controller/` folder and no ledger, while the hosts were down. One host returned with an empty data folder, and a revoked token was an administrator's again.

**Cause.** [The rule for blank hosts](new-host-vouches-for-a-revoked-token.md) asked only the ledger who else might know. An empty one names nobody, although `hosts.json` did.

**Fix.** A host in that file that the ledger has not heard of counts too, unless it is retired. The refusal names that host and the file, which it did not at first: the tester of this fix, a model, found that as `dead-host-in-hosts-json-cannot-be-settled`.

**Test.** `a_controller_with_an_old_folder_and_no_ledger_needs_an_old_host_to_vouch_for_a_token` in `testing/system/setup/left_out.rs`. The test two after it takes the manual's way out.

**Left.** The file names at most 1,024 hosts, and none that joined after its backup. If the ledger is lost once more, the wiped host no longer looks blank.

**Cost.** If no host returns with its data, and one never returns, old tokens work only once `hosts.json` is removed. The test was seen to fail first.
