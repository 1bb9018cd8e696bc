//! A client goes to a guest's host while no controller answers.

use stillpoint_lab::LedgerKind;

use crate::harness::*;

#[tokio::test]
async fn known_guests_are_paused_and_resumed_while_all_controllers_and_etcd_are_down() {
    let lab = Lab::with(|config| (config.ledger, config.controllers) = (LedgerKind::Etcd, 3)).await;
    lab.create(small("g")).await;
    lab.create(small("unknown")).await;
    let (client, host) = (Client::new(lab.client_config()).unwrap(), lab.host_client(A).unwrap());
    client.guest("g").await.unwrap();
    let mut faults = Vec::new();
    for node in [CONTROLLER, "controller-1", "controller-2", "ledger-0", "ledger-1", "ledger-2"] {
        faults.push(lab.fault(FaultKind::Kill, node).await);
    }
    let paused = client.pause("g", forever()).await.unwrap();
    assert!(!host.guest("g").await.unwrap().executing);
    assert_eq!(client.resume("g", Resume::at(paused.epoch)).await.unwrap().holds_left, 0);
    assert!(refused(client.pause("unknown", forever()).await, Code::Unreachable).unsent);
}

#[tokio::test]
async fn frozen_controllers_are_passed_over_and_a_failed_pause_is_withdrawn_without_them() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let client = Client::new(lab.client_config()).unwrap();
    client.guest("g").await.unwrap();
    let _frozen = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    let held = client.pause("g", forever()).await.unwrap();

    let frozen_host = lab.fault(FaultKind::Freeze, A).await;
    assert!(client.pause("g", forever()).await.unwrap_err().outcome_unknown());
    let thawed = async {
        // It cannot be seen to come back, since that is the controller's to say.
        lab.recover(frozen_host).await;
        std::future::pending().await
    };
    tokio::select! {
        () = thawed => {}
        left = patiently("the pause is withdrawn", client.withdrawn()) => assert_eq!(left, []),
    }
    assert_eq!(client.resume("g", Resume::at(held.epoch)).await.unwrap().holds_left, 0);
}

#[tokio::test]
async fn a_host_that_the_guest_has_left_does_not_end_the_search_for_it() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let client = Client::new(lab.client_config()).unwrap();
    client.guest("g").await.unwrap();
    lab.move_to("g", B).await;
    lab.assert_tidy().await;
    let _dead = lab.fault(FaultKind::Kill, CONTROLLER).await;
    assert!(refused(client.pause("g", forever()).await, Code::Unreachable).unsent);
}
