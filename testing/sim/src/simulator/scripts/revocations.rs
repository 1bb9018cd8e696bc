//! A revocation holds on a host that has lost its disk.

use super::*;
use crate::simulator::faults::count_during;
use crate::simulator::ledger::LEDGER;
use crate::simulator::operator::OWNER;
use crate::simulator::revoker::TOKEN;

#[test]
fn a_wiped_host_that_is_cordoned_before_its_first_audit_takes_no_revoked_token() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        sleep(ms(2000)).await;
        scene.record(B, Harm::HostDisturbed, ms(1500));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(1500));
        scene.swap_disk(B, Files::new()).await;
        sleep(ms(100)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, NewCordon::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();

        let check = async |token: &'static str| {
            let door = scene.node(B).host_door().unwrap();
            door.life.spawn(async move { door.service.check_token(token).await }).await.unwrap()
        };
        check(TOKEN).await.unwrap_err();
        sleep(ms(5000)).await;
        assert_eq!((check(TOKEN).await, check("another").await), (Err(revoked_token()), Ok(())));
    });
}

/// A power cut would take it from that host.
#[test]
fn a_revocation_that_a_host_has_only_in_memory_fails_and_names_it() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(6000));
        let troubles = scene.node(B).disk.troubles.clone();
        let full = scene.begin(async move { count_during(&troubles.full, ms(6000)).await }).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        let answer = scene.operator.ask("revoke", revoke).await;
        let refusal = answer.expect_err("a disk lacks it").detail;
        assert!(refusal.contains("after a reboot: h1."), "{refusal}");
        assert!(scene.node(B).guest_door().unwrap().service.is_revoked(TOKEN));

        full.await.unwrap();
        scene.operator.ask("revoke", revoke).await.unwrap();
        assert!(scene.fleet.hosts.iter().all(|host| host.notes_contain(TOKEN)));
    });
}

#[test]
fn only_a_node_that_has_long_had_no_current_word_is_out_of_touch() {
    play_on_etcd(|scene| async move {
        let in_touch = || {
            let controller = scene.node(CONTROLLER).token_door().unwrap().service.check_in_touch();
            let host = |name| scene.node(name).host_door().unwrap().service.check_in_touch();
            [controller, host(A), host(B)].map(|verdict| verdict.is_ok())
        };
        let cut = scene.cut(Some(A), None, ms(65_000)).await;
        sleep(ms(55_000)).await;
        assert_eq!(in_touch(), [true; 3]);
        sleep(ms(7000)).await;
        assert_eq!(in_touch(), [true, false, true]);
        cut.await.unwrap();
        sleep(ms(3000)).await;
        assert_eq!(in_touch(), [true; 3]);

        // The controller still answers its hosts.
        let outage = scene.cut(Some(CONTROLLER), Some(LEDGER), ms(70_000)).await;
        sleep(ms(65_000)).await;
        assert_eq!(in_touch(), [false; 3]);
        outage.await.unwrap();
        sleep(ms(8000)).await;
        assert_eq!(in_touch(), [true; 3]);
    });
}

#[test]
fn a_retired_host_that_reaches_a_controller_is_in_touch() {
    play(|scene| async move {
        let cut = scene.cut(Some(B), None, ms(70_000)).await;
        sleep(ms(65_000)).await;
        let retire = |api: Arc<dyn FleetService>| async move { api.retire(B, "once").await };
        scene.operator.ask("retire", retire).await.unwrap();
        let in_touch = || scene.node(B).host_door().unwrap().service.check_in_touch().is_ok();
        assert!(!in_touch());
        cut.await.unwrap();
        sleep(ms(5000)).await;
        assert!(in_touch());
        scene.fleet.lose_for_good(&scene.node(B));
    });
}
