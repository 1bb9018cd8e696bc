//! A move that nobody remembers has no outcome, since its guest may have run on the destination.

use super::*;

impl Scene {
    async fn assert_no_abort(&self, id: &str) {
        let ended = self.until_migration(id, |it| it.progress.phase == Phase::Done).await;
        assert_ne!(ended.outcome, Some(Outcome::Aborted), "an abort hides a run");
    }
}

#[test]
fn no_abort_hides_a_run_whose_witness_loses_power_too() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.cut_off(B, ms(4000)).await;
        scene.cut(Some(B), Some(CONTROLLER), ms(8000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        drop(reached);
        sleep(ms(3000)).await;
        scene.cut(Some(A), Some(CONTROLLER), ms(5000)).await;
        let disk = scene.node(B).disk.clone();
        disk.troubles.full.fetch_add(1, Relaxed);
        scene.until_copy(B, runs).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(5000)).await;
        }
        disk.troubles.full.fetch_sub(1, Relaxed);
        scene.assert_no_abort(&id).await;
    });
}

#[test]
fn no_abort_hides_a_commit_that_etcd_loses_unnoticed_while_both_hosts_lose_power() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let old = scene.fleet.store.memory.backup();
        drop(reached);
        scene.until_copy(B, runs).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        scene.assert_no_abort(&id).await;
    });
}

/// See journal/bugs/abort-hides-a-run-that-left-no-trace.md.
#[test]
#[should_panic(expected = "an abort hides a run")]
fn no_abort_hides_a_run_that_only_the_ledger_witnessed_and_has_lost() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        let (old, disk) = (scene.fleet.store.memory.backup(), scene.node(B).disk.clone());
        disk.troubles.full.fetch_add(1, Relaxed);
        scene.cut(Some(B), Some(A), ms(30_000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.call_off(&id).await;
        sleep(ms(1000)).await;
        scene.fault(Kind::KillHost, A, ms(5000)).await;
        drop(reached);
        scene.until_copy(B, runs).await;
        scene.fault(Kind::PowerOff, B, ms(500)).await;
        scene.roll_back(old).await;
        disk.troubles.full.fetch_sub(1, Relaxed);
        scene.assert_no_abort(&id).await;
    });
}

/// See journal/bugs/old-disk-aborts-forgotten-move.md.
#[test]
#[should_panic(expected = "an abort hides a run")]
fn no_abort_hides_a_commit_that_all_three_disks_have_missed() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        sleep(ms(500)).await;
        let old = scene.fleet.store.memory.backup();
        let disks = [A, B].map(|host| scene.node(host).disk.clone());
        disks.iter().for_each(|disk| _ = disk.troubles.full.fetch_add(1, Relaxed));
        drop(reached);
        scene.until_copy(B, runs).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        scene.roll_back(old).await;
        disks.iter().for_each(|disk| _ = disk.troubles.full.fetch_sub(1, Relaxed));
        scene.assert_no_abort(&id).await;
    });
}
