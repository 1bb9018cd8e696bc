//! `STILLPOINT_RIVAL=NAME cargo test -p stillpoint-swarm designs -- --ignored --nocapture`

use std::sync::atomic::Ordering::Relaxed;

use super::packing::nearly_full;
use super::rig::*;

/// The share of all sending time in which a copy shared its destination with another.
fn shared(rig: &Rig) -> f64 {
    let sent = rig.sent();
    let is_shared = |own: &crate::report::Sending, at: f64| {
        sent.iter()
            .filter(|other| other.to == own.to && other.began_s < at && at < other.ended_s)
            .count()
            > 1
    };
    sent.iter().filter(|own| is_shared(own, (own.began_s + own.ended_s) / 2.0)).count() as f64
        / sent.len() as f64
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn designs() {
    for spare in [0, 2, 8] {
        let (mut blocked, mut stranded) = (0, 0);
        for seed in 0..20 {
            let rig = Rig::start(3, Limits::default(), &nearly_full(seed, spare)).await;
            let drain = rig.outcome(&rig.drain(0..8, NewDrain::default()).await).await;
            blocked += usize::from(drain.state != DrainState::Done);
            stranded += drain.blockers.len();
            rig.controllers
                .iter()
                .map(|node| &node.1)
                .chain(rig.hosts.iter().map(|node| &node.1))
                .for_each(|tasks| tasks.freeze());
        }
        println!("spare {spare} GiB: {blocked} of 20 blocked, {stranded} guests stranded");
    }
    let guests = vec![64, 32, 16, 16, 16, 16, 8, 8, 8, 8, 8, 4, 4, 2, 2];
    let shapes = [vec![(1024, guests); 100], vec![(1024, vec![]); 100]].concat();
    for limit in [None, Some(50)] {
        let rig = Rig::start(3, Limits::default(), &shapes).await;
        let (start, before) = (Instant::now(), rig.writes.refused.load(Relaxed));
        rig.outcome(
            &rig.drain(0..100, NewDrain { max_in_flight: limit, ..NewDrain::default() }).await,
        )
        .await;
        let (time, refused) = (start.elapsed(), rig.writes.refused.load(Relaxed) - before);
        println!(
            "roomy, limit {limit:?}: {time:.1?}, {refused} refused writes, {:.0}% of copies shared a link",
            shared(&rig) * 100.0
        );
        rig.controllers
            .iter()
            .map(|node| &node.1)
            .chain(rig.hosts.iter().map(|node| &node.1))
            .for_each(|tasks| tasks.freeze());
    }
}
