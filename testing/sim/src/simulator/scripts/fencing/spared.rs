//! Silent hosts that something has once spoken for, and that keep their power.

use super::*;

#[test]
fn a_machine_that_has_answered_since_it_fell_silent_is_not_cut_once_it_stops() {
    play_fenced(6, |scene| async move {
        scene.fault(Kind::FreezeDaemon, A, s(120)).await;
        sleep(s(14)).await;
        // As when its listen queue has filled.
        scene.wall_off_one(A, s(100)).await;
        sleep(s(95)).await;
        scene.assert_unharmed();
        scene.assert_spared(A, "answers on the network").await;
    });
}

#[test]
fn a_drained_host_counts_among_those_that_a_partition_silences() {
    play_fenced(41, |scene| async move {
        let rack = ["h2", B, A];
        for host in rack {
            scene.put_in_rack(host, "r").await;
        }
        let drain = NewDrain { hosts: vec!["h2".into()], ..NewDrain::default() };
        scene
            .operator
            .ask("drain", |api| async move { api.start_drain(drain, "me").await })
            .await
            .unwrap();
        sleep(s(5)).await;
        assert!(scene.host_as_listed("h2").await.safe_to_reboot);
        scene.wall_off(&rack.map(Into::into), s(90), s(10)).await;
        sleep(s(120)).await;
        scene.assert_unharmed();
    });
}

#[test]
fn a_fenced_host_that_is_booting_is_not_cut_after_an_election() {
    play_fenced(6, |scene| async move {
        scene.wall_off_one(B, s(120)).await;
        scene.fault(Kind::PowerOff, B, s(20)).await.await.unwrap();
        scene.fleet.store.term.fetch_add(1, Relaxed);
        sleep(s(95)).await;
        scene.assert_unharmed();
        scene.assert_spared(B, "may be booting").await;
    });
}

async fn assert_budget_stays_spent(scene: &Scene, fault: impl Future<Output = ()>) {
    for host in [B, "h2", "h3"] {
        scene.wall_off_one(host, s(50)).await;
        sleep(s(70)).await;
    }
    fault.await;
    scene.wall_off_one("h4", s(50)).await;
    sleep(s(45)).await;
    assert_eq!(scene.offs_sent(), [B, "h2", "h3"]);
    scene.assert_spared("h4", "budget").await;
}

#[test]
fn a_step_of_the_clocks_does_not_refill_the_budget() {
    play_fenced(12, |scene| async move {
        let step = async {
            for controller in &scene.fleet.controllers {
                controller.clock_origin.fetch_add(7200, Relaxed);
            }
        };
        assert_budget_stays_spent(&scene, step).await;
    });
}

#[test]
fn a_lost_ledger_does_not_refill_the_budget() {
    play_fenced(12, |scene| async move {
        let loss = async {
            scene.roll_back(Backup::default()).await;
            sleep(s(40)).await;
        };
        assert_budget_stays_spent(&scene, loss).await;
    });
}

#[test]
fn hosts_that_were_silent_before_the_controllers_started_spare_none_that_hangs_later() {
    play_fenced(8, |scene| async move {
        let emptied = ["h2", "h3"].map(String::from);
        let drain = NewDrain { hosts: emptied.to_vec(), ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(drain, "me").await };
        scene.operator.ask("drain", start).await.unwrap();
        sleep(s(5)).await;
        scene.wall_off(&emptied, s(200), Duration::ZERO).await;
        sleep(s(80)).await;
        for controller in ["c0", "c1", "c2"] {
            scene.fault(Kind::KillController, controller, s(1)).await;
        }
        sleep(s(35)).await;
        scene.wall_off_one(B, s(60)).await;
        scene.within(s(55), "it is cut", || scene.offs_sent() == [B]).await;
    });
}

#[test]
fn a_silent_source_whose_move_was_never_cleared_spares_no_destination() {
    play_fenced(8, |scene| async move {
        let order = NewMigration { deadline: Some(Span(s(1800))), ..unhurried(B) };
        let (_, held) = scene.hold_at(Step::Copying, order).await;
        scene.fault(Kind::FreezeDaemon, A, s(60)).await;
        scene.wall_off_one(B, s(60)).await;
        scene.within(s(55), "it is cut", || scene.offs_sent() == [B]).await;
        drop(held);
    });
}

#[test]
fn a_host_behind_nat_that_only_sends_keeps_its_power() {
    play_fenced(6, |scene| async move {
        scene.fleet.wires.behind_nat.lock().insert(A.into(), [192, 0, 2, 9].into());
        scene.cut(None, Some(A), s(120)).await;
        sleep(s(110)).await;
        scene.assert_unharmed();
    });
}
