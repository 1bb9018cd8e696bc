//! A running domain is taken over, and given back.

use serde_json::json;

use super::*;
use crate::vms::backups::{await_line, type_in};

pub const PLAIN: &str = include_str!("plain.xml");

impl Rig {
    /// Returns the count of its boots.
    pub async fn boot(&self, xml: &str) -> u64 {
        let before = self.lab.vm_status("g").map_or(0, |status| status.boots);
        self.define(xml);
        sh("virsh autostart g; virsh start g");
        status_once(&self.lab, "g", |now| now.boots > before).await.boots
    }

    pub async fn guests(&self) -> Vec<GuestSummary> {
        let list = async || Ok(self.lab.api.guests(Filter::default()).await?.items);
        eventually("the guests are listed", list).await
    }

    async fn import(&self, more: &str) -> Ran {
        self.lab.cli(format!("guest import --live g --host {A} {more}").trim()).await
    }
}

pub fn domains() -> String {
    sh("virsh list --all --name").trim().into()
}

pub fn state_of_domain() -> String {
    sh("virsh domstate g").trim().into()
}

#[tokio::test]
async fn a_domain_is_taken_over_moved_and_given_back_without_a_reboot() {
    let Some(rig) = Rig::start().await else { return };
    let lab = &rig.lab;
    rig.boot(include_str!("nova.xml")).await;
    let (seen, before) =
        (inventory(lab, 1).await, sh("virsh dumpxml g; virsh list --autostart --persistent"));

    let dry = rig.import("--dry-run").await;
    assert!(dry.code != 0 && dry.stdout.contains("add --accept-loss display"), "{dry:?}");
    rig.import("").await.assert_fails(2, "add --accept-loss display");
    assert_has(
        rig.import("--accept-loss display --dry-run").await.done(),
        &["can be", "autostart"],
    );
    assert_eq!(sh("virsh dumpxml g; virsh list --autostart --persistent"), before);
    assert_eq!(rig.guests().await, []);

    let once = "--accept-loss display --request-id once --json";
    let id = rig.import(once).await.json()["guest"]["id"].clone();
    assert_eq!(rig.import(once).await.json()["guest"]["id"], id);
    rig.import("--request-id once").await.assert_fails(2, "request id");
    until("libvirt lets go", || domains().is_empty()).await;
    assert_eq!(rig.await_work().await.boots, 1);
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert_alike(&inventory_now(lab).await, &seen);
    type_in(lab, "g", "echo clock\"=\"$(cat /sys/class/rtc/rtc0/since_epoch)").await;
    let clock = await_line(lab, "g", "clock=").await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(clock.parse::<u64>().unwrap().abs_diff(now) < 3600, "its clock reads {clock}");

    let timed = Pause { ttl: unit("1h"), ..forever() };
    let hold = lab.api.pause("g", timed).await.unwrap();
    lab.cli("guest export --live g").await.assert_fails(3, "a hold that libvirt could not end");
    lab.resume("g", hold.epoch).await;
    assert_has(lab.cli("guest export --live g --dry-run").await.done(), &["<name>g</name>"]);
    assert_eq!(domains(), "");
    let export = format!("guest export --live {} --autostart", id.as_str().unwrap());
    assert_eq!(lab.cli(&export).await.done(), lab.cli(&export).await.done());
    assert_eq!((rig.guests().await, state_of_domain()), (vec![], "running".into()));
    assert_eq!(sh("virsh list --autostart --persistent --name").trim(), "g");
    assert_eq!(rig.await_work().await.boots, 1);
    rig.import(once).await.assert_fails(3, "deleted");

    let kind = Some("guest_imported,guest_exported".into());
    eventually("both are in the log", async || {
        let page = lab.api.events(&EventQuery { kind: kind.clone(), ..Default::default() }).await?;
        let told = Vec::from_iter(page.events.iter().map(|it| json!([it.host, it.actor])));
        anyhow::ensure!(told == [json!([A, "admin"]), json!([B, "admin"])], "{told:?}");
        Ok(())
    })
    .await;
    sh("virsh destroy g; virsh start g");
    status_once(lab, "g", |now| now.boots == 2).await;
}

#[tokio::test]
async fn a_vm_that_never_was_a_domain_goes_to_libvirt_and_back() {
    let Some(rig) = Rig::start().await else { return };
    let nics = serde_json::from_value(json!([{"bridge": "br0", "mac_filter": false}])).unwrap();
    let vm = Vm { nics, ..rig.linux.clone() };
    rig.lab.create(NewGuest { memory: unit("192MiB"), ..crate::vm_copies::linux(vm) }).await;
    let seen = inventory(&rig.lab, 1).await;
    rig.lab.cli("guest export --live g").await.done();
    assert_eq!(rig.await_work().await.boots, 1);
    rig.import("").await.done();
    assert_alike(&inventory_now(&rig.lab).await, &seen);
    assert_eq!(rig.await_work().await.boots, 1);
}

#[tokio::test]
async fn no_hook_inherits_the_capabilities_for_a_takeover() {
    use rustix::thread::{self, CapabilitySet as Set};
    let granted = Set::SYS_PTRACE | Set::DAC_READ_SEARCH | Set::KILL | Set::NET_ADMIN;
    if rustix::process::geteuid().is_root() {
        let sets = thread::capabilities(None).unwrap();
        let sets = thread::CapabilitySets { inheritable: granted, ..sets };
        thread::set_capabilities(None, sets).unwrap();
        granted
            .iter()
            .for_each(|it| thread::configure_capability_in_ambient_set(it, true).unwrap());
    }
    let hook = "#!/bin/sh\n[ $1 != prepare ] || grep CapAmb /proc/self/status >>/run/seen";
    let Some(rig) = Rig::with_hook(Some(hook)).await else { return };
    rig.boot(PLAIN).await;
    rig.import("").await.done();
    rig.lab.assert_commits(&rig.lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    // Root gets all at each exec, so the ambient ones show what another user would have.
    assert_eq!(sh("cat /run/seen"), format!("CapAmb:\t{:016x}\n", Set::NET_ADMIN.bits()).repeat(2));
}

#[tokio::test]
async fn a_paused_domain_stays_paused_both_ways() {
    let Some(rig) = Rig::start().await else { return };
    rig.boot(&PLAIN.replace("</interface>", "<link state='up'/></interface>")).await;
    sh("virsh setmaxmem g 256M --config");
    rig.import("").await.assert_fails(2, "a change of its memory that awaits its next boot");
    sh("virsh setmaxmem g 128M --config; virsh suspend g");
    let still = rig.lab.vm_status("g").unwrap().writes;
    rig.import("").await.done();
    assert_eq!(rig.lab.show("g").await.state, GuestState::Paused);
    rig.lab.cli("guest export --live g").await.done();
    assert_eq!(state_of_domain(), "paused");
    assert_eq!(rig.lab.vm_status("g").unwrap().writes, still);
    sh("virsh resume g");
    assert_eq!(rig.await_work().await.boots, 1);
}

#[tokio::test]
async fn disks_in_the_local_folder_move_with_the_vm_and_are_libvirts_again_afterwards() {
    let Some(rig) = Rig::start().await else { return };
    let lab = &rig.lab;
    let local = |host| {
        let argv = lab.node(host).unwrap().argv;
        argv.into_iter().skip_while(|it| it != "--local-folder").nth(1).unwrap()
    };
    let (first, second) = (local(A), local(B));
    sh(&format!(
        "setfacl -m d:u:4242:rwX {second}; cd {first}; mkdir _base g; qemu-img create -q -f raw _base/os 4M
         qemu-img create -q -f qcow2 -b {first}/_base/os -F raw g/disk
         qemu-io -c 'write -P 7 0 64k' g/disk"
    ));
    let disk = format!(
        "<disk type='file'><driver type='qcow2'/><source file='{first}/g/disk'/>
         <target dev='vdb'/></disk></devices>"
    );
    rig.boot(&PLAIN.replace("</devices>", &disk)).await;
    rig.import("").await.done();
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    lab.assert_tidy().await;
    lab.cli("guest export --live g").await.done();
    assert_eq!(rig.await_work().await.boots, 1);
    assert_has(&sh("virsh domblklist g"), &[&format!("{second}/g/disk")]);
    for file in ["g/disk", "_base", "_base/os"] {
        let acl = sh(&format!("getfacl --all-effective {second}/{file}"));
        assert!(
            acl.lines().any(|it| it.starts_with("user:4242:") && it.contains("effective:rw")),
            "{acl}"
        );
    }
    eventually("no host lists a disk", async || {
        anyhow::ensure!(lab.api.disks(Filter::default()).await?.disks.is_empty());
        Ok(())
    })
    .await;
    sh(&format!(
        "virsh destroy g; virsh start g; qemu-io -rU -c 'read -P 7 0 64k' {second}/g/disk"
    ));
}

#[tokio::test]
async fn no_domain_gets_a_vm_a_file_or_an_option_that_the_host_does_not_allow() {
    let Some(rig) = Rig::start().await else { return };
    sh(&format!("truncate -s 1M /run/private; ln -s /run/private {}/link", rig.folder));
    let disk = |file: &str| {
        format!("<disk type='file'><source file='{file}'/><target dev='vdb'/></disk></devices>")
    };
    let all = "--accept-loss display,tpm,limits,filters,processor,board,clock,devices,other";
    for (more, cause) in [
        (&*disk("/run/private"), "/run/private"),
        (&*disk("FOLDER/link"), "link"),
        (&*disk("FOLDER/../../../../../../../../../../run/private"), "/run/private"),
    ] {
        rig.define(&PLAIN.replace("</devices>", more));
        let id = sh("virsh -q start --paused g >&2; virsh domid g");
        let dry = rig.import(&format!("{all} --dry-run")).await;
        assert!(dry.code != 0 && dry.stdout.contains(cause), "{more}: {dry:?}");
        rig.import(all).await.assert_fails(2, cause);
        assert_eq!((sh("virsh domid g"), rig.guests().await), (id, vec![]));
        sh("virsh destroy g; virsh undefine g");
    }

    let options = "</devices><commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>\
        <arg value='-chardev'/><arg value='file,id=x,path=/run/private'/></commandline>";
    let device = "<arg value='-device'/><arg value='ib700'/></commandline>";
    rig.define(&PLAIN.replace("</devices>", &options.replace("</commandline>", device)));
    sh("virsh start --paused g");
    let (dry, cause) = (rig.import(&format!("{all} --dry-run")).await, "lose -device ib700 in");
    assert!(dry.code != 0 && dry.stdout.contains(cause), "{dry:?}");
    rig.import(all).await.assert_fails(2, cause);
    sh("virsh destroy g; virsh undefine g");

    rig.boot(&PLAIN.replace("</devices>", options)).await;
    rig.import("").await.assert_fails(2, "commandline");
    rig.import(all).await.done();
    let reach = sh("cat /proc/[0-9]*/cmdline || true; ls -l /proc/[0-9]*/fd || true");
    assert!(reach.contains("g.disk") && !reach.contains("/run/private"), "{reach}");
    rig.lab.cli("guest reboot g").await.done();
    status_once(&rig.lab, "g", |now| now.boots == 2).await;
}

pub fn with_raw_disk(file: &str) -> String {
    let disk = format!("<disk type='file'><source file='{file}'/><target dev='vdb'/></disk>");
    PLAIN.replace("</devices>", &(disk + "</devices>"))
}

impl Rig {
    pub fn local_folder(&self, host: &str) -> String {
        let argv = self.lab.node(host).unwrap().argv;
        argv.into_iter().skip_while(|it| it != "--local-folder").nth(1).unwrap()
    }

    pub fn assert_image_is_locked(&self) {
        let said = sh(&format!("! qemu-io -f raw -c flush {}/g.disk 2>&1", self.folder));
        assert!(said.contains("lock"), "{said}");
    }
}

#[tokio::test]
async fn an_export_refuses_a_replaced_image_and_leaves_a_paused_domain_its_locks() {
    let Some(rig) = Rig::start().await else { return };
    let (lab, data) = (&rig.lab, format!("{}/data", rig.folder));
    sh(&format!("truncate -s 1M {data}"));
    rig.boot(&with_raw_disk(&data)).await;
    sh("virsh suspend g");
    rig.import("").await.done();
    sh(&format!("mv {data} {data}.first; truncate -s 1M {data}"));
    for export in ["guest export --live g --dry-run", "guest export --live g"] {
        lab.cli(export).await.assert_fails(2, "another file open under that name");
    }
    sh(&format!("mv {data}.first {data}"));
    lab.cli("guest export --live g").await.done();
    assert_eq!(state_of_domain(), "paused");
    rig.assert_image_is_locked();
}

#[tokio::test]
async fn a_disk_that_ends_within_a_page_stops_no_vm() {
    let Some(rig) = Rig::start().await else { return };
    let (local, shared) = (format!("{}/odd", rig.local_folder(A)), format!("{}/odd", rig.folder));
    sh(&format!("truncate -s 1GB {local} {shared}"));
    rig.boot(&with_raw_disk(&shared)).await;
    // Whether direct I/O can serve it depends on the file system.
    let (dry, real) = (rig.import("--dry-run").await, rig.import("").await);
    assert_eq!(dry.code == 0, real.code == 0, "{dry:?} {real:?}");
    assert_eq!(rig.await_work().await.boots, 1);
    match real.code {
        0 => rig.lab.api.delete_guest("g").await.unwrap(),
        _ => drop(sh("virsh destroy g; virsh undefine g")),
    }

    rig.boot(&with_raw_disk(&local)).await;
    rig.import("").await.done();
    rig.lab.cli("guest export --live g").await.done();
    assert_eq!(rig.await_work().await.boots, 2);
}

/// A definition that was read and written again could overwrite a snapshot's new image.
#[tokio::test]
async fn an_import_never_writes_a_whole_definition() {
    let Some(rig) = Rig::start().await else { return };
    sh(
        "virt-admin daemon-log-outputs 1:file:/run/calls; virt-admin daemon-log-filters '1:libvirt.domain 4:*'",
    );
    rig.boot(PLAIN).await;
    rig.import("").await.done();
    assert_eq!(sh("grep -c 'virDomainDefineXML.*conn=' /run/calls").trim(), "1");
}
