use serde_json::json;
use stillpoint_api::{Vm, VmBase, word};

use super::{Choices, Imported, LossKind, translate};

const DOMAIN: &str = include_str!("domain.xml");

fn import(xml: &str) -> Result<Imported, String> {
    let offer = json!({
        "accelerator": "kvm", "machine_types": ["pc-q35-10.0", "pc-q35-rhel10.0.0"],
        "cpus": ["Nehalem"], "partial_cpus": {"Haswell": "hle rtm"}, "cpu_flags": ["aes", "vmx"],
        "card_roms": {"virtio": "256KiB"}, "folders": ["/srv/vms"],
    });
    let pair = |old: &str, new: &str| (old.into(), new.into());
    let map =
        vec![pair("/var/lib/libvirt", "/srv/vms"), pair("/var/lib/libvirt/images/", "local:")];
    let choices = Choices { map, bridge: vec![pair("default", "br0")], ..Choices::default() };
    translate(xml, &choices, &[serde_json::from_value(offer).unwrap()])
}

fn words(imported: &Imported) -> Vec<String> {
    imported.losses.iter().map(|it| format!("{}: {}", word(&it.kind), it.what)).collect()
}

#[test]
fn a_domain_keeps_its_hardware_and_the_rest_is_named() {
    let imported = import(DOMAIN).unwrap();
    let expected = json!({
        "uuid": "4c4c4544-0042-4a10-8054-b4c04f564d31", "firmware": "uefi", "accelerator": "kvm",
        "machine_type": "pc-q35-10.0", "cpu": "Nehalem,+aes", "free_page_reporting": false,
        "nvram": {"path": "/srv/vms/qemu/nvram/web_VARS.fd"},
        "nics": [{
            "bridge": "br0", "mac": "52:54:00:12:34:56", "mac_filter": false,
            "device": {"rom": "256KiB"},
        }],
        "disks": [
            {"path": "/srv/vms/seed.iso", "read_only": true, "device": {"bus": "sata", "cdrom": true}},
            {
                "path": "web.qcow2", "format": "qcow2", "storage": "local",
                "backing": [{"path": "/srv/vms/debian.raw"}], "serial": "7d1c9a52-0e3b",
                "device": {"address": "00:05.0", "boot": 1},
            },
        ],
        "hardware": {
            "board": "stock", "features": {"smm": true, "secure_boot": true}, "topology": {},
            "devices": [{"model": "serial", "port": 0}],
        },
    });
    let guest = &imported.guest;
    assert_eq!(guest.vm, Some(serde_json::from_value(expected).unwrap()));
    assert_eq!((&*guest.name, guest.vcpus, guest.memory.0), ("web", 2, 2 << 30));
    let named = [
        "tpm: <tpm model='tpm-crb'>: what it has sealed cannot be opened",
        "limits: <iotune> of vda",
        "processor: the CPU flag amx-tile, which no host has",
        "unnoticed: <description>",
    ];
    assert_eq!(words(&imported), named);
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
        ("model='pcie-root'", "model='pcie-expander-bus'", "no VM here can have"),
        ("slot='0x05'", "slot='0x1f'", "the chipset takes it"),
        ("</domain>", "", "not well-formed"),
    ] {
        let refusal = import(&DOMAIN.replace(old, new)).err().unwrap();
        assert!(refusal.contains(words), "{new}: {refusal}");
    }
}

#[test]
fn named_bases_complete_the_chain_of_the_xml_and_never_replace_it() {
    let chain = |xml: &str, named: &[&str]| {
        let base = |text: &&str| {
            let (format, path) = text.split_once(':').unwrap_or(("raw", text));
            VmBase { path: path.into(), format: stillpoint_api::variant(format).unwrap() }
        };
        let backing = named.iter().map(|text| ("vda".into(), base(text))).collect();
        let bridge = vec![("default".into(), "br0".into())];
        let read = translate(xml, &Choices { backing, bridge, ..Choices::default() }, &[])?;
        let bases = read.guest.vm.unwrap().disks.remove(1).backing;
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

fn vm_after(old: &str, new: &str) -> Vm {
    changed(old, new).unwrap().guest.vm.unwrap()
}

#[test]
fn the_disk_that_libvirt_boots_is_booted() {
    let booted = |old: &str, new: &str| {
        let mut disks = vm_after(old, new).disks.into_iter();
        disks.find(|it| it.device.as_ref().unwrap().boot == Some(1)).unwrap().path
    };
    let disk = |name, bus| {
        format!(
            "<disk type='file'><source file='/{name}'/><target dev='{name}' bus='{bus}'/></disk>"
        )
    };
    let more = disk("sdc", "sata") + &disk("sdd", "scsi") + &disk("sdb", "sata") + "<controller";
    // The CD drive is the first on SATA.
    assert_eq!(booted("<controller", &more), "/sdb");
    assert_eq!(booted("<controller", &(disk("sdb", "scsi") + "<controller")), "web.qcow2");
    assert_eq!(booted("<boot dev='hd'/>", "<boot dev='cdrom'/>"), "/srv/vms/seed.iso");
    assert_eq!(booted("<readonly/>", "<readonly/><boot order='1'/>"), "/srv/vms/seed.iso");
}

#[test]
fn no_attribute_is_dropped_in_silence() {
    let plain = import(DOMAIN).unwrap();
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
        ("type='qcow2'", "type='qcow2' packed='on'"),
        ("<iotune>", "<serial>again</serial><iotune>"),
        ("<acpi/>", "<acpi/><hyperv><evmcs state='on'/></hyperv>"),
        ("<memory unit", "<memory unheardOf='yes' unit"),
        ("web.qcow2'/>", "web.qcow2'><reservations managed='yes'/></source>"),
    ];
    let is_plain = |it: Imported| (&it.guest, &it.losses) == (&plain.guest, &plain.losses);
    let is_silent = |(old, new): &(&str, &str)| changed(old, new).is_ok_and(is_plain);
    assert_eq!(Vec::from_iter(changes.into_iter().filter(is_silent)), []);
    assert!(is_silent(&(" secure='yes'", "")), "its firmware's name says so too");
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
    assert_eq!(vm(&optional).hardware.unwrap().empty_drives.len(), 1);
    assert_eq!(vm_after("q35-10.0", "q35-rhel10.0.0").machine_type.unwrap(), "pc-q35-rhel10.0.0");
    assert_eq!(vm_after("mode='custom'", "mode='host-model'").cpu.unwrap(), "host-model,+aes,+vmx");
    let near = changed("Nehalem</model>", "Haswell</model><feature policy='disable' name='hle'/>");
    let near = near.unwrap();
    assert!(words(&near).iter().any(|it| it.contains("flag rtm")), "{:?}", near.losses);
    assert_eq!(near.guest.vm.unwrap().cpu.unwrap(), "Haswell,+aes,-hle,-rtm");
}

#[test]
fn what_a_domain_names_of_its_host_is_refused_or_is_lost_by_name() {
    let qemus = "xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'";
    let in_domain = [
        format!("<qemu:commandline {qemus}><qemu:arg value='/etc/shadow'/></qemu:commandline>"),
        format!("<qemu:devices {qemus}><disk><source file='/etc/shadow'/></disk></qemu:devices>"),
        "<sysinfo type='fwcfg'><entry name='opt/a' file='/etc/shadow'/></sysinfo>".into(),
    ];
    let devices = [
        "<filesystem><source dir='/etc/shadow'/><target dir='a'/></filesystem>",
        "<hostdev mode='capabilities' type='misc'><source><char>/etc/shadow</char></source></hostdev>",
        "<serial type='file'><source path='/etc/shadow'/></serial>",
        "<parallel type='dev'><source path='/etc/shadow'/></parallel>",
        "<channel type='file'><source path='/etc/shadow'/><target type='virtio' name='a'/></channel>",
        "<console type='file'><source path='/etc/shadow'/><target type='virtio'/></console>",
        "<input type='evdev'><source dev='/etc/shadow'/></input>",
        "<rng model='virtio'><backend model='random'>/etc/shadow</backend></rng>",
        "<memory model='nvdimm'><source><path>/etc/shadow</path></source></memory>",
    ];
    let in_card = ["<rom file='/etc/shadow'/>", "<script path='/etc/shadow'/>"];
    let in_os = ["<acpi><table type='slic'>/etc/shadow</table></acpi>", "<dtb>/etc/shadow</dtb>"];
    let all = (in_domain.iter().map(|it| ("</domain>", it.as_str())))
        .chain(devices.map(|it| ("</devices>", it)))
        .chain(in_card.map(|it| ("</interface>", it)))
        .chain(in_os.map(|it| ("</os>", it)));
    let plain = import(DOMAIN).unwrap().losses.len();
    for (end, more) in all {
        let Imported { guest, losses } = changed(end, &format!("{more}{end}")).unwrap();
        assert!(!guest.vm.unwrap().describe().contains("shadow"), "{more}");
        assert!(losses.len() > plain, "{more}");
    }
    let logged = "<serial type='pty'><log file='/srv/vms/../../etc/shadow'/></serial>";
    let deep = "<a>".repeat(100_000);
    for (old, new) in [
        ("<serial type='pty'/>", logged),
        ("/srv/vms/seed.iso", "/srv/vms/../../etc/shadow"),
        ("/srv/vms/seed.iso", "json:{}"),
        ("<domain", "<!DOCTYPE domain [<!ENTITY a SYSTEM 'file:///etc/shadow'>]><domain"),
        ("<description>", &deep),
        ("52:54:00:12:34:56", "52:54:00:12:34:56,romfile=/etc/shadow"),
        ("4c4c4544-0042", "4c4c4544,0042"),
        (
            "</devices>",
            "<channel><target type='virtio' name='a,chardev=monitor'/></channel></devices>",
        ),
    ] {
        assert!(changed(old, new).is_err(), "{new:.80}");
    }
    for (old, new) in [
        ("pc-q35-10.0", "pc-q35-10.0,firmware=/etc/shadow"),
        (">Nehalem<", ">Nehalem,+aes,model-id=shadow<"),
        ("name='aes'", "name='aes,model-id=shadow'"),
        ("/usr/bin/qemu-system-x86_64", "/etc/shadow"),
        ("/usr/share/OVMF/OVMF_CODE_4M.ms.fd", "/etc/shadow"),
    ] {
        assert!(!vm_after(old, new).describe().contains("shadow"), "{new}");
    }
    let kind_of_first = changed("<tpm", "<graphics type='vnc'/><tpm").unwrap().losses[0].kind;
    assert_eq!(kind_of_first, LossKind::Display);
}

#[test]
fn a_card_keeps_its_network_its_mtu_and_its_queues() {
    let port = "<virtualport type='openvswitch'><parameters interfaceid='09b1'/></virtualport>";
    for (kind, parts, mut expected) in [
        ("bridge", "<source bridge='br1'/>".into(), json!({"bridge": "br1"})),
        (
            "bridge",
            format!("<source bridge='br-int'/>{port}<vlan><tag id='7'/></vlan>"),
            json!({"network": "br-int", "port": "09b1", "vlan": 7}),
        ),
        (
            "ethernet",
            "<target dev='tap09b1'/>".into(),
            json!({"network": "default", "hook_data": ["dev=tap09b1"]}),
        ),
    ] {
        let card = format!(
            "<interface type='{kind}'>{parts}<model type='virtio'/><mtu size='1442'/>\
             <driver name='vhost' queues='4'/></interface><tpm"
        );
        let imported = import(&DOMAIN.replacen("<tpm", &card, 1)).unwrap();
        (expected["mtu"], expected["queues"]) = (1442.into(), 4.into());
        (expected["mac_filter"], expected["device"]) = (false.into(), json!({"rom": "256KiB"}));
        let made = &imported.guest.vm.as_ref().unwrap().nics[1];
        assert_eq!(*made, serde_json::from_value(expected).unwrap());
        let mut lost = words(&imported);
        lost.retain(|loss| loss.contains("card") || loss.contains("interface"));
        assert!(lost.is_empty(), "{lost:?}");
    }
}

fn live(xml: &str, blocks: &str) -> Result<Imported, String> {
    let offer = json!({
        "accelerator": "tcg", "machine_types": ["pc-q35-10.0", "pc-i440fx-10.0"], "cpus": ["qemu64"],
        "card_roms": {"virtio": "256KiB"}, "folders": ["/vms"], "cpu_flags": ["lahf-lm"],
    });
    let choices = Choices { is_live: true, blocks: Some(blocks.into()), ..Choices::default() };
    let running = xml.replacen("<domain ", "<domain id='1' ", 1);
    translate(&running, &choices, &[serde_json::from_value(offer).unwrap()])
}

fn written(vm: &Vm) -> Result<crate::Written, String> {
    let (sizes, clock_offset_s) = (&[("/vms/small-vars".into(), 128 << 10)].into(), 7200);
    let memory_bytes = 1 << 30;
    crate::write_domain(&crate::Leaving {
        name: "g",
        id: 7,
        vcpus: 2,
        memory_bytes,
        vm,
        sizes,
        clock_offset_s,
    })
}

fn leaving() -> Vm {
    let vm = json!({
        "machine_type": "pc-q35-10.0", "accelerator": "tcg", "cpu": "qemu64,+lahf-lm",
        "uuid": "4c4c4544-0042-4a10-8054-b4c04f564d31", "free_page_reporting": false,
        "kernel": "/vms/linux", "cmdline": "a='</cmdline><initrd>/etc/shadow</initrd>&\"",
        "disks": [{
            "path": "/vms/'><a", "format": "qcow2", "backing": [{"path": "/vms/base"}],
            "device": {"address": "00:05.0", "boot": 1},
        }],
        "nics": [{
            "bridge": "br0", "mac": "52:54:00:12:34:56", "mac_filter": true, "vlan": 7,
            "device": {"address": "01:00.0", "rom": "512KiB"},
        }],
        "hardware": {
            "topology": {"cores": 2}, "smbios": {"system_sku": "<&>"},
            "devices": [{"model": "root_port", "address": "00:02.0", "index": 1, "port": 8}],
        },
    });
    serde_json::from_value(vm).unwrap()
}

#[test]
fn a_written_domain_reads_as_its_vm_with_the_roms_of_its_running_qemu() {
    let blocks = " 0000:00:02.0:00.0/virtio-net-pci.rom 4 KiB 0x100 0x80000 0x80000 0x7f00 ro";
    let back = live(&written(&leaving()).unwrap().incoming, blocks).unwrap();
    assert_eq!((words(&back), back.guest.vm), (vec![], Some(leaving())));
}

#[test]
fn a_running_guest_loses_no_device_and_passes_no_option() {
    let xml = written(&leaving()).unwrap().incoming;
    for (device, words) in [
        ("<tpm model='tpm-crb'/>", "<tpm"),
        ("<video><model type='qxl'/></video>", "the display qxl"),
        ("<hostdev mode='subsystem' type='pci'/>", "<hostdev"),
        ("<interface type='ethernet'><link state='down'/></interface>", "<link"),
        ("<controller type='virtio-serial'><driver packed='on'/></controller>", "packed"),
    ] {
        let with = xml.replace("<devices>", &format!("<devices>{device}"));
        let refusal = live(&with, "").err().unwrap();
        assert!(
            refusal.starts_with("a running guest cannot lose") && refusal.contains(words),
            "{refusal}"
        );
    }
    let foreign = live(&xml.replace("defer", "exec:sh"), "").unwrap();
    assert_eq!(words(&foreign), ["other: <qemu:commandline>"]);
}

#[test]
fn what_libvirt_cannot_be_given_is_refused_by_name() {
    for (change, words) in [
        (json!({"disks": [{"path": "own.raw", "storage": "local"}]}), "own.raw"),
        (json!({"disks": [{"path": "/vms/a", "device": {"bus": "scsi"}}]}), "SCSI drive sda"),
        (json!({"nics": [{"network": "default", "mac": "02:00:00:00:00:01"}]}), "02:00:00"),
        (json!({"nics": [{"network": "br-int", "mac_filter": true}]}), "MAC filter"),
        (json!({"cpu": "qemu64,+kvm-pv-ipi"}), "kvm-pv-ipi"),
    ] {
        let mut vm = json!(leaving());
        vm.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
        let refusal = written(&serde_json::from_value(vm).unwrap()).err().unwrap();
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn a_written_domain_keeps_its_clock_its_firmware_and_its_board() {
    let nvram = serde_json::from_value(json!({"path": "/vms/small-vars"})).unwrap();
    let mut vm = Vm { firmware: stillpoint_api::Firmware::Uefi, nvram, ..leaving() };
    let serial = (stillpoint_api::SmbiosField::BoardSerial, "17".to_owned());
    vm.hardware.as_mut().unwrap().smbios.extend([serial.clone()]);
    let crate::Written { defined, incoming, .. } = written(&vm).unwrap();
    assert!(defined.contains("adjustment='7200'") && defined.contains("OVMF_CODE.fd"), "{defined}");
    let back = live(&incoming, "").unwrap().guest.vm.unwrap();
    assert_eq!(back.hardware.unwrap().smbios.get(&serial.0), Some(&serial.1));
}

#[test]
fn whatever_awaits_the_next_boot_is_named() {
    let live = written(&leaving()).unwrap().defined.replace("current='2'", "current='1'");
    assert_eq!(crate::drift::pending_changes(&live, &live).unwrap(), [].into());
    for (old, new, part) in [
        (" current='1'", "", "its vCPUs"),
        ("bridge='br0'", "bridge='dmz'", "the card 52:54:00:12:34:56"),
        ("</disk>", "<readonly/></disk>", "the disk vda"),
        ("</disk>", "<iotune><total_iops_sec>9</total_iops_sec></iotune></disk>", "the disk vda"),
        ("</devices>", "<tpm model='tpm-crb'/></devices>", "<tpm>"),
    ] {
        let changes = crate::drift::pending_changes(&live.replace(old, new), &live).unwrap();
        assert_eq!(changes, [part.to_owned()].into(), "{new}");
    }
}
