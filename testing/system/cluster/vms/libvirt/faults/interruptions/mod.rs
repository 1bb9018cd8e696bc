//! An import that something interrupts leaves the domain as it was.

mod open_bugs;

use tokio::process::Child;

use super::super::conversions::{attempt, idle_domain, qcow2_disk};
use super::*;

impl Trial {
    async fn import_until(&self, step: &str) -> (Child, UnixStream) {
        let command = self.rig.lab.command(&Self::command(true)).spawn().unwrap();
        (command, self.hold_at(step).await)
    }

    /// Returns how the import has ended.
    async fn import_with(&self, step: &str, strike: Strike) -> Ran {
        let (command, held) = self.import_until(step).await;
        self.strike(strike).await;
        drop(held);
        self.unhindered(finish(command)).await
    }

    async fn await_the_end(&self) {
        self.unhindered(until("its record is gone", || !Path::new(&self.record).exists())).await;
    }
}

#[tokio::test]
async fn a_paused_domain_has_its_locks_again_after_a_failed_import() {
    let Some(trial) = Trial::start().await else { return };
    trial.rig.run_domain(&idle_domain(&qcow2_disk("FOLDER/a.qcow2")));
    sh("virsh suspend g");
    let (_command, held) = trial.import_until("Freeze").await;
    trial.strike(Daemon).await;
    drop(held);
    trial.await_the_end().await;
    assert_eq!(state_of_domain(), "paused");
    let write = format!("qemu-io -c 'write 0 4k' {}/a.qcow2", trial.rig.folder);
    assert!(!attempt(&write), "another program can write its image");
}

#[tokio::test]
async fn a_snapshot_in_a_failed_import_does_not_keep_the_bar() {
    let Some(trial) = Trial::start().await else { return };
    trial.rig.run_domain(&idle_domain(""));
    let snapshot = Virsh("snapshot-create-as g nightly --disk-only");
    trial.import_with("LaunchOurs", snapshot).await.assert_fails(1, "meanwhile");
    trial.await_the_end().await;
    let is_barred = attempt("grep -rq barred /var/lib/libvirt/qemu/snapshot");
    assert!(!is_barred, "the snapshot has a definition that cannot boot");
}

#[tokio::test]
async fn a_failed_import_leaves_the_domains_limit_on_downtime() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    sh("virsh migrate-setmaxdowntime g 2000");
    trial.import_with("Freeze", OurQemu).await.assert_fails(1, "");
    trial.await_the_end().await;
    let limit = sh("virsh migrate-getmaxdowntime g");
    assert!(limit.trim() == "2000", "its limit on downtime has changed: {limit}");
}
