//! The guest's own share of a blackout, and of the time to start a copy.

use serde_json::json;
use stillpoint_machine::Start;
use stillpoint_runstate::Order;

use crate::rig::{Rig, order, shape, sleep_ms};
use crate::{spread, timed};

const MOVES: usize = 30;

pub async fn measure(rig: &Rig) {
    println!(
        "handoff: ms (p50/p99/max) to launch; to hold, take the log, seal, arrive and activate"
    );
    for (vcpus, mib) in [(2, 4), (64, 4), (2, 8192)] {
        // Empty and idle, so that no page has to move.
        let mut guest = rig.guest(shape(vcpus, mib), Start::Running, json!({"fill": 0})).await;
        let (mut launches, mut blackouts) = (Vec::new(), Vec::new());
        for _ in 0..MOVES {
            let (attempt, launch) = timed(rig.prepare(&guest)).await;
            sleep_ms(5).await;
            let switch = async {
                let hold = attempt.hold().await;
                guest.pages().take_dirty().await.unwrap();
                let saved = guest.seal(attempt.attempt, hold, 0).await.unwrap();
                attempt.destination.arrive(&saved).await.unwrap();
                order(&attempt.destination, Order::Activate(attempt.attempt)).await.unwrap();
            };
            blackouts.push(timed(switch).await.1);
            launches.push(launch);
            std::mem::replace(&mut guest, attempt.destination).destroy().await;
        }
        println!("{vcpus} vCPUs, {mib} MiB: {} {}", spread(launches), spread(blackouts));
        guest.destroy().await;
    }
}
