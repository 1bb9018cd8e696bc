//! Disks that are older than every deletion that the record keeps.

use super::*;

const C: &str = "h2";

impl Scene {
    async fn create_and_delete(&self, count: usize) {
        for number in 0..count {
            self.delete_idle(self.create_idle(&format!("n{number}"), A).await).await;
        }
        sleep(ms(10_000)).await;
    }

    /// Whether it is listed as lost, and as maybe deleted.
    async fn fate_of(&self, name: &str) -> Option<(bool, bool)> {
        self.listed(name).await.map(|it| (it.lost, it.doubts.maybe_deleted))
    }

    async fn create_and_lose(&self, name: &str) -> Guest {
        let guest = self.create_idle(name, B).await;
        self.fault(Kind::KillGuest, B, ms(0)).await;
        sleep(ms(5000)).await;
        guest
    }
}

#[test]
fn a_ledger_disk_that_is_1100_deletions_old_doubts_just_the_deleted_guests() {
    play(|scene| async move {
        scene.create_and_lose("lost").await;
        let deleted = scene.create_idle("deleted", A).await;
        scene.create_idle("dies", B).await;
        sleep(ms(3000)).await;
        let old = [(); 2].map(|()| scene.fleet.store.memory.backup());
        scene.delete_idle(deleted).await;
        scene.create_and_delete(1100).await;

        // The second time, hosts have been told all that the old disk has.
        scene.fleet.lose_for_good(&scene.node(B));
        for disk in old {
            scene.roll_back(disk).await;
            sleep(ms(15_000)).await;
            scene.retire_b().await;
            assert_eq!(scene.fate_of("deleted").await, Some((true, true)));
            assert_eq!(scene.fate_of("lost").await, Some((true, false)));
            assert_eq!(scene.fate_of("dies").await, Some((true, false)));
            assert_eq!(scene.fate_of("g").await, Some((false, false)));
        }
    });
}

#[test]
fn a_host_that_has_missed_1100_deletions_brings_no_guest_back_to_an_empty_ledger() {
    play(|scene| async move {
        let deleted = scene.create_idle("deleted", A).await;
        sleep(ms(3000)).await;
        let old = scene.node(C).disk.files.lock().clone();
        scene.delete_idle(deleted).await;
        scene.create_and_delete(1100).await;

        scene.cut(Some(CONTROLLER), Some(C), ms(500)).await;
        scene.swap_disk(C, old).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(15_000)).await;
        assert_eq!(scene.fate_of("deleted").await, None);
    });
}
