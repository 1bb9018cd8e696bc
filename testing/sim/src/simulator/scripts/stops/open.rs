//! What a restart still gets wrong. Each test fails for as long as its bug is there.

use super::successors::{lease, stamp};
use super::*;

impl Scene {
    /// Restarts the guest twice. Each time, every host loses its disk and the ledger goes back unnoticed.
    async fn epochs_after_total_losses(self) -> [Epoch; 2] {
        let scene = self.with_restarting_h().await;
        let (ledger, mut epochs) = (scene.fleet.store.memory.backup(), [0; 2]);
        for epoch in &mut epochs {
            let before = scene.until_h(|it| it.pid.is_some()).await;
            for host in [A, B, C] {
                scene.fault(Kind::PowerOff, host, ms(1000)).await;
                scene.swap_disk(host, Files::new()).await;
            }
            scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
            scene.fleet.deceive(ledger.clone());
            let back = scene.until_h(|it| it.pid.is_some() && it.pid != before.pid).await;
            scene.let_run(&back).await;
            *epoch = back.epoch;
        }
        epochs
    }
}

#[test]
fn no_stamp_is_given_twice_although_every_record_of_a_restart_is_lost() {
    play_on_etcd(|scene| async move {
        let [first, second] = scene.epochs_after_total_losses().await;
        assert!(first.abs_diff(second) > 1000, "{first} and {second}");
    });
}

#[test]
#[should_panic(expected = "the epoch has gone back")]
fn epochs_rise_although_every_record_of_a_restart_is_lost() {
    play_on_etcd(|scene| async move {
        let [first, second] = scene.epochs_after_total_losses().await;
        assert!(first < second, "the epoch has gone back");
    });
}

#[test]
#[should_panic(expected = "the stop is undone")]
fn a_stop_that_was_not_durable_outlives_its_host() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut(Some(B), None, ms(3000)).await;
        assert!(!scene.stop(B, "h", Command::Suspend).await.1);
        scene.lose_and_retire(B).await;
        assert!(scene.boot_h(&[]).await.state != GuestState::Running, "the stop is undone");
    });
}

#[test]
#[should_panic(expected = "is recovered without the durable stop")]
fn a_durable_stop_outlives_the_rollback_of_every_disk() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        sleep(ms(2000)).await;
        let disks = [A, B, C].map(|host| (host, scene.node(host).disk.files.lock().clone()));
        assert!(scene.stop(B, "h", Command::Suspend).await.1);
        for (host, old) in disks {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
            scene.swap_disk(host, old).await;
        }
        scene.boot_h(&[]).await;
    });
}

#[test]
#[should_panic(expected = "it is held for nothing")]
fn a_guest_that_nobody_has_stopped_runs_although_its_keepers_are_away() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.lose_and_retire(B).await;
        scene.fault(Kind::KillHost, C, ms(30_000)).await;
        assert!(!is_in_doubt(&scene.boot_h(&[C]).await), "it is held for nothing");
    });
}

#[test]
#[should_panic(expected = "it is listed as living")]
fn a_guest_that_was_deleted_behind_a_partition_is_listed_only_with_a_doubt() {
    play_with_hosts(5, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.part_from_the_rest(&[B, C, "h3"], ms(3000)).await;
        scene.call_h(B, GuestCall::Delete).await.unwrap();
        let list =
            scene.operator.ask("list", |api| async move { api.guests(Filter::default()).await });
        let is_sure = |it: &GuestSummary| it.name == "h" && it.doubts == Doubts::default();
        assert!(!list.await.unwrap().items.iter().any(is_sure), "it is listed as living");
    });
}

#[test]
#[should_panic(expected = "the retired host has taken the pause")]
fn a_retired_host_that_is_cut_off_takes_no_pause() {
    play_with_hosts(5, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        scene.part_from_the_rest(&[B], ms(30_000)).await;
        sleep(ms(15_000)).await;
        scene.node(B).written_off.store(true, Relaxed);
        scene.operator.retire_the_dead().await.unwrap();
        assert!(scene.send(B, "h", lease()).await.is_err(), "the retired host has taken the pause");
    });
}

#[test]
#[should_panic(expected = "the repeat has stopped the namesake")]
fn a_repeat_by_name_does_not_act_on_a_later_guest() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        stamp(scene.tell_h("stop", Command::Suspend).await);
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
        let namesake =
            NewGuest { name: "h".into(), request_id: None, host: Some(B.into()), ..the_guest() };
        scene
            .operator
            .ask("create", |api| async move { api.create_guest(namesake).await })
            .await
            .unwrap();
        let again = scene.tell_h("stop", Command::Suspend).await;
        assert!(again.is_err(), "the repeat has stopped the namesake");
    });
}

#[test]
#[should_panic(expected = "the failed pause has left its hold")]
fn a_failed_pause_leaves_no_hold_although_its_withdrawal_is_stored_nowhere() {
    play_on_etcd(|scene| async move {
        scene.node(CONTROLLER).disk.troubles.full.fetch_add(1, Relaxed);
        scene.cut(None, Some(crate::simulator::ledger::LEDGER), ms(10_000)).await;
        let die = async {
            sleep(ms(1500)).await;
            scene.fault(Kind::KillController, CONTROLLER, ms(10_000)).await;
            let before = scene.fleet.store.memory.backup();
            // The cut only delays its write.
            sleep(ms(9500)).await;
            scene.fleet.deceive(before);
        };
        let pause = GuestCall::Command(CommandCall::new("pause", forever()));
        tokio::join!(biased; scene.lose_answer(CONTROLLER, pause, |it| !runs(it), ms(4000)), die);
        scene.node(CONTROLLER).disk.troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(30_000)).await;
        assert!(scene.process().inspect(runs), "the failed pause has left its hold");
    });
}

#[test]
#[should_panic(expected = "the deleted guest is back as lost")]
fn a_deletion_outlives_the_disks_of_the_ledger_and_its_host() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        sleep(ms(3000)).await;
        let before = scene.fleet.store.memory.backup();
        for host in [A, C] {
            scene.fault(Kind::KillHost, host, ms(6000)).await;
        }
        scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        scene.swap_disk(B, Files::new()).await;
        scene.roll_back(before).await;
        sleep(ms(20_000)).await;
        let shown = scene.call_h(CONTROLLER, GuestCall::Show).await;
        let is_lost = matches!(shown, Ok(GuestReply::Guest(it)) if !it.doubts.maybe_deleted);
        assert!(!is_lost, "the deleted guest is back as lost");
    });
}
