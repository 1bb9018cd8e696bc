//! A dry run plans as the real drain does.

use stillpoint_lab::host_name;

use super::rig::*;

/// Planned together, the two guests of 2 GiB share a host. Planned alone, the first host's guests
/// leave no hole for the second's.
#[tokio::test(start_paused = true)]
async fn a_dry_run_takes_turns_if_the_drain_will() {
    for max_hosts_at_once in [None, Some(1)] {
        let shapes = [(8, vec![3, 2]), (8, vec![2]), (4, vec![]), (3, vec![])];
        let rig = Rig::start(1, Limits::default(), &shapes).await;
        let order = NewDrain { max_hosts_at_once, ..NewDrain::default() };
        let dry = NewDrain { hosts: [0, 1].map(host_name).into(), dry_run: true, ..order.clone() };
        let foretold = rig.api().start_drain(dry, "ops").await.unwrap().state;
        let id = rig.drain(0..2, order).await;
        sleep(SECOND * 30).await;
        assert_eq!(rig.outcome(&id).await.state, foretold, "{max_hosts_at_once:?}");
    }
}
