use serde_json::json;

use super::domain::{Choices, Imported, translate};

const DOMAIN: &str = include_str!("domain.xml");

fn import(xml: &str) -> Result<Imported, String> {
    let offer = json!({
        "accelerator": "kvm", "machine_types": ["pc-q35-10.0"], "cpus": ["Nehalem"],
        "cpu_flags": ["aes"], "folders": ["/srv/vms"],
    });
    let pair = |old: &str, new: &str| (old.into(), new.into());
    let map =
        vec![pair("/var/lib/libvirt", "/srv/vms"), pair("/var/lib/libvirt/images/", "local:")];
    let choices = Choices { map, bridge: vec![pair("default", "br0")], ..Choices::default() };
    translate(xml, &choices, &[serde_json::from_value(offer).unwrap()])
}

#[test]
fn a_domain_keeps_its_disks_addresses_uuid_and_firmware_and_the_rest_is_named() {
    let Imported { guest, losses } = import(DOMAIN).unwrap();
    let expected = json!({
        "uuid": "4c4c4544-0042-4a10-8054-b4c04f564d31", "firmware": "uefi", "accelerator": "kvm",
        "machine_type": "pc-q35-10.0", "cpu": "Nehalem,+aes",
        "nvram": {"path": "/srv/vms/qemu/nvram/web_VARS.fd"},
        "nics": [{"bridge": "br0", "mac": "52:54:00:12:34:56", "mac_filter": false}],
        "disks": [
            {"path": "web.qcow2", "format": "qcow2", "storage": "local", "backing": [{"path": "/srv/vms/debian.raw"}]},
            {"path": "/srv/vms/seed.iso", "read_only": true},
        ],
    });
    assert_eq!(guest.vm, Some(serde_json::from_value(expected).unwrap()));
    assert_eq!((&*guest.name, guest.vcpus, guest.memory.0), ("web", 2, 2 << 30));
    let named = [
        "Secure Boot",
        "+amx-tile",
        "<iotune> of vda",
        "name sda",
        "<tpm",
        "<smm>",
        "<description>",
    ];
    assert_eq!(losses.len(), named.len(), "{losses:?}");
    assert!(losses.iter().zip(named).all(|(loss, words)| loss.contains(words)), "{losses:?}");
}

#[test]
fn other_spellings_read_alike() {
    let clean = import(DOMAIN).unwrap();
    for (old, new) in [
        (
            "<domain",
            "\n<?xml version='1.0'?>\n<!-- WARNING: THIS IS AN AUTO-GENERATED FILE -->\n<domain",
        ),
        ("\n", "\r\n"),
        ("unit='KiB'>2097152", "unit='G'>\n 2 <!-- was 1 -->\n"),
        ("unit='KiB'>2097152", "unit='bytes'>2147483000"),
        ("4c4c4544-0042-4a10-8054-", "4c4c454400424a108054"),
    ] {
        let read = import(&DOMAIN.replace(old, new)).unwrap();
        assert_eq!((&read.guest, &read.losses), (&clean.guest, &clean.losses), "{new}");
    }
}

#[test]
fn what_runs_or_would_lose_a_disk_or_a_network_is_refused() {
    for (old, new, words) in [
        ("type='kvm'", "type='kvm' id='7'", "still running"),
        ("type='kvm'", "type='lxc'", "not of the type"),
        ("x86_64' machine", "aarch64' machine", "only x86"),
        (
            "type='file' device='disk'",
            "type='network' device='disk'",
            "line 33: vda is <disk type='network'>",
        ),
        ("type='qcow2'", "type='vmdk'", "convert it"),
        ("<readonly/>", "<encryption format='luks'/>", "sda has <encryption>"),
        ("network='default'", "network='dmz'", "--bridge dmz=BRIDGE"),
        ("<model type='virtio'/>", "<vlan><tag id='1'/><tag id='2'/></vlan>", "trunk"),
        (">2097152</memory>", ">2,097,152</memory>", "no whole number"),
        ("</domain>", "", "not well-formed"),
    ] {
        let refusal = import(&DOMAIN.replace(old, new)).err().unwrap();
        assert!(refusal.contains(words), "{new}: {refusal}");
    }
}

#[test]
fn named_bases_complete_the_chain_of_the_xml_and_never_replace_it() {
    let chain = |xml: &str, named: &[&str]| {
        let backing = named.iter().map(|base| ("vda".into(), base.to_string())).collect();
        let bridge = vec![("default".into(), "br0".into())];
        let read = translate(xml, &Choices { backing, bridge, ..Choices::default() }, &[])?;
        let bases = read.guest.vm.unwrap().disks.remove(0).backing;
        Ok::<_, String>(Vec::from_iter(bases.into_iter().map(|base| base.path)).join(" "))
    };
    let snapshot = DOMAIN.replace("<format type='raw'/>", "<format type='qcow2'/>");
    let snapshot = snapshot.replace("/srv/vms/debian.raw", "/clone");
    assert_eq!(chain(&snapshot, &["/base"]).unwrap(), "/clone /base");
    assert_eq!(chain(&snapshot, &["qcow2:/clone", "/base"]).unwrap(), "/clone /base");
    assert!(chain(&snapshot, &["qcow2:/base", "/clone"]).unwrap_err().contains("--backing"));
    assert!(chain(DOMAIN, &["/other"]).unwrap_err().contains("--backing"));
}

fn changed(old: &str, new: &str) -> Result<Imported, String> {
    assert!(DOMAIN.contains(old), "{old}");
    import(&DOMAIN.replace(old, new))
}

#[test]
fn the_disk_that_libvirt_boots_comes_first() {
    let disk = |name, bus| {
        format!(
            "<disk type='file'><source file='/{name}'/><target dev='{name}' bus='{bus}'/></disk>"
        )
    };
    let more = disk("sdc", "sata") + &disk("hda", "ide") + &disk("sdb", "sata") + "<controller";
    let disks = changed("<controller", &more).unwrap().guest.vm.unwrap().disks;
    // The CD drive is the first on SATA.
    assert_eq!(disks[0].path, "/sdb");
    let more = disk("sdb", "scsi") + &disk("hda", "ide") + "<controller";
    let disks = changed("<controller", &more).unwrap().guest.vm.unwrap().disks;
    assert_eq!(disks[0].path, "web.qcow2");
}

#[test]
fn no_attribute_is_dropped_in_silence() {
    let plain = import(DOMAIN).unwrap().losses;
    let changes = [
        ("network='default'", "network='default' portgroup='dmz'"),
        ("<readonly/>", "<readonly/><boot order='1'/>"),
        ("<model type='virtio'/>", "<model type='virtio'/><boot order='1'/>"),
        ("<boot dev='hd'/>", "<boot dev='hd'/><boot dev='network'/>"),
        ("type='qcow2'", "type='qcow2' discard='ignore'"),
        ("type='qcow2'", "type='qcow2' error_policy='report'"),
        ("device='disk'", "device='lun'"),
        ("<serial type='pty'/>", "<serial type='pty'><target port='1'/></serial>"),
        ("<serial type='pty'/>", "<serial type='tcp'><log file='/srv/vms/log'/></serial>"),
        (
            "<model type='virtio'/>",
            "<model type='virtio'/><vlan><tag id='7' nativeMode='tagged'/></vlan>",
        ),
        ("<memory unit", "<memory unheardOf='yes' unit"),
        ("web.qcow2'/>", "web.qcow2'><reservations managed='yes'/></source>"),
    ];
    let is_silent =
        |(old, new): &(&str, &str)| changed(old, new).is_ok_and(|it| it.losses == plain);
    assert_eq!(Vec::from_iter(changes.into_iter().filter(is_silent)), []);
    assert_eq!(changed(" secure='yes'", "").unwrap().losses, plain);
}

#[test]
fn ordinary_domains_get_what_they_need_to_boot() {
    let vm = |xml: &str| import(xml).unwrap().guest.vm.unwrap();
    let as_rom = DOMAIN.replace(" firmware='efi'", "").replace("'pflash'", "'rom'");
    assert_eq!(vm(&as_rom).firmware, stillpoint_api::Firmware::Uefi);
    let unknown_flag = DOMAIN.replace("'require' name='amx-tile'", "'disable' name='osxsave'");
    assert_eq!(vm(&unknown_flag).cpu.unwrap(), "Nehalem,+aes");
    let optional = DOMAIN.replace("file='/srv/vms/seed.iso'", "startupPolicy='optional'");
    assert_eq!(vm(&optional).disks.len(), 1);
}
