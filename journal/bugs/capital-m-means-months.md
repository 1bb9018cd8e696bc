# `30M` was 30 months

**Found** by the tester of clients, a model. `token create --ttl 30M` lasted 913 days, and so did a hold.

**Cause.** Durations took every unit of `humantime`, in which `M` is a month.

**Fix.** A bare `M` is refused, as `200G` is among sizes. `months` is still read, since long durations are written with
it.

**Test.** `a_capital_m_is_not_taken_for_months` in `engine/api/src/units.rs`.

**Cost.** A setting or script that meant months must spell them out.
