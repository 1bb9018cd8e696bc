# The checker accuses a restart after a life that has left only a checksum

**Found by** the simulator, at seed 43 with `--fenced`. It was never released.

**How it showed.** A guest restarted, gave one checksum, lost power and restarted again. The checker saw no death before the second restart.

**Cause.** It looks for a death on the host where the earlier life was last seen, and a checksum names none.

**Fix.** Each life is judged against the last one before it that names a host. Each life between them needs a death of its own, on any host.

**Tests.** `a_life_that_has_left_only_a_sum_ends_by_a_death_on_any_host` and `a_last_life_that_has_left_only_a_sum_follows_a_death`.

**A failed attempt.** A first fix left such lives out altogether. A second reader, a model, found that a last one then needed no death before it. Another found that
the second fix let one death pay for two restarts.

**Cost.** None to the product. The checker takes a death on any host after such a life.
