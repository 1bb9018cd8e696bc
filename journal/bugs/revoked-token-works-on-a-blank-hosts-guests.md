# A revoked token worked on a blank host's guests

**Found by** the tester of tools, a model. A restored controller [doubted a revoked token](new-host-vouches-for-a-revoked-token.md) for `host list`. But it let that token pause, snapshot and delete
the guests of a new or wiped host, and so did that host's own API.

**Cause.** Calls for a guest are judged by its host meanwhile. The controller had given that host the digest of its list, which says that the list is whole.

**Fix.** No heartbeat's answer and no offer has that digest while an absent host may know more. A blank host then judges no token, as it already did not without a list.
The controller asks such a host before it sends a command, and goes by its own rule when that refuses. So a token from a new `token sign` still works.

**Test.** `a_controller_on_an_old_disk_refuses_a_revoked_token_while_no_host_is_up` in `testing/system/setup/left_out.rs`.

**Cost.** Until an old host has answered, or all are retired or excused, a blank host's own API takes no token, and a command for its guests takes one more call. The test was seen to fail first.
