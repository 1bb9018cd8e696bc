//! A domain's vCPUs: how many, of which model, and what KVM offers through them.

use stillpoint_api::{
    Accelerator, Enlightenment, HOST_MODEL, QemuOffer, Topology, is_same_flag, variant,
};

use crate::xml::Element;
use crate::{LossKind, Reader, Refusal};

/// Those that are elements of `<hyperv>`.
pub const ENLIGHTENMENTS: &str =
    "relaxed vapic vpindex runtime synic stimer reset frequencies tlbflush ipi";

/// With whether it is turned on.
type Flag<'a> = (&'a str, bool);

/// A CPU as one host can give it.
struct Fit {
    text: String,
    /// The flags that it was asked for, and lacks.
    lost: Vec<String>,
}

fn written((flag, is_on): Flag) -> String {
    format!(",{}{flag}", if is_on { '+' } else { '-' })
}

/// `flags` go by the host's spelling, so only names that it has reported are kept.
fn fit(model: &str, flags: &[Flag], offer: &QemuOffer) -> Option<Fit> {
    let lacking = if model == HOST_MODEL { Vec::new() } else { offer.lacking_flags(model)? };
    let mut fit = Fit { text: model.into(), lost: Vec::new() };
    for (flag, is_on) in flags {
        match offer.cpu_flag(flag) {
            Some(own) => fit.text += &written((own, *is_on)),
            // QEMU refuses even to turn off a flag that it does not know.
            None => fit.lost.extend(is_on.then(|| flag.to_string())),
        }
    }
    for flag in lacking {
        fit.text += &written((flag, false));
        let is_named = flags.iter().any(|(named, _)| is_same_flag(named, flag));
        fit.lost.extend((!is_named).then(|| flag.into()));
    }
    Some(fit)
}

impl Reader<'_> {
    /// Returns how many it has.
    pub fn processor(&mut self, domain: Element) -> Result<u16, Refusal> {
        let is_kvm = domain.attribute("type") == Some("kvm");
        let wanted = if is_kvm { Accelerator::Kvm } else { Accelerator::Tcg };
        if self.offers.iter().any(|offer| offer.accelerator == Some(wanted)) {
            self.vm.accelerator = Some(wanted);
        } else if is_kvm && !self.offers.is_empty() {
            self.lose(LossKind::Processor, "KVM, which no host has: it is emulated");
        }
        let switches = self.paravirtual_flags(domain)?;
        let vcpus = self.topology(domain)?;
        let cpu = domain.child("cpu");
        self.vm.cpu = match &self.choices.cpu {
            Some(chosen) => {
                cpu.inspect(|it| it.ignore_attributes(&["mode", "match", "check", "migratable"]));
                cpu.inspect(|it| it.ignore_children(&["model", "vendor", "feature"]));
                Some(chosen.clone())
            }
            None => self.model(cpu, switches),
        };
        Ok(vcpus)
    }

    /// libvirt gives each vCPU a socket, unless it is told otherwise.
    fn topology(&mut self, domain: Element) -> Result<u16, Refusal> {
        let (mut most, mut now) = (1, 1);
        if let Some(node) = domain.child("vcpu") {
            node.allow("placement", &["static"]);
            most = node.parse(&node.text().unwrap_or_default())?;
            now = node.number("current")?.unwrap_or(most);
        }
        let mut topology = Topology { sockets: Some(most), ..Topology::default() };
        if let Some(node) = domain.child("cpu").and_then(|it| it.child("topology")) {
            node.allow("clusters", &["1"]);
            let count = |name| node.number(name).map(|it| it.unwrap_or(1));
            let (dies, cores, threads) = (count("dies")?, count("cores")?, count("threads")?);
            topology = Topology { sockets: node.number("sockets")?, dies, cores, threads };
        }
        // So that `guest set --vcpus` can add sockets.
        topology.sockets.take_if(|_| now == most);
        self.hardware.topology = Some(topology);
        Ok(now)
    }

    /// Returns the flags that they come to.
    fn paravirtual_flags(&mut self, domain: Element) -> Result<Vec<Flag<'static>>, Refusal> {
        let features = domain.child("features");
        let feature = |name| features?.child(name);
        let timer = |name| {
            let mut timers = domain.child("clock")?.children("timer");
            timers.find(|it| it.allow("name", &[name]))?.switch("present")
        };
        let hyperv = feature("hyperv").inspect(|it| _ = it.allow("mode", &["custom"]));
        for name in ENLIGHTENMENTS.split(' ') {
            let is_on = hyperv.and_then(|it| it.child(name)?.switch("state")) == Some(true);
            self.hardware.hyperv.extend(variant::<Enlightenment>(name).ok().filter(|_| is_on));
        }
        self.hardware
            .hyperv
            .extend((timer("hypervclock") == Some(true)).then_some(Enlightenment::Time));
        let spinlocks = hyperv.and_then(|it| it.child("spinlocks"));
        if let Some(node) = spinlocks.filter(|it| it.switch("state") == Some(true)) {
            self.hardware.hyperv_spinlocks = node.number("retries")?;
        }
        let is_hidden = feature("kvm").and_then(|it| it.child("hidden")?.switch("state"));
        let pmu = feature("pmu").and_then(|it| it.allow("state", &["off"]).then_some(false));
        if feature("pmu").is_some_and(|it| pmu.is_none() && it.attribute("state").is_none()) {
            self.lose(LossKind::Processor, "<pmu> in <features>");
        }
        let switches = [
            ("kvmclock", timer("kvmclock")),
            ("kvm-pv-eoi", feature("apic").and_then(|it| it.switch("eoi"))),
            ("kvm-pv-unhalt", feature("pvspinlock").and_then(|it| it.switch("state"))),
            ("kvm", is_hidden.filter(|it| *it).map(|_| false)),
            ("pmu", pmu),
        ];
        Ok(switches.into_iter().filter_map(|(flag, is_on)| Some((flag, is_on?))).collect())
    }

    fn model(&mut self, cpu: Option<Element>, switches: Vec<Flag>) -> Option<String> {
        cpu.inspect(|it| it.ignore_attributes(&["match", "check", "migratable"]));
        cpu.inspect(|it| it.ignore_children(&["vendor"]));
        let named = cpu.and_then(|it| it.child("model"));
        named.inspect(|it| it.ignore_attributes(&["fallback"]));
        let mode = cpu.and_then(|it| it.attribute("mode")).unwrap_or("custom");
        let model = match mode {
            "custom" => named.and_then(Element::text).unwrap_or("qemu64".into()),
            _ => HOST_MODEL.into(),
        };
        if !["custom", HOST_MODEL].contains(&mode) {
            let kind = if self.choices.is_live { LossKind::Processor } else { LossKind::Unnoticed };
            self.lose(
                kind,
                format!(
                    "<cpu mode='{mode}'>: it gets its first host's flags on a model that can move"
                ),
            );
        }
        let features = cpu.into_iter().flat_map(|it| it.children("feature"));
        let flags = features.filter_map(|feature| {
            let is_off = matches!(feature.attribute("policy"), Some("disable" | "forbid"));
            // libvirt's spelling.
            let name =
                feature.attribute("name").map(|it| if it == "pclmuldq" { "pclmulqdq" } else { it });
            // QEMU derives it from the topology, and libvirt then lists it.
            Some((name?, !is_off)).filter(|it| *it != ("ht", true))
        });
        // Every QEMU knows the switches, and can turn them off.
        let (on, off): (Vec<_>, Vec<_>) = switches.into_iter().partition(|(_, is_on)| *is_on);
        let flags = Vec::from_iter(flags.chain(on));
        let accelerator = self.vm.accelerator;
        let able = self
            .offers
            .iter()
            .filter(|it| accelerator.is_none_or(|own| it.accelerator == Some(own)));
        let fits = able.filter_map(|offer| {
            // Under libvirt the guest has had its host's nested guests too.
            let is_new = |own: &&String| model == HOST_MODEL && flags.iter().all(|it| it.0 != *own);
            let nesting = offer.nesting_flag().filter(is_new).map(|flag| (flag.as_str(), true));
            fit(&model, &Vec::from_iter(flags.iter().copied().chain(nesting)), offer)
        });
        let Some(Fit { text, lost }) = fits.min_by_key(|fit| fit.lost.len()) else {
            self.lose(
                LossKind::Processor,
                format!("the CPU model {model}, which no host has: it gets the default"),
            );
            return None;
        };
        for flag in lost {
            self.lose(LossKind::Processor, format!("the CPU flag {flag}, which no host has"));
        }
        Some(text + &String::from_iter(off.into_iter().map(written)))
    }
}
