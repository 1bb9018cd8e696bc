//! Imports and exports of domains and VMs that are out of the ordinary.

mod exports;
mod imports;
mod open_bugs;

use super::takeover::PLAIN;
use super::*;
use crate::open_bugs::within;

/// A domain `g` that has nothing to boot, with `more` among its devices.
pub(super) fn idle_domain(more: &str) -> String {
    PLAIN.replace("LINUX", "").replace("</devices>", &format!("{more}</devices>"))
}

pub(super) fn qcow2_disk(file: &str) -> String {
    format!(
        "<disk type='file'><driver type='qcow2'/><source file='{file}'/><target dev='vdb'/></disk>"
    )
}

/// Whether the line succeeds.
pub(super) fn attempt(line: &str) -> bool {
    Command::new("sh").args(["-ec", line]).status().unwrap().success()
}

impl Rig {
    pub(super) fn run_domain(&self, xml: &str) {
        self.define(xml);
        sh("virsh start g");
    }

    async fn take(&self, flags: &str) -> Ran {
        self.lab.cli(format!("guest import --live g --host {A} {flags}").trim()).await
    }

    /// The VM `g`, which has nothing to boot.
    async fn create_idle(&self, flags: &str) {
        let line = format!("guest create g --machine qemu --memory 32MiB --host {A} {flags}");
        self.lab.cli(&line).await.done();
    }

    async fn assert_is_given_back(&self) {
        let given = self.give_back("").await;
        assert!(given.code == 0, "it cannot be given back: {given:?}");
    }

    async fn give_back(&self, flags: &str) -> Ran {
        self.lab.cli(format!("guest export --live g {flags}").trim()).await
    }
}
