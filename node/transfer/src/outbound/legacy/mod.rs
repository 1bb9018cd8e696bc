//! Moves a VM whose supervisor is of 0.5.1, once: its QEMU chooses the pages, and writes one stream.
//!
//! This folder can go with that release, as can `stillpoint_precopy`'s `Passes` and `Queue`.

mod names;
pub(super) mod passes;
mod respite;

use std::sync::Arc;
use std::time::Duration;

use stillpoint_machine::{Pipe, Purpose};

pub(super) use self::names::Named;
use super::outlet::{MOST_PACKERS, ZSTD_BYTES_S, carry, greet, run};
use super::rounds::Rounds;
use crate::error::{Result, ask};

/// Pages beside the stream add a round trip to the final pause, which must have room for so many.
const ROUND_TRIPS_FOR_LANES: u32 = 8;

/// Begins the machine's stream on the destination's terms, and the work that reads it.
async fn open(rounds: &mut Rounds, purpose: Purpose, max_blackout: Duration) -> Result<()> {
    let (shared, terms) = (rounds.shared.clone(), greet(rounds).await?);
    let machine = shared.machine.streaming()?;
    // One stream fills a slower link, and packs better.
    let wants_lanes = shared.bytes_s().is_none_or(|rate| rate > MOST_PACKERS * ZSTD_BYTES_S)
        && shared.round_trip() * ROUND_TRIPS_FOR_LANES <= max_blackout;
    let (stream, names) = match terms {
        Some(terms) => {
            let outlet = ask(machine.open_outlet_on(purpose, terms, wants_lanes)).await?;
            (outlet.stream, outlet.names)
        }
        None => (ask(machine.open_outlet(purpose)).await?, None),
    };
    let (stream, pages) = (Arc::<dyn Pipe>::from(stream), shared.machine.shape().pages());
    let mut state = shared.state.lock();
    (state.asks_terms, state.pages) = (false, if names.is_some() { pages } else { 0 });
    drop(state);
    carry(rounds, stream.clone(), true);
    if let Some(names) = names {
        let own = shared.clone();
        let hear = async move { own.outlet.hear_names(pages, &*names, &*stream).await };
        rounds.packers.push(run(&shared, hear));
    }
    rounds.streams.widen(&shared);
    Ok(())
}
