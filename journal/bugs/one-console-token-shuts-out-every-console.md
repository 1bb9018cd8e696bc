# One console token shut out every console

**Found** by a tester of keys, a model, in [the fix that gave consoles a lane](one-console-token-shuts-out-other-calls.md).

**Cause.** The 32 places of a console went by the path as it was sent, and the token's check by the decoded one. Each way to escape the name's letters had
32 more, so one token could fill the lane. The same held for a guest's commands. And in every lane one token could take all places and all turns.

**Fix.** Paths are decoded first. Each lane and each path has a quarter as many spare places, of which a token gets an eighth, and only while it has no more than that in all.
A token's first eight calls can also take a spare turn.

**Weighed.** An equal share for each token would lower the documented limits for the usual case of one busy client.

**Tests.** `a_console_token_gets_no_more_room_by_spelling_its_path_in_other_ways` and `a_full_lane_refuses_at_once_and_leaves_room_for_pauses` in `wire/server/tests/server/limits.rs`.

**Cost.** A full lane holds a quarter more calls. Nine tokens together can still fill one.
