//! What a restart still gets wrong. Each test fails for as long as its bug is there.

use super::successors::{lease, stamp};
use super::*;

#[test]
#[should_panic(expected = "its epoch has fallen")]
fn epochs_rise_although_every_disk_and_the_ledger_forget_two_restarts() {
    play_on_etcd(|scene| async move {
        let scene = scene.with_restarting_h().await;
        sleep(ms(2000)).await;
        let ledger = scene.fleet.store.memory.backup();
        let disks = [A, B, C].map(|host| (host, scene.node(host).disk.files.lock().clone()));
        scene.kill_h().await;
        let before = scene.kill_h().await;
        for (host, old) in disks {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
            scene.swap_disk(host, old).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(ledger);
        let back = scene.until_h(|it| it.pid.is_some() && it.pid != before.pid).await;
        assert!(back.id != before.id || back.epoch > before.epoch, "its epoch has fallen");
    });
}

#[test]
#[should_panic(expected = "the stop is back")]
fn an_end_that_only_its_host_knew_of_outlives_that_host() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let epoch = stamp(scene.tell_h("stop", Command::Suspend).await);
        scene.cut(Some(B), None, ms(3000)).await;
        scene.send(B, "h", Command::Wake { epoch }).await.unwrap();
        scene.lose_and_retire(B).await;
        assert!(scene.boot_h(&[]).await.state == GuestState::Running, "the stop is back");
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

#[test]
#[should_panic(expected = "the repeat has stopped the namesake")]
fn a_repeat_by_name_does_not_act_on_a_later_guest_although_every_keeper_has_lost_its_disk() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.suspend_and_delete_h().await;
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
            scene.swap_disk(host, Files::new()).await;
        }
        sleep(ms(10_000)).await;
        scene.make_h_on(C).await.unwrap();
        let repeat = scene.tell_h("stop", Command::Suspend).await;
        assert!(repeat.is_err(), "the repeat has stopped the namesake");
    });
}

/// Whether the call acts again, after its host has served it while cut off, and has then been lost.
async fn acts_again_after_its_cut_off_host_is_lost(scene: Scene, call: GuestCall) -> bool {
    let scene = scene.with_h().await;
    scene.cut(Some(B), None, ms(3000)).await;
    scene.call_h(B, call.clone()).await.unwrap();
    scene.lose_and_retire(B).await;
    scene.boot_h(&[]).await;
    scene.call_h(CONTROLLER, call).await.is_ok()
}

#[test]
#[should_panic(expected = "it is rebooted again")]
fn a_reboot_that_was_not_durable_is_not_repeated_after_its_host_is_lost() {
    play(|scene| async move {
        let reboot = GuestCall::Command(CommandCall::new("once", Command::Reboot));
        let has_acted = acts_again_after_its_cut_off_host_is_lost(scene, reboot).await;
        assert!(!has_acted, "it is rebooted again");
    });
}

#[test]
#[should_panic(expected = "it is taken again")]
fn nor_is_a_snapshot_of_which_no_other_host_was_told() {
    play(|scene| async move {
        let take =
            GuestCall::Snapshot { request_id: "once".into(), caller: None, max_hold: ms(30_000) };
        assert!(!acts_again_after_its_cut_off_host_is_lost(scene, take).await, "it is taken again");
    });
}
