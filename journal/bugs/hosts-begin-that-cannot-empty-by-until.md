# Hosts began that could not be emptied by `--until`

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** Four hosts of 4 s each, with `--max-in-flight 1 --until 7s`: all began, none was patched, and the dry run had
promised all.

**Cause.** Each plan was timed as if it had its path to itself. The dry run also ignored `--max-hosts-at-once`.

**Fix.** The planner keeps a backlog for the rollout's seats, each destination and each uplink. A plan ends when the busiest of
those that it uses has carried its copies too. Real turns and dry runs use the same backlog.

**Test.** `no_more_hosts_begin_than_can_be_emptied_together_within_the_window`, on real processes.

**Cost.** A copy under way counts whole, so near the window's end a host may begin a little later than it could. Other drains'
copies are not counted.
