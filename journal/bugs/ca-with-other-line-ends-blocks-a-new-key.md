# Other line ends in `ca.pem` blocked a new key

**Found by** the tester of tools.

**How it showed.** With a copy of `ca.pem` that lacked its last newline, `join --replace` said that the invitation was to another
cluster.

**Cause.** The two files were compared byte for byte.

**Fix.** White space is ignored, and the host keeps its own copy.

**Test.** `a_new_key_is_given_whatever_the_line_ends_of_the_inviters_authority`.

**Cost.** None.
