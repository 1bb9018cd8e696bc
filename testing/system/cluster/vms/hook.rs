//! The program that a host runs before a VM arrives, and after it has gone.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::ensure;

use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk};

/// It fails on the host that the file `sick` names. A lab's host has its name in its log's path.
const HOOK: &str = r#"#!/bin/sh
host=$(readlink /proc/$$/fd/1 | grep -o 'host-[0-9]' | tail -1)
case $STILLPOINT_VM in *'"disks"'*) ;; *) exit 9 ;; esac
echo "$1 $STILLPOINT_GUEST $host" >>"${0%/*}/calls"
[ "$(cat "${0%/*}/sick")" != "$host" ] || exit 3
"#;

#[tokio::test]
async fn a_host_prepares_for_each_vm_and_cleans_up_however_that_ends() {
    let folder = tempfile::tempdir().unwrap();
    let (program, sick) = (folder.path().join("hook"), folder.path().join("sick"));
    fs::write(&program, HOOK).and_then(|()| fs::write(&sick, "")).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", program.into()));
    let Some(lab) = lab_for("a host's hook", name).await else { return };
    let calls_are = async |expected: &[&str]| {
        let calls = folder.path().join("calls");
        eventually("the hook has been called", async || {
            let made = fs::read_to_string(&calls)?;
            ensure!(made.lines().eq(expected.iter().copied()), "{made}");
            Ok(())
        })
        .await;
        fs::remove_file(calls).unwrap();
    };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    calls_are(&["prepare g host-0"]).await;

    fs::write(&sick, B).unwrap();
    let refused = lab.cli(&format!("migrate g --to {B}")).await;
    refused.assert_fails(1, "exited with 3");
    calls_are(&["prepare g host-1", "cleanup g host-1"]).await;
    lab.cli(&format!("migrate g --to {C} --max-blackout 20s")).await.done();
    calls_are(&["prepare g host-2", "cleanup g host-0"]).await;

    // Neither its daemon nor its supervisor is there to see to it.
    let _down = lab.fault(FaultKind::Kill, C).await;
    lab.guest_processes(Some(C)).iter().for_each(|it| it.signal(rustix::process::Signal::KILL));
    calls_are(&["cleanup g host-2"]).await;
}

#[tokio::test]
async fn a_vm_goes_elsewhere_if_its_first_host_cannot_prepare() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("hook");
    let fails_once = "#!/bin/sh\n[ $1 = cleanup ] || ! mkdir \"${0%/*}/failed\"\n";
    fs::write(&program, fails_once).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", program.into()));
    let Some(lab) = lab_for("a hook that fails", name).await else { return };
    let failed = folder.path().join("failed");
    lab.create(NewGuest { host: None, ..on_disk("g", &idle_image(&lab, "disk"), false, None) })
        .await;
    fs::remove_dir(&failed).expect("the first host has failed");
    let host = lab.show("g").await.host;
    lab.cli(&format!("drain {host} --max-blackout 20s")).await.done();
    assert!(failed.exists() && lab.show("g").await.host != host);
}

#[tokio::test]
async fn a_lost_vm_goes_to_an_avoided_host_if_the_other_cannot_prepare() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("hook");
    fs::write(&program, HOOK).and_then(|()| fs::write(folder.path().join("sick"), B)).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", program.into()));
    let Some(lab) = lab_for("a hook that fails", name).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    // So B has the most room.
    lab.create(NewGuest { host: Some(C.into()), ..small("other") }).await;
    let order = NewDrain { hosts: vec![A.into()], avoid: vec![C.into()], ..NewDrain::default() };
    for host in [B, C] {
        lab.api.cordon(host).await.unwrap();
    }
    lab.api.start_drain(order).await.unwrap();
    lab.bounce(FaultKind::PowerOff, A).await;
    for host in [B, C] {
        lab.api.uncordon(host).await.unwrap();
    }
    eventually("it is booted afresh", async || {
        let ran = lab.cli("guest recover g --afresh --request-id again").await;
        ensure!(lab.api.guest("g").await?.host == C, "{ran:?}");
        Ok(())
    })
    .await;
}
