use serde_json::{Value, json};

use crate::{QemuOffer, Vm};

fn vm(mut keys: Value) -> Vm {
    keys.as_object_mut().unwrap().entry("kernel").or_insert("/vms/linux".into());
    serde_json::from_value(keys).unwrap()
}

fn made(keys: Value) -> Vm {
    vm(keys).completed(1, &QemuOffer::default())
}

fn changed(vm: &Vm, keys: Value) -> Vm {
    let new = vm.changed(keys.as_object().unwrap()).unwrap().completed(1, &QemuOffer::default());
    new.check().unwrap();
    new
}

fn addresses(vm: &Vm) -> String {
    Vec::from_iter(vm.clone().laid_out().pci_addresses().map(|it| it.to_string())).join(" ")
}

fn plain(machine_type: &str) -> Vm {
    made(json!({
        "machine_type": machine_type, "disks": [{"path": "/a"}, {"path": "/b"}],
        "nics": [{"bridge": "br0"}], "free_page_reporting": true, "guest_agent": true,
    }))
}

#[test]
fn a_vm_without_the_new_keys_gets_none_and_has_the_slots_that_qemu_gave_it() {
    let q35 = plain("pc-q35-10.0");
    assert_eq!(q35.hardware, None);
    assert_eq!(addresses(&q35), "00:01.0 00:02.0 00:03.0 00:04.0 00:05.0");
    assert_eq!(addresses(&plain("pc-i440fx-10.0")), "00:02.0 00:03.0 00:04.0 00:05.0 00:06.0");
    let grown = changed(&q35, json!({"disk_edits": {"add": [{"path": "/c"}]}}));
    assert_eq!(grown.hardware, None);
    assert_eq!(addresses(&grown), "00:01.0 00:02.0 00:04.0 00:03.0 00:05.0 00:06.0");
}

#[test]
fn what_stays_keeps_its_place_through_changes() {
    let scsi = json!({"path": "/c", "serial": "c", "device": {"bus": "scsi"}});
    let first = changed(&plain("pc-q35-10.0"), json!({"disk_edits": {"add": [scsi]}}));
    assert_eq!(addresses(&first), "00:01.0 00:02.0 00:03.0 00:04.0 00:05.0 00:06.0");
    assert_eq!(changed(&first, json!({"disk_edits": {"add": [scsi]}})), first, "it is repeated");

    let keys = json!({"disks": [{"path": "/c"}, {"path": "/b"}], "nics": [{"bridge": "br0"}]});
    let second = changed(&first, keys);
    assert_eq!(second.disks, [first.disks[2].clone(), first.disks[1].clone()]);
    assert_eq!((&second.nics, &second.hardware), (&first.nics, &first.hardware));

    let edits = json!({"add": [{"model": "rng"}], "remove": ["balloon"]});
    let hardware = json!({"smbios": {"system_serial": "s", "system_sku": "k"}});
    let keys = json!({"device_edits": edits, "hardware": hardware, "free_page_reporting": false});
    let third = changed(&second, keys);
    assert_eq!(addresses(&third), "00:02.0 00:03.0 00:05.0 00:06.0 00:01.0");
    let fourth = changed(&third, json!({"hardware": {"smbios": {"system_sku": null}}}));
    assert_eq!(json!(fourth.hardware.as_ref().unwrap().smbios), json!({"system_serial": "s"}));
    assert_eq!(addresses(&fourth), addresses(&third));
}

#[test]
fn the_most_disks_and_cards_find_room() {
    let disks = |count| Vec::from_iter((0..count).map(|it| json!({"path": format!("/vms/{it}")})));
    let asked = vm(json!({"disks": disks(32), "nics": vec![json!({"bridge": "br0"}); 8]}));
    asked.check().unwrap();
    let made = asked.clone().completed(1, &QemuOffer::default());
    made.check().unwrap();
    assert_eq!(made.pci_addresses().count(), 32 + 8 + 1);
    assert!(asked.is_origin_of(&made, 1) && made.clone().laid_out() == made);
    assert!(vm(json!({"disks": disks(33)})).check().is_err());
}

#[test]
fn hardware_that_cannot_work_or_could_mean_something_else_is_refused() {
    let devices = |all: Value| json!({"hardware": {"devices": all}});
    let disk = |device: Value| json!({"disks": [{"path": "/a", "device": device}]});
    let at = |address| json!({"model": "rng", "address": address});
    for (bad, words) in [
        (devices(json!([at("00:02.0"), at("00:02.0+")])), "two devices"),
        (devices(json!([at("00:1f.0")])), "the chipset takes it"),
        (devices(json!([at("03:00.0")])), "no bridge"),
        (devices(json!([at("00:02.1")])), "function 0"),
        (devices(json!([{"model": "root_port"}, at("01:01.0")])), "no such slot"),
        (devices(json!([{"model": "pci_bridge", "index": 1, "address": "01:01.0"}])), "higher"),
        (devices(json!([{"model": "pci_bridge", "index": 0}])), "has that one already"),
        (devices(json!([{"model": "rng", "queues": 2}])), "takes no queues"),
        (devices(json!([{"model": "channel", "name": "a,chardev=monitor"}])), "only letters"),
        (devices(json!([{"model": "usb_tablet", "usb_port": "1,pcap=/a"}])), "like 2 or 1.4"),
        (devices(json!([{"model": "generation_id", "uuid": "auto"}])), "needs a uuid"),
        (devices(json!([{"model": "serial", "port": 4}])), "no such port"),
        (devices(json!([{"model": "ich9_uhci1"}])), "ich9_ehci"),
        (devices(json!([{"model": "vga"}, {"model": "cirrus"}])), "one display"),
        (devices(json!(vec![json!({"model": "rng"}); 96])), "96"),
        (devices(json!(vec![json!({"model": "rng"}); 70])), "no PCI slot"),
        (disk(json!({"bus": "ide"})), "only an i440fx"),
        (disk(json!({"bus": "sata", "unit": "0:0:6"})), "no such unit"),
        (disk(json!({"bus": "sata", "cdrom": true})), "read-only"),
        (disk(json!({"bus": "scsi", "wwn": "5000,drive=disk1"})), "16 hex"),
        (disk(json!({"bus": "scsi", "queues": 2})), "takes no queues"),
        (json!({"disks": [{"path": "/a", "serial": "a\nb"}]}), "ASCII"),
        (json!({"hardware": {"smbios": {"bios_release": "1.2,x"}}}), "like 1.2"),
        (json!({"hardware": {"features": {"secure_boot": true}}}), "uefi"),
    ] {
        let detail = vm(bad.clone()).check().unwrap_err().detail;
        assert!(detail.contains(words), "{bad}: {detail}");
    }
    for unknown in [json!({"model": "vfio-pci"}), json!({"model": "vga", "romfile": "/a"})] {
        assert!(serde_json::from_value::<Vm>(devices(json!([unknown]))).is_err());
    }
    let pairs = vm(json!({"hardware": {"topology": {"threads": 2}}}));
    assert_eq!([2, 3, 6].map(|it| pairs.check_vcpus(it).is_ok()), [true, false, true]);
}
