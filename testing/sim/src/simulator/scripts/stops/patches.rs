//! A busy guest's neighbours and files get only what has changed in its stops.

use std::ops::Range;

use super::successors::{lease, stamp};
use super::*;

/// More than its list of requests takes, so that a copy has a Bloom filter too.
const WARM: usize = 270;
const PAIRS: usize = 20;

impl Scene {
    async fn lease_h(&self, numbers: Range<usize>) {
        for number in numbers {
            let epoch = stamp(self.tell_h(&format!("pause-{number}"), lease()).await);
            self.tell_h(&format!("end-{number}"), Command::Resume { epoch }).await.unwrap();
        }
    }

    /// What one of the next pauses costs with its resume: bytes sent, and bytes added to B's file.
    async fn bytes_of_a_pair(&self, first: usize) -> (usize, usize) {
        let sent = || *self.fleet.wires.bytes_for_stops.lock();
        let stored = || self.node(B).disk.files.lock()["stops.json"].len();
        let (before, mut added) = (sent(), Vec::new());
        for number in first..first + PAIRS {
            let before = stored();
            self.lease_h(number..number + 1).await;
            added.push(stored().checked_sub(before).unwrap_or(usize::MAX));
        }
        added.sort();
        ((sent() - before) / PAIRS, added[PAIRS / 2])
    }
}

#[test]
fn a_pause_under_its_callers_id_costs_few_bytes_and_outlives_every_hosts_power() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        scene.lease_h(0..WARM).await;
        let (sent, stored) = scene.bytes_of_a_pair(WARM).await;
        assert!(sent < 3000 && stored < 2000, "{sent} bytes sent, and {stored} stored");
        let epoch = stamp(scene.tell_h("last", lease()).await);
        let before = scene.until_h(|_| true).await;
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        let back = scene.until_h(|it| it.pid.is_some() && it.pid != before.pid).await;
        assert_eq!(Vec::from_iter(back.holds.iter().map(|it| it.epoch)), [epoch]);
        for number in [0, WARM / 2, WARM + PAIRS - 1] {
            let repeat = scene.tell_h(&format!("pause-{number}"), lease()).await;
            assert_eq!(repeat.unwrap_err().code, Code::TooOld);
        }
        scene.let_run(&back).await;
    });
}
