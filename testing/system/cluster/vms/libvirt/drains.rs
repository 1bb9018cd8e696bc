//! A drain or a rollout takes a host's domains over, and then empties it.

use super::takeover::domains;
use super::*;

/// Two domains with nothing to boot, of which `viewed` has VNC.
async fn rig_with_domains() -> Option<Rig> {
    let rig = Rig::start().await?;
    for (name, more) in [("plain", ""), ("viewed", "<graphics type='vnc'/>")] {
        rig.define(&format!(
            "<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>
             <os><type machine='q35'>hvm</type></os><cpu><model>Nehalem</model></cpu>
             <devices><disk type='file'><source file='FOLDER/{name}'/><target dev='vda'/></disk>
             {more}</devices></domain>"
        ));
        sh(&format!("truncate -s 1M {}/{name}; virsh start {name}", rig.folder));
    }
    Some(rig)
}

impl Rig {
    async fn assert_dry_runs(&self, command: &str) {
        let dry = self.lab.cli(&format!("{command} --dry-run")).await;
        assert_ne!(dry.code, 0);
        assert_has(&dry.stdout, &["1 of 2 can be taken", "viewed", "--accept-loss display"]);
        let dry = self.lab.cli(&format!("{command} --dry-run --accept-loss display")).await;
        assert_has(dry.done(), &["2 of 2 can be taken"]);
    }

    async fn assert_untouched(&self) {
        assert_eq!((domains().lines().count(), self.guests().await.len()), (2, 1));
        assert_eq!(self.lab.show("own").await.moves, 0);
    }

    async fn assert_converted(&self) {
        assert_eq!(domains(), "");
        for name in ["plain", "viewed"] {
            let guest = self.lab.show(name).await;
            assert_eq!((guest.state, guest.moves, guest.reboots), (GuestState::Running, 1, 0));
        }
    }
}

#[tokio::test]
async fn a_drain_takes_all_domains_or_none() {
    let Some(rig) = rig_with_domains().await else { return };
    rig.lab.create(small("own")).await;
    let drain = format!("drain {A} --import --max-blackout 20s");
    rig.assert_dry_runs(&drain).await;
    rig.lab.cli(&drain).await.assert_fails(3, "viewed");
    rig.assert_untouched().await;
    rig.lab.cli(&format!("{drain} --accept-loss display")).await.done();
    rig.assert_converted().await;
}

#[tokio::test]
async fn a_rollout_empties_only_a_host_whose_domains_it_can_all_take() {
    let Some(rig) = rig_with_domains().await else { return };
    let lab = &rig.lab;
    lab.create(small("own")).await;
    let rollout = format!("rollout start {A} --import --max-blackout 20s");
    rig.assert_dry_runs(&rollout).await;
    let id = lab.cli(&format!("{rollout} --detach")).await.done().to_owned();
    eventually("it names the domain", async || {
        let Rollout { state, blockers, .. } = lab.api.rollout(&id).await?;
        anyhow::ensure!(state == RolloutState::Blocked && blockers[0].guest == "viewed");
        Ok(())
    })
    .await;
    rig.assert_untouched().await;
    lab.cli(&format!("rollout cancel {id}")).await.done();
    lab.cli(&format!("{rollout} --accept-loss display -- true")).await.done();
    rig.assert_converted().await;
}

#[tokio::test]
async fn a_drain_takes_no_domain_that_shares_a_local_image_or_an_address() {
    let Some(rig) = Rig::start().await else { return };
    let image = format!("{}/drivers.iso", rig.local_folder(A));
    sh(&format!("truncate -s 1M {image}"));
    let cd = format!(
        "<disk device='cdrom'><source file='{image}'/><target dev='sda' bus='sata'/></disk>"
    );
    let card = "<interface type='bridge'><mac address='52:54:00:00:00:01'/><source bridge='br0'/>\
        <model type='virtio'/></interface>";
    for (shared, named) in [(&*cd, "drivers.iso"), (card, "52:54:00:00:00:01")] {
        for name in ["one", "two"] {
            rig.define(&format!(
                "<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>
                 <os><type machine='q35'>hvm</type></os><cpu><model>Nehalem</model></cpu>
                 <devices><disk><source file='FOLDER/{name}'/><target dev='vda'/></disk>
                 {shared}</devices></domain>"
            ));
            sh(&format!("truncate -s 1M {}/{name}; virsh start {name}", rig.folder));
        }
        let dry = rig.lab.cli(&format!("drain {A} --import --dry-run")).await;
        assert!(dry.code != 0 && dry.stdout.contains(named), "{dry:?}");
        rig.lab.cli(&format!("drain {A} --import")).await.assert_fails(3, named);
        if shared == cd {
            rig.lab
                .cli(&format!("guest import --live one --host {A}"))
                .await
                .assert_fails(2, named);
        }
        assert_eq!(rig.guests().await, []);
        sh("for name in one two; do virsh destroy $name; virsh undefine $name; done");
    }
}
