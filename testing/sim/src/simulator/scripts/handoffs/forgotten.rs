//! A move that nobody remembers ends unknown, since its guest may have run on the destination.

use super::*;

impl Scene {
    async fn assert_no_abort(&self, id: &str) {
        let ended = self.until_migration(id, |it| it.outcome.is_some()).await;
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

#[test]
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

#[test]
fn no_abort_hides_a_commit_that_all_three_disks_have_missed() {
    play(|scene| async move {
        let (id, copying) = scene.hold_at(Step::Copying, move_to(B)).await;
        sleep(ms(500)).await;
        let old = scene.fleet.store.memory.backup();
        let disks = [A, B].map(|host| scene.node(host).disk.clone());
        disks[0].troubles.full.fetch_add(1, Relaxed);
        let (sprung, paused) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::FinalPause, sprung));
        drop(copying);
        let paused = paused.await.unwrap();
        disks[1].troubles.full.fetch_add(1, Relaxed);
        drop(paused);
        scene.until_copy(B, runs).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        scene.roll_back(old).await;
        disks.iter().for_each(|disk| _ = disk.troubles.full.fetch_sub(1, Relaxed));
        scene.assert_no_abort(&id).await;
    });
}

#[test]
fn a_move_that_neither_host_can_note_aborts_and_its_retry_commits() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, unhurried(B)).await;
        sleep(ms(500)).await;
        let disks = [A, B].map(|host| scene.node(host).disk.clone());
        disks.iter().for_each(|disk| _ = disk.troubles.full.fetch_add(1, Relaxed));
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
        disks[1].troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(5000)).await;
        let retry = scene.start(unhurried(B)).await;
        assert_eq!(scene.end_of(&retry).await, (Some(Outcome::Committed), Landed::Destination));
        disks[0].troubles.full.fetch_sub(1, Relaxed);
    });
}

impl Scene {
    /// Both hosts lose their marks, and the ledger goes back to before the outcome.
    async fn forget_the_end(&self, old: Backup) {
        sleep(ms(1000)).await;
        for host in [A, B] {
            self.fault(Kind::PowerOff, host, ms(500)).await;
        }
        self.roll_back(old).await;
    }
}

#[test]
fn an_abort_in_the_switch_over_outlives_an_old_ledger_and_power_cuts() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
        let old = scene.fleet.store.memory.backup();
        scene.call_off(&id).await;
        drop(reached);
        let end = (Some(Outcome::Aborted), Landed::Source);
        assert_eq!(scene.end_of(&id).await, end);
        scene.forget_the_end(old).await;
        assert_eq!(scene.end_of(&id).await, end, "its outcome has changed");
    });
}

#[test]
fn an_abort_for_a_dead_source_outlives_an_old_ledger_and_power_cuts() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, unhurried(B)).await;
        let old = scene.fleet.store.memory.backup();
        scene.fault(Kind::PowerOff, A, ms(500)).await;
        drop(reached);
        let end = (Some(Outcome::Aborted), Landed::Lost);
        assert_eq!(scene.end_of(&id).await, end);
        scene.forget_the_end(old).await;
        assert_eq!(scene.end_of(&id).await, end, "its outcome has changed");
    });
}
