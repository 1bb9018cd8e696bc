//! A domain of a real libvirt keeps its hardware: in its own stream, through an import and in a move.

mod conversions;
mod drains;
mod faults;
mod streams;
mod takeover;
mod write_caches;

use std::fs;
use std::process::{Command, Stdio};

use super::devices::{assert_alike, inventory, inventory_now, with_drivers};
use super::*;
use crate::vm_copies::lab_for;

/// A lab beside a libvirt, whose domain `g` runs the test guest.
struct Rig {
    lab: Lab,
    linux: Vm,
    folder: String,
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn until(what: &str, is_so: impl Fn() -> bool) {
    eventually(what, async || anyhow::Context::context(is_so().then_some(()), "not yet")).await;
}

fn sh(line: &str) -> String {
    output_of(Command::new("sh").args(["-ec", line]))
}

impl Rig {
    /// None outside libvirt's namespaces, once the calling test has passed within them.
    async fn start() -> Option<Self> {
        Self::with_hook(None).await
    }

    async fn with_hook(script: Option<&str>) -> Option<Self> {
        const INSIDE: &str = "TEST_HAS_OWN_LIBVIRT";
        if !Path::new("/usr/sbin/libvirtd").exists() || !rustix::process::geteuid().is_root() {
            leave_out("a domain of libvirt's", &"it needs root, and testing/guest/install-libvirt");
            return None;
        } else if std::env::var_os(INSIDE).is_none() {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/guest/with-libvirt");
            run_again_under(Command::new(script).env(INSIDE, "1"));
            return None;
        }
        sh("ip link add up0 up master br0 type veth peer name switch; ip link set switch up");
        let adjust = |config: &mut LabConfig| {
            config.vm_bridges.push("br0".into());
            config.env.push(("STILLPOINT_LIBVIRT_URI", "qemu:///system".into()));
            if let Some(script) = script {
                fs::write("/run/hook", script).unwrap();
                sh("chmod +x /run/hook");
                config.env.push(("STILLPOINT_VM_HOOK", "/run/hook".into()));
            }
        };
        let lab = lab_for("a domain of libvirt's", adjust).await?;
        let linux = with_drivers(lab.define_vm("g", "shell=1").unwrap());
        let folder = lab.log_of_vm("g").parent().unwrap().display().to_string();
        sh(&format!(
            "cd {folder}; truncate -s 1M seed.iso
             for name in a b c; do qemu-img create -q -f qcow2 $name.qcow2 16M; done"
        ));
        Some(Self { lab, linux, folder })
    }

    fn linux(&self) -> [&str; 3] {
        let Vm { kernel, initrd, cmdline, .. } = &self.linux;
        [kernel, initrd, cmdline].map(|it| it.as_deref().unwrap())
    }

    fn save(&self, xml: &str) -> String {
        let file = format!("{}/domain.xml", self.folder);
        fs::write(&file, xml).unwrap();
        file
    }

    fn define(&self, xml: &str) {
        let [kernel, initrd, cmdline] = self.linux();
        let linux = format!(
            "<kernel>{kernel}</kernel><initrd>{initrd}</initrd><cmdline>{cmdline}</cmdline>"
        );
        let file = self.save(&xml.replace("LINUX", &linux).replace("FOLDER", &self.folder));
        sh(&format!("virsh define {file}"));
    }

    /// `boot` goes in front of its flag for the kernel.
    fn install(&self, boot: &str) {
        let ([kernel, initrd, cmdline], folder) = (self.linux(), &self.folder);
        self.define(&sh(&format!(
            "virt-install --print-xml --import --name g --virt-type qemu --osinfo debian11 --quiet \
             --memory 256 --vcpus 2 --network bridge=br0 --graphics vnc --serial file,path={folder}/g.log \
             --disk {folder}/g.disk --disk {folder}/a.qcow2,serial=volume-a \
             --disk {folder}/seed.iso,device=cdrom \
             --boot {boot}kernel={kernel},initrd={initrd},kernel_args='{cmdline}'"
        )));
    }

    /// Returns what its guest has seen. `losses` are the kinds that the import must be told to accept.
    async fn assert_keeps_its_hardware(&self, losses: &str) -> String {
        let lab = &self.lab;
        sh("virsh start g");
        let seen = inventory(lab, 1).await;
        streams::there_and_back(self).await;
        sh("virsh destroy g");
        fs::write(lab.log_of_vm("g"), "").unwrap();

        let file = self.save(&sh("virsh dumpxml --update-cpu g"));
        let import = format!("guest import {file} --start --host {A}");
        lab.cli(&import).await.assert_fails(2, &format!("add --accept-loss {losses}\n"));
        lab.cli(&format!("{import} --accept-loss {losses}")).await.done();
        assert_alike(&inventory(lab, 1).await, &seen);
        status_once(lab, "g", |now| now.boots == 2).await;
        lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
        assert_alike(&inventory_now(lab).await, &seen);
        assert_eq!(self.await_work().await.boots, 2);
        seen
    }

    async fn await_work(&self) -> VmStatus {
        let before = status_once(&self.lab, "g", |_| true).await.writes;
        let status = status_once(&self.lab, "g", |now| now.writes > before + 128).await;
        assert_eq!(status.errors, 0);
        status
    }
}

/// Its libvirt runs the domain `g`, which has nothing to boot.
pub async fn lab_with_domain() -> Option<Lab> {
    let rig = Rig::start().await?;
    rig.define(&takeover::PLAIN.replace("LINUX", ""));
    sh("virsh start g");
    Some(rig.lab)
}

fn assert_has(seen: &str, all: &[&str]) {
    all.iter().for_each(|words| assert!(seen.contains(words), "no {words} in {seen}"));
}

#[tokio::test]
async fn virt_installs_q35_keeps_its_hardware() {
    let Some(rig) = Rig::start().await else { return };
    rig.install("");
    let seen = rig.assert_keeps_its_hardware("display").await;
    assert_has(&seen, &["volume-a", "0000:00:02.0/0000:01:00.0", "org.qemu.guest_agent.0"]);
}

#[tokio::test]
async fn virt_installs_uefi_keeps_its_hardware_and_secure_boot() {
    let Some(rig) = Rig::start().await else { return };
    // With Microsoft's keys the firmware would refuse the test guest's kernel.
    let keyless = "firmware.feature0.name=enrolled-keys,firmware.feature0.enabled=no,\
        firmware.feature1.name=secure-boot,firmware.feature1.enabled=yes";
    rig.install(&format!("uefi,nvram={}/vars,{keyless},", rig.folder));
    rig.assert_keeps_its_hardware("display").await;
    assert!(rig.lab.cli("guest show g").await.done().contains("secure_boot=on"));
}

#[tokio::test]
async fn novas_i440fx_keeps_its_hardware() {
    let Some(rig) = Rig::start().await else { return };
    rig.define(include_str!("nova.xml"));
    let seen = rig.assert_keeps_its_hardware("display").await;
    // A guest calls its card ens3 after that slot.
    assert_has(
        &seen,
        &["7d1c9a52-0e3b-4f6a-8", "OpenStack Nova", "slots/3/", "QEMU DVD-ROM", "cpu1/topology 1"],
    );
}

#[tokio::test]
async fn virtio_scsi_with_queues_and_the_rarer_devices_keep_their_hardware() {
    let Some(rig) = Rig::start().await else { return };
    rig.define(include_str!("scsi.xml"));
    let seen = rig.assert_keeps_its_hardware("devices").await;
    assert_has(&seen, &["naa.5000c50015ea71ac", "Fast, large", "a,file=/etc/shadow", "queues 0 1"]);
}

#[tokio::test]
async fn a_vm_with_eight_cards_boots_and_moves_although_the_hosts_rom_has_outgrown_one() {
    let Some(rig) = Rig::start().await else { return };
    let with_cards = |first: serde_json::Value| {
        let mut cards = vec![serde_json::json!({"bridge": "br0"}); 8];
        cards[0]["device"] = first;
        let vm = Vm { nics: serde_json::from_value(cards.into()).unwrap(), ..rig.linux.clone() };
        NewGuest { memory: unit("192MiB"), ..crate::vm_copies::linux(vm) }
    };
    let booting = with_cards(serde_json::json!({"rom": "4KiB", "boot": 1}));
    let refusal = rig.lab.api.create_guest(booting).await.unwrap_err();
    assert!(refusal.detail.contains("has a rom of 4KiB"), "{refusal}");
    rig.lab.create(with_cards(serde_json::json!({"rom": "4KiB"}))).await;
    let seen = inventory(&rig.lab, 1).await;
    assert_eq!(seen.lines().filter(|line| line.starts_with("card ")).count(), 8);
    rig.lab.assert_commits(&rig.lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert_alike(&inventory_now(&rig.lab).await, &seen);
}
