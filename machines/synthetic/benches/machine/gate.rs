//! Pause latency against the guest's own speed, alone and on a crowded machine.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde_json::json;
use stillpoint_machine::Start;

use crate::rig::{Guest, Rig, meter, pause, resume, shape, sleep_ms};
use crate::{spread, timed};

const PAUSING_FOR: Duration = Duration::from_secs(2);

pub async fn measure(rig: &Rig) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    println!("gate: million writes/s, then pause and resume in ms (p50/p99/max)");
    for (name, guests, vcpus, write_rate, spinners) in [
        ("2 busy", 1, 2, "max", 0),
        ("64 busy", 1, 64, "max", 0),
        ("6x64 busy", 6, 64, "max", 0),
        ("6x64 busy+load", 6, 64, "max", cores),
        ("6x64 paced", 6, 64, "20MiB/s", 0),
    ] {
        let workload = json!({"write_rate": write_rate, "working_set": 0.25, "skew": 0});
        let mut all = Vec::new();
        for _ in 0..guests {
            all.push(rig.guest(shape(vcpus, 64), Start::Running, workload.clone()).await);
        }
        let _load = Spinners::start(spinners);
        meter(&all[0], true).await;
        sleep_ms(1000).await;
        let speed = meter(&all[0], true).await;
        let (pauses, resumes) = pause_often(&all[0]).await;
        let stormy = meter(&all[0], true).await;
        println!(
            "{name:15}{:.2} ({:.2} between pauses) {} {}",
            speed.writes as f64 / speed.meant_to_run_s / 1e6,
            stormy.writes as f64 / stormy.meant_to_run_s / 1e6,
            spread(pauses),
            spread(resumes),
        );
        for guest in all {
            guest.destroy().await;
        }
    }
}

/// The guest runs for some 2 ms between pauses, and is held as long.
async fn pause_often(guest: &Guest) -> (Vec<Duration>, Vec<Duration>) {
    let (began, mut pauses, mut resumes) = (Instant::now(), Vec::new(), Vec::new());
    while began.elapsed() < PAUSING_FOR {
        let (hold, time) = timed(pause(guest)).await;
        pauses.push(time);
        sleep_ms(1).await;
        resumes.push(timed(resume(guest, hold)).await.1);
        sleep_ms(1).await;
    }
    (pauses, resumes)
}

/// Busy threads of normal priority, as a copy's would be.
struct Spinners(Arc<AtomicBool>);

impl Spinners {
    fn start(count: usize) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        for _ in 0..count {
            let stop = stop.clone();
            std::thread::spawn(move || {
                while !stop.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
        }
        Self(stop)
    }
}

impl Drop for Spinners {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
