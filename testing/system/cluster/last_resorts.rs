//! Moves that restart their guest, while its owner has other plans.

use stillpoint_api::{IfStuck, LastResort};

use crate::harness::*;

#[tokio::test]
async fn a_move_that_restarts_its_guest_aborts_once_that_runs() {
    let lab = Lab::with(|config| config.link = unit("8MiB/s")).await;
    let mut guest = NewGuest { min_progress: Some(1.0), ..full("g", "8MiB") };
    guest.workload =
        Workload { working_set: 1.0, skew: 0.0, write_rate: unit("96MiB/s"), ..guest.workload };
    lab.create(guest).await;
    let order =
        NewDrain { hosts: vec![A.into()], if_stuck: IfStuck::Restart, ..NewDrain::default() };
    let mut trap = lab.trap(Step::Copying, |_| true).unwrap();
    lab.api.start_drain(order).await.unwrap();
    let (id, reached) = loop {
        let reached = patiently("the next try", trap.sprung()).await;
        let latest = lab.api.migrations(Default::default()).await.unwrap().items.remove(0);
        if latest.last_resort == Some(LastResort::Restart) {
            break (latest.id, reached);
        }
        trap = lab.trap(Step::Copying, |_| true).unwrap();
    };
    lab.cli("guest start g").await.done();
    drop(reached);
    lab.assert_aborts(&id).await;
    assert_eq!(lab.assert_runs("g").await.host, A);
}
