//! Moves that restart their guest, while its owner has other plans.

use stillpoint_api::{IfStuck, LastResort};

use crate::harness::*;

#[tokio::test]
async fn a_move_that_restarts_its_guest_aborts_once_that_runs() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (hosts, max_blackout) = (vec![A.into()], Some(unit("1us")));
    let order = NewDrain { hosts, max_blackout, if_stuck: IfStuck::Restart, ..NewDrain::default() };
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
