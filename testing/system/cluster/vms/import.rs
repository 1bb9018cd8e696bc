//! A way in from libvirt, and a trial of two hosts.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use super::*;
use crate::vm_copies::lab_for;

pub async fn check(lab: &Lab, flag: &str) -> Ran {
    run(&mut check_command(lab, flag)).await
}

/// Every lab shares the test guest's folder.
fn check_command(lab: &Lab, flag: &str) -> tokio::process::Command {
    let kernel = lab.define_vm("unused", "").unwrap().kernel.unwrap();
    let mut check = lab.command(format!("host check {A} --against {B} {flag}").trim_end());
    check.arg("--skip").args(Path::new(&kernel).parent());
    check
}

#[tokio::test]
async fn a_domain_is_refused_while_it_runs_and_then_boots_from_its_own_files() {
    let Some(lab) = lab_for("an import", |_| {}).await else { return };
    let vm = lab.define_vm("g", "").unwrap();
    let [kernel, initrd, cmdline] = [vm.kernel, vm.initrd, vm.cmdline].map(Option::unwrap);
    let (disk, uuid) = (&vm.disks[0].path, "4c4c4544-0042-4a10-8054-b4c04f564d31");
    let xml = format!(
        "\u{feff}<domain type='qemu'><name>g.example</name><uuid>{uuid}</uuid><memory unit='MiB'>128</memory>
         <os><type machine='q35'>hvm</type>
         <kernel>{kernel}</kernel><initrd>{initrd}</initrd><cmdline>{cmdline}</cmdline></os>
         <features><acpi/></features><devices><serial/>
         <disk type='file'><source file='{disk}'/><target dev='vda'/></disk>
         <graphics type='vnc'/></devices></domain>"
    );
    let file = format!("{disk}.xml");
    // As PowerShell saves a command's output.
    std::fs::write(&file, Vec::from_iter(xml.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    lab.cli(&format!("guest import {file}")).await.assert_fails(2, "--name");
    let unaccepted = lab.cli(&format!("guest import {file} --name g --accept-loss tpm")).await;
    unaccepted.assert_fails(2, "add --accept-loss display");
    let import = format!("guest import {file} --name g --accept-loss display");

    let mut other = Command::new("qemu-system-x86_64");
    other.args(["-S", "-display", "none", "-nodefaults", "-qmp", "stdio", "-drive"]);
    other
        .arg(format!("file={disk},format=raw,if=virtio"))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut other = other.spawn().unwrap();
    // It answers only once it has set its devices up.
    std::io::Write::write_all(other.stdin.as_mut().unwrap(), br#"{"execute":"qmp_capabilities"}"#)
        .unwrap();
    BufReader::new(other.stdout.as_mut().unwrap()).lines().nth(1).unwrap().unwrap();
    let refusal = lab.cli(&import).await;
    other.kill().and_then(|()| other.wait()).unwrap();
    assert!(refusal.code != 0 && refusal.stderr.contains("still runs"), "{refusal:?}");

    let listed = "Not carried over:\n  display: <graphics type='vnc'>\n";
    assert!(lab.cli(&import).await.done().contains(listed));
    let made = lab.show("g").await;
    assert_eq!((made.state, made.steps), (GuestState::Stopped, vec![0]));
    assert_eq!(made.vm.unwrap().uuid.unwrap(), uuid);
    lab.cli("guest start g").await.done();
    status_once(&lab, "g", |status| status.boots == 1).await;
}

#[tokio::test]
async fn a_check_of_two_hosts_moves_a_vm_both_ways_and_says_which_folder_is_not_mounted() {
    let folder = scratch();
    let absent = folder.path().join("unmounted");
    let adjust = |config: &mut LabConfig| config.vm_folders.push(absent.clone());
    let Some(lab) = lab_for("a check of two hosts", adjust).await else { return };
    let checked = check(&lab, "--json").await;
    let report: serde_json::Value = serde_json::from_str(&checked.stdout).unwrap();
    let has = |verdict: &str, words: &str| {
        let mut findings = report["findings"].as_array().unwrap().iter();
        findings.any(|it| it["verdict"] == verdict && it.to_string().contains(words))
    };
    assert!(has("failed", "unmounted") && has("failed", "mount the same storage"), "{checked:?}");
    assert!(
        has("ok", "each other's locks") && has("ok", "a local disk") && has("ok", "Westmere"),
        "{checked:?}"
    );
    assert_eq!(checked.code, 1);
    assert!(lab.api.guests(Default::default()).await.unwrap().items.is_empty());
    assert!(lab.api.disks(Default::default()).await.unwrap().disks.is_empty());
}

#[tokio::test]
async fn a_check_that_is_interrupted_leaves_no_vm() {
    let Some(lab) = lab_for("a check of two hosts", |_| {}).await else { return };
    let trap = lab.trap(Step::Copying, |_| true).unwrap().sprung();
    let check = check_command(&lab, "").spawn().unwrap();
    let _reached = patiently("its first move", trap).await;
    let pid = rustix::process::Pid::from_raw(check.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
    finish(check).await.assert_fails(1, "interrupted");
    eventually("no VM is listed", async || {
        anyhow::ensure!(lab.api.guests(Default::default()).await?.items.is_empty());
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_local_cd_that_another_vm_has_is_left_out_and_listed() {
    let Some(lab) = lab_for("an import", |_| {}).await else { return };
    for file in ["web", "db", "mail", "drivers.iso"] {
        std::fs::write(lab.local_folder(A).join(file), [0; 4096]).unwrap();
    }
    let import = async |name: &str, disks: usize| {
        let xml = format!(
            "<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory><os/><devices>
             <disk><source file='/images/{name}'/><target dev='vda'/></disk>
             <disk device='cdrom'><source file='/images/drivers.iso'/><target dev='sda'/></disk>
             </devices></domain>"
        );
        let file = crate::vm_files::path(&lab, "domain.xml");
        std::fs::write(&file, xml).unwrap();
        let line =
            format!("guest import {file} --map /images=local: --host {A} --request-id {name}");
        let line = line + " --accept-loss devices";
        assert_eq!(lab.cli(&line).await.done().contains("which web has"), disks == 1);
        assert_eq!(lab.show(name).await.vm.unwrap().disks.len(), disks);
    };
    for (name, disks) in [("web", 2), ("db", 1), ("web", 2)] {
        import(name, disks).await;
    }

    lab.api.delete_guest("web").await.unwrap();
    eventually("no VM has the CD", async || {
        let copies = lab.api.disks(Filter::default()).await?.disks;
        let is_free =
            |it: &stillpoint_api::DiskCopy| it.state == stillpoint_api::DiskState::Orphaned;
        anyhow::ensure!(copies.iter().any(is_free));
        Ok(())
    })
    .await;
    import("mail", 2).await;
}
