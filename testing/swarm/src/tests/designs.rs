//! Measures the design that `STILLPOINT_RIVAL` names: `shared`, `elected`, or else today's.

use std::sync::atomic::Ordering::Relaxed;

use super::packing::nearly_full;
use super::rig::*;

async fn night(label: &str, lagging: Option<usize>, frozen: Option<usize>) {
    let rig = Rig::start(5, Limits::default(), &roomy(300, 15)).await;
    lagging.into_iter().for_each(|at| *rig.lags[at].lock() = SECOND * 3 / 10);
    let terms = NewDrain { max_in_flight: Some(500), per_host: Some(2), ..NewDrain::default() };
    let (began, id) = (Instant::now(), rig.drain(0..300, terms).await);
    if let Some(at) = frozen {
        sleep(SECOND * 3).await;
        rig.controllers[at].1.freeze();
    }
    let reader = &rig.controllers[(lagging.or(frozen).unwrap_or(0) + 1) % 5].0;
    while !reader.drain(&id).await.is_ok_and(|it| it.state == DrainState::Done) {
        assert!(began.elapsed() < SECOND * 600);
        sleep(SECOND / 10).await;
    }
    let idle = rig.logs().iter().filter(|log| log.longest_idle_s() > 1.0).count();
    let (refused, peak) =
        (rig.writes.refused.load(Relaxed), crate::report::peak_in_flight(rig.sent().iter()));
    let took = began.elapsed();
    println!("{label}: {took:.1?}, {refused} refused, peak {peak}, {idle} sources idled for 1 s");
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn calm() {
    night("calm", None, None).await;
    let mut blocked = 0;
    for seed in 0..20 {
        let rig = Rig::start(3, Limits::default(), &nearly_full(seed, 0)).await;
        let drain = rig.outcome(&rig.drain(0..8, NewDrain::default()).await).await;
        blocked += u32::from(drain.state != DrainState::Done);
    }
    println!("{blocked} of 20 tight fleets blocked");
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn lagging() {
    for at in 0..5 {
        night(&format!("{at} lags"), Some(at), None).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn frozen() {
    for at in 0..5 {
        night(&format!("{at} is frozen"), None, Some(at)).await;
    }
}
