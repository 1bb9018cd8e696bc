# A stuck move stalled the other members of its group in silence

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A move's destination lost power in the switch-over. A drain or rollout of another host with a member of that
group was `running` for ever, with no blocker.

**Cause.** The step waited for its peer as for a busy link, which was taken to be free shortly. Writing the test showed a twin: a
stuck move that holds the only place in `max_in_flight`.

**Fix.** A guest whose peer is stuck has a blocker that names it. More generally, a source that starts no move looks at all that
it could be waiting for: the attempts on its steps' hosts and uplinks, its guests' groups, its drain's seats and its retries
(`drains/standstill.rs`). If none is getting on, its guests are blocked: at once if a stuck move can be named, and otherwise after
10 s. So a cause that nobody has thought of ends as a blocker too.

**Test.** `a_host_that_waits_for_a_stuck_member_of_a_group_says_so_and_gives_its_turn_back` and
`a_drain_is_blocked_while_a_move_that_cannot_end_has_its_only_seat`, on real processes.

**Cost.** A source with a full queue is looked at every 5 s.
