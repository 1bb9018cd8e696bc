//! A VM's processor, chipset, firmware and SMBIOS data.

use std::collections::BTreeSet;

use stillpoint_api::{
    Accelerator, Cpu, DeviceModel, Enlightenment, Feature, Firmware, Topology, is_same_flag, word,
};

use super::tag::{Tag, on_or_off, tag, yes_or_no};
use super::{Writer, io_thread};
use crate::Refusal;

/// The flags that libvirt spells otherwise than QEMU, but for `pclmuldq`.
const SPELLINGS: &str = "cmp_legacy ds_cpl fxsr_opt lahf_lm nodeid_msr perfctr_core perfctr_nb \
    tsc_adjust sse4.1 sse4.2";
/// It has elements of their own for these.
const SWITCHES: [&str; 5] = ["kvmclock", "kvm-pv-eoi", "kvm-pv-unhalt", "kvm", "pmu"];
/// The variables of the 2 MiB build of OVMF.
const SMALL_STORE_BYTES: u64 = 128 << 10;
/// Before this machine type, QEMU gave each vCPU a socket.
const FIRST_TYPE_WITH_CORES: [u32; 2] = [6, 2];

impl Writer<'_> {
    /// All that comes before the devices.
    pub fn board(&self, vcpus: u16) -> Result<Vec<Tag>, Refusal> {
        let cpu = self.vm.cpu.as_deref().and_then(Cpu::parse).ok_or("the VM's CPU is not known")?;
        let Topology { sockets, dies, cores, threads } = self.topology(vcpus);
        let in_socket = u64::from(dies) * u64::from(cores) * u64::from(threads);
        let sockets = sockets.map_or(u64::from(vcpus) / in_socket.max(1), u64::from);
        let topology = tag("topology").set("sockets", sockets).set("dies", dies);
        let topology = topology.set("cores", cores).set("threads", threads);
        let mut all = vec![
            tag("vcpu").set("current", vcpus).text(sockets * in_socket),
            self.cpu(&cpu)?.child(topology),
            self.os()?,
            self.features(&cpu),
        ];
        let sleep = |name, feature| {
            self.feature(feature).map(|is_on| tag(name).set("enabled", yes_or_no(is_on)))
        };
        let sleeps = sleep("suspend-to-mem", Feature::SuspendToRam);
        let sleeps = sleeps.into_iter().chain(sleep("suspend-to-disk", Feature::SuspendToDisk));
        all.push(tag("pm").children(sleeps));
        let ids = self.hardware.devices.iter().filter(|it| it.model == DeviceModel::GenerationId);
        all.extend(ids.map(|it| tag("genid").text(it.uuid.as_deref().unwrap_or_default())));
        all.extend(self.io_threads().into_iter().chain(self.smbios()));
        Ok(all)
    }

    fn feature(&self, feature: Feature) -> Option<bool> {
        self.hardware.features.get(&feature).copied()
    }

    fn topology(&self, vcpus: u16) -> Topology {
        let edition = self.vm.machine_type.as_deref().and_then(|it| it.rsplit('-').next());
        let numbers = edition.into_iter().flat_map(|it| it.split('.'));
        let is_old = numbers.map(|it| it.parse().unwrap_or(u32::MAX)).lt(FIRST_TYPE_WITH_CORES);
        let cores = if is_old { 1 } else { vcpus };
        self.hardware.topology.unwrap_or(Topology { cores, ..Topology::default() })
    }

    fn cpu(&self, cpu: &Cpu) -> Result<Tag, Refusal> {
        // Under KVM the vendor is the host's.
        let vendor = cpu.vendor.filter(|_| self.vm.accelerator != Some(Accelerator::Kvm));
        let model = tag("model").set("fallback", "forbid").maybe("vendor_id", vendor);
        let mut written = tag("cpu").set("mode", "custom").set("check", "none");
        written = written.child(model.text(cpu.model));
        for (place, (flag, is_on)) in cpu.flags.iter().enumerate() {
            let is_it = |name: &&str| is_same_flag(name, flag);
            if SWITCHES.iter().any(is_it) || cpu.flags[place + 1..].iter().any(|it| is_it(&it.0)) {
                continue;
            } else if flag.starts_with("kvm") {
                return Err(format!("libvirt has no word for the CPU flag {flag}"));
            }
            let name = match SPELLINGS.split(' ').find(is_it) {
                None if *flag == "pclmulqdq" => "pclmuldq",
                own => own.unwrap_or(flag),
            };
            let policy = if *is_on { "require" } else { "disable" };
            written = written.child(tag("feature").set("policy", policy).set("name", name));
        }
        Ok(written)
    }

    fn os(&self) -> Result<Tag, Refusal> {
        let vm = self.vm;
        let kind = tag("type").set("arch", "x86_64").maybe("machine", vm.machine_type.as_ref());
        let os = (tag("os").child(kind.text("hvm")))
            .note("kernel", vm.kernel.as_ref())
            .note("initrd", vm.initrd.as_ref())
            .note("cmdline", vm.cmdline.as_ref())
            .children(self.smbios().map(|_| tag("smbios").set("mode", "sysinfo")));
        if vm.firmware != Firmware::Uefi {
            return Ok(os);
        }
        let is_secure = self.hardware.is_on(Feature::SecureBoot);
        let (code, blank) = if is_secure { (".secboot", ".ms") } else { ("", "") };
        let loader = tag("loader").set("readonly", "yes").set("type", "pflash");
        let loader = loader.set("secure", yes_or_no(is_secure));
        let store = match &vm.nvram {
            Some(file) => {
                super::disks::check_is_shared(file)?;
                tag("nvram").set("format", word(&file.format)).text(&file.path)
            }
            None => tag("nvram").set("template", format!("/usr/share/OVMF/OVMF_VARS_4M{blank}.fd")),
        };
        let bytes = vm.nvram.as_ref().and_then(|it| self.sizes.get(&it.path));
        let build = if bytes == Some(&SMALL_STORE_BYTES) { "" } else { "_4M" };
        Ok(os.child(loader.text(format!("/usr/share/OVMF/OVMF_CODE{build}{code}.fd"))).child(store))
    }

    fn features(&self, cpu: &Cpu) -> Tag {
        let state = |name, is_on: Option<bool>| tag(name).maybe("state", is_on.map(on_or_off));
        let has_smm = self.feature(Feature::SecureBoot).filter(|it| *it);
        let has_info = self.hardware.devices.iter().any(|it| it.model == DeviceModel::Vmcoreinfo);
        let hyperv = self.hardware.hyperv.iter().filter(|it| **it != Enlightenment::Time);
        let name_of = |own| crate::processor::ENLIGHTENMENTS.split(' ').find(|it| *it == word(own));
        let hyperv = hyperv.flat_map(name_of).map(|name| state(name, Some(true)));
        let retries = self.hardware.hyperv_spinlocks;
        let spinlocks = retries.map(|it| state("spinlocks", Some(true)).set("retries", it));
        tag("features")
            .children((self.feature(Feature::Acpi) != Some(false)).then(|| tag("acpi")))
            .child(tag("apic").maybe("eoi", switch(cpu, "kvm-pv-eoi").map(on_or_off)))
            .filled(state("vmport", self.feature(Feature::Vmport)))
            .filled(state("smm", has_smm.or(self.feature(Feature::Smm))))
            .filled(state("ps2", self.feature(Feature::Ps2)))
            .filled(state("vmcoreinfo", has_info.then_some(true)))
            .filled(state("pvspinlock", switch(cpu, "kvm-pv-unhalt")))
            .filled(state("pmu", switch(cpu, "pmu")))
            .filled(tag("kvm").filled(state("hidden", switch(cpu, "kvm").map(|is_on| !is_on))))
            .filled(tag("hyperv").children(hyperv.chain(spinlocks)))
    }

    pub fn clock(&self, offset_s: i32) -> Tag {
        let cpu = self.vm.cpu.as_deref().and_then(Cpu::parse);
        let timer = |name| tag("timer").set("name", name);
        let present = [
            ("hpet", self.feature(Feature::Hpet)),
            ("kvmclock", cpu.and_then(|cpu| switch(&cpu, "kvmclock"))),
            ("hypervclock", self.hardware.hyperv.contains(&Enlightenment::Time).then_some(true)),
        ];
        let present = present.map(|(name, it)| Some(timer(name).set("present", yes_or_no(it?))));
        let catches_up = self.hardware.is_on(Feature::RtcCatchUp);
        (tag("clock").set("offset", if offset_s == 0 { "utc" } else { "variable" }))
            .maybe("adjustment", (offset_s != 0).then_some(offset_s))
            .children(catches_up.then(|| timer("rtc").set("tickpolicy", "catchup")))
            .children(present.into_iter().flatten())
    }

    fn io_threads(&self) -> Option<Tag> {
        let disks = self.vm.disks.iter().map(|it| it.device.as_ref()?.io_thread);
        let all = self.hardware.devices.iter().map(|it| it.io_thread).chain(disks);
        let ids = BTreeSet::from_iter(all.flat_map(io_thread));
        let threads = ids.iter().map(|id| tag("iothread").set("id", id));
        (!ids.is_empty()).then(|| tag("iothreadids").children(threads))
    }

    fn smbios(&self) -> Option<Tag> {
        let entry = |name: &str, text: &str| tag("entry").set("name", name).text(text);
        let table = |element, prefix| {
            let filled = self.hardware.smbios.iter().filter(|(_, text)| !text.is_empty());
            let own =
                |(field, text): (_, &String)| Some(entry(word(field).strip_prefix(prefix)?, text));
            let mut entries = Vec::from_iter(filled.filter_map(own));
            // libvirt would drop a table that has only a SKU or a family.
            let needs_uuid = element == "system" && !entries.is_empty();
            entries.extend(needs_uuid.then(|| entry("uuid", self.uuid)));
            tag(element).children(entries)
        };
        let strings = self.hardware.oem_strings.iter().map(|it| tag("entry").text(it));
        let tables = (tag("sysinfo").set("type", "smbios"))
            .filled(table("bios", "bios_"))
            .filled(table("system", "system_"))
            .filled(table("baseBoard", "board_"))
            .filled(table("chassis", "chassis_"))
            .filled(tag("oemStrings").children(strings));
        let is_empty = self.hardware.smbios.is_empty() && self.hardware.oem_strings.is_empty();
        (!is_empty).then_some(tables)
    }
}

fn switch(cpu: &Cpu, name: &str) -> Option<bool> {
    cpu.flags.iter().rfind(|it| is_same_flag(it.0, name)).map(|it| it.1)
}
