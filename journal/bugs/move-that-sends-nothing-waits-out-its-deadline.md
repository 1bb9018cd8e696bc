# A move that sent nothing waited out its deadline

**Found by** a tester, a model, in the script of this name.

**How it showed.** The path to the roomiest host dropped large packets, as with a wrong MTU. The move reconnected until its deadline, and only then did the drain try another host.

**Cause.** A link counted as mended once its streams were welcomed, and greetings are small.

**Fix.** Streams that have sent something count as mended only once something is confirmed. The script's move now aborts after 5 s of its 100, names the MTU, and its drain is done after 6 s.

**Cost.** A path on which no batch lands between breaks for 3 s is given up too.

**Tests.** `a_path_that_greets_and_carries_no_page_is_given_up_in_seconds`, and `a_path_that_keeps_breaking_is_used_for_as_long_as_pages_land`.
