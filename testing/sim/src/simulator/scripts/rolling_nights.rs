//! Nights in which some host is always down.

use super::*;

#[test]
fn a_restart_needs_each_hosts_answer_only_once() {
    play_with_hosts(7, false, 1, |scene| async move {
        let (restart, request_id) = (Restart::OnFailure, Some("create-h".into()));
        let guest =
            NewGuest { name: "h".into(), host: Some(B.into()), restart, request_id, ..the_guest() };
        let guest = scene.operator.create_as(guest).await.unwrap().guest;
        sleep(ms(3000)).await;
        scene.fault(Kind::PowerOff, "h5", ms(25_000)).await;
        scene.fault(Kind::PowerOff, B, ms(3000)).await;
        scene.fault(Kind::LedgerRestarts, CONTROLLER, ms(0)).await;
        sleep(ms(22_000)).await;
        scene.fault(Kind::PowerOff, "h6", ms(30_000)).await;
        assert_eq!(scene.fleet.truth.times_recovered(guest), 0, "h5 may have it");
        sleep(ms(25_000)).await;
        assert_eq!(scene.fleet.truth.times_recovered(guest), 1);
    });
}
