//! A domain's chipset, clock and SMBIOS data.

use stillpoint_api::{Device, DeviceModel, Feature, SmbiosField, variant};

use crate::domain::with_hyphens;
use crate::xml::Element;
use crate::{LossKind, Reader, Refusal};

impl Reader<'_> {
    pub fn board(&mut self, domain: Element, os: Element) -> Result<(), Refusal> {
        let features = domain.child("features");
        let feature = |name| features?.child(name);
        let state = |name| feature(name)?.switch("state");
        let sleep = |name| domain.child("pm")?.child(name)?.switch("enabled");
        let clock = domain.child("clock");
        let timer = |name| clock?.children("timer").find(|it| it.allow("name", &[name]));
        let catches_up = timer("rtc").is_some_and(|it| it.allow("tickpolicy", &["catchup"]));
        // Both are how QEMU has them anyway.
        ["rtc", "pit"]
            .into_iter()
            .flat_map(timer)
            .for_each(|it| _ = it.allow("tickpolicy", &["delay"]));
        let switches = [
            (Feature::Acpi, feature("acpi").is_none().then_some(false)),
            (Feature::Hpet, timer("hpet").and_then(|it| it.switch("present"))),
            (Feature::Vmport, state("vmport")),
            (Feature::Smm, feature("smm").map(|it| it.switch("state") != Some(false))),
            (Feature::Ps2, state("ps2")),
            (Feature::SuspendToRam, sleep("suspend-to-mem")),
            (Feature::SuspendToDisk, sleep("suspend-to-disk")),
            (Feature::RtcCatchUp, catches_up.then_some(true)),
        ];
        self.hardware.features.extend(switches.into_iter().flat_map(|(key, it)| Some((key, it?))));
        features.inspect(|it| it.ignore_children(&["pae"]));
        if let Some(offset) = clock.and_then(|it| it.attribute("offset")).filter(|it| *it != "utc")
        {
            let what = format!("the clock's offset {offset}: it is in UTC until the guest sets it");
            self.lose(LossKind::Clock, what);
        }
        if let Some(node) = domain.child("genid") {
            let uuid = node.text().ok_or_else(|| node.refusal("<genid> has no value"))?;
            let uuid = Some(with_hyphens(&uuid));
            self.hardware.devices.push(Device { uuid, ..Device::new(DeviceModel::GenerationId) });
        }
        if feature("vmcoreinfo").is_some_and(|it| it.switch("state") != Some(false)) {
            self.hardware.devices.push(Device::new(DeviceModel::Vmcoreinfo));
        }
        let tables = domain.children("sysinfo").find(|it| it.allow("type", &["smbios"]));
        let is_shown = os.child("smbios").is_some_and(|it| {
            it.allow("mode", &["emulate"]);
            it.allow("mode", &["sysinfo"])
        });
        tables.inspect(|it| if is_shown { self.smbios(*it) } else { it.ignore() });
        Ok(())
    }

    /// With libvirt's own omissions, which its guest has seen.
    fn smbios(&mut self, tables: Element) {
        use SmbiosField::*;
        let smbios = &mut self.hardware.smbios;
        let mut has_uuid = false;
        for (element, table) in
            [("bios", "bios"), ("system", "system"), ("baseBoard", "board"), ("chassis", "chassis")]
        {
            for entry in tables.child(element).into_iter().flat_map(|it| it.children("entry")) {
                let name = entry.attribute("name").unwrap_or_default();
                // libvirt requires that to be the domain's own.
                has_uuid |= (table, name) == ("system", "uuid");
                let field = variant::<SmbiosField>(&format!("{table}_{name}")).ok();
                smbios.extend(field.zip(entry.text()));
            }
        }
        let is_in = |field: &SmbiosField, first, last| (first..=last).contains(field);
        if !has_uuid && !smbios.keys().any(|it| is_in(it, SystemManufacturer, SystemSerial)) {
            smbios.retain(|it, _| !is_in(it, SystemManufacturer, SystemFamily));
        }
        if smbios.keys().any(|it| is_in(it, BoardManufacturer, BoardLocation)) {
            smbios.entry(BoardManufacturer).or_default();
        }
        if smbios.keys().any(|it| is_in(it, ChassisManufacturer, ChassisSku)) {
            smbios.entry(ChassisManufacturer).or_default();
        }
        let strings = tables.child("oemStrings").into_iter().flat_map(|it| it.children("entry"));
        self.hardware.oem_strings = strings.map(Element::whole_text).collect();
    }
}
