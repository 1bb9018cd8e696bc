//! What a restart does not know. The marked tests show known issues, and the table of faults in
//! `docs/guarantees.md` states the other limits.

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
fn an_end_that_was_not_durable_is_lost_with_the_only_host_that_knew_of_it() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let epoch = stamp(scene.tell_h("stop", Command::Suspend).await);
        scene.cut(Some(B), None, ms(3000)).await;
        assert!(scene.send(B, "h", Command::Wake { epoch }).await.unwrap().is_uncopied());
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[]).await;
        assert_eq!((back.suspended_at, back.holds), (Some(epoch), Vec::new()));
    });
}

#[test]
fn a_stop_that_was_not_durable_is_lost_with_the_only_host_that_knew_of_it() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut(Some(B), None, ms(3000)).await;
        assert!(!scene.stop(B, "h", Command::Suspend).await.1);
        scene.lose_and_retire(B).await;
        assert_eq!(scene.boot_h(&[]).await.state, GuestState::Running);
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
fn a_guest_that_nobody_has_stopped_comes_back_held_while_its_keepers_are_away() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.lose_and_retire(B).await;
        scene.fault(Kind::KillHost, C, ms(30_000)).await;
        let back = scene.boot_h(&[C]).await;
        assert!(is_in_doubt(&back), "{back:?}");
        assert_eq!(
            (back.state, back.holds.len(), back.suspended_at),
            (GuestState::Paused, 1, None)
        );
    });
}

#[test]
fn a_retired_host_that_is_cut_off_still_takes_a_pause() {
    play_with_hosts(5, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        scene.part_from_the_rest(&[B], ms(30_000)).await;
        sleep(ms(15_000)).await;
        scene.node(B).written_off.store(true, Relaxed);
        scene.operator.retire_the_dead().await.unwrap();
        let answer = scene.send(B, "h", lease()).await;
        assert!(matches!(answer, Ok(Answer::Held { .. })), "{answer:?}");
        assert!(!scene.node(B).computer.processes()[0].inspect(runs), "the pause does not hold");
        assert_eq!(scene.send(CONTROLLER, "h", lease()).await.unwrap_err().code, Code::Lost);
    });
}

#[test]
fn a_failed_pause_leaves_its_hold_if_its_withdrawal_is_stored_nowhere() {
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
        assert!(!scene.process().inspect(runs));
        let Ok(GuestReply::Guest(held)) = scene.call(A, GuestCall::Show).await else { panic!() };
        assert_eq!(Vec::from_iter(held.holds.iter().map(|it| &*it.holder)), ["abuse desk"]);
        scene.let_run(&held).await;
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
        let seen_epoch = Some(scene.until_h(|_| true).await.epoch);
        let new = CommandCall { seen_epoch, ..CommandCall::new("new", Command::Reboot) };
        scene.call_h(CONTROLLER, GuestCall::Command(new)).await.unwrap();
    });
}

/// The replies to a call that a cut-off host serves, and to its repeat once that host is lost.
async fn repeat_after_its_cut_off_host_is_lost(scene: Scene, call: GuestCall) -> [GuestReply; 2] {
    let scene = scene.with_h().await;
    scene.cut(Some(B), None, ms(3000)).await;
    let first = scene.call_h(B, call.clone()).await.unwrap();
    scene.lose_and_retire(B).await;
    scene.boot_h(&[]).await;
    [first, scene.call_h(CONTROLLER, call).await.unwrap()]
}

#[test]
fn a_reboot_that_was_not_durable_acts_again_once_its_host_is_lost() {
    play(|scene| async move {
        let reboot = GuestCall::Command(CommandCall::new("once", Command::Reboot));
        let replies = repeat_after_its_cut_off_host_is_lost(scene, reboot).await;
        let [first, second] = replies.map(|reply| match reply {
            GuestReply::Answer { answer, .. } => answer,
            other => panic!("{other:?}"),
        });
        assert!(first.is_uncopied(), "{first:?}");
        assert_ne!(stamp(Ok(first)), stamp(Ok(second)));
    });
}

#[test]
fn a_snapshot_of_which_no_other_host_was_told_is_taken_again_once_its_host_is_lost() {
    play(|scene| async move {
        let take =
            GuestCall::Snapshot { request_id: "once".into(), caller: None, max_hold: ms(30_000) };
        let replies = repeat_after_its_cut_off_host_is_lost(scene, take).await;
        let [GuestReply::Snapshot(first), GuestReply::Snapshot(second)] = replies else {
            panic!("{replies:?}")
        };
        assert_ne!(first.id, second.id);
    });
}
