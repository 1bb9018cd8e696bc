//! Several real controllers and many lightweight hosts in one thread, on a clock that skips ahead.

mod dry_runs;
mod limits;
mod lost_ledger;
mod packing;
mod rebalances;
mod rig;
mod rollouts;
mod scale;
mod sharing;
mod turns;
