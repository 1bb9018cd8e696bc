# A shutdown sent guests to an avoided host after one aborted move

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** A host shut down during `drain --avoid X`, and one of its guests fitted only X. After any abort, other
guests went to X too, although the host that they had tried had room. The test for that showed the reverse as well: a guest
whose moves kept failing never tried X, if X had less room.

**Cause.** The planner ranked a last resort level with a host that had just failed, and let room and links decide.

**Fix.** A last resort ranks below those hosts. It ranks above them for a guest that has failed so often that it blocks
its drain, or the shutdown would wait for ever.

**Tests.** `setup::going_down::one_aborted_move_sends_no_guest_to_an_avoided_host`, and the controller's
`a_last_resort_takes_a_guest_only_once_its_moves_to_other_hosts_keep_failing`.

**Cost.** A guest whose other destinations are broken leaves after three failures and at least 6 s.
