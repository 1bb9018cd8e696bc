//! A VM's processor: one of QEMU's models, and what is changed in it.

use std::cmp::Reverse;

use super::{QemuOffer, Vm, is_plain_name};

/// Best first. Current distributions need x86-64-v2, which the last lacks.
const DEFAULT_MODELS: [&str; 3] = ["Westmere", "Nehalem", "qemu64"];
const BASELINE: &str = "baseline";
/// The CPU that stands for all that a VM's first host has.
pub const HOST_MODEL: &str = "host-model";
/// These let a guest run guests of its own.
const NESTING: [&str; 2] = ["vmx", "svm"];
/// They mean nothing without `svm`. Those of `vmx` have its name in front.
const PARTS_OF_SVM: &str = "npt lbrv svm-lock nrip-save tsc-scale vmcb-clean flushbyasid \
    decodeassists pause-filter pfthreshold avic v-vmsave-vmload vgif x2avic vnmi svme-addr-chk";
/// Best first. Under emulation a host may offer both makers' models.
const FAMILIES: [&str; 18] = [
    "GraniteRapids",
    "SapphireRapids",
    "EPYC-Turin",
    "EPYC-Genoa",
    "Icelake-Server",
    "Cascadelake-Server",
    "Skylake-Server",
    "EPYC-Milan",
    "EPYC-Rome",
    "EPYC",
    "Skylake-Client",
    "Broadwell",
    "Haswell",
    "IvyBridge",
    "SandyBridge",
    "Westmere",
    "Nehalem",
    "qemu64",
];
const MAX_BYTES: usize = 4095;
const VENDOR: &str = "vendor";

#[derive(Default)]
pub struct Cpu<'a> {
    pub model: &'a str,
    pub vendor: Option<&'a str>,
    /// Each with whether it is turned on.
    pub flags: Vec<(&'a str, bool)>,
}

impl<'a> Cpu<'a> {
    /// None if QEMU could take the text for anything else.
    pub fn parse(text: &'a str) -> Option<Self> {
        let mut parts = text.split(',');
        let mut cpu = Self { model: parts.next()?, ..Self::default() };
        for part in parts {
            match (part.split_at_checked(1)?, part.split_once('=')) {
                (("+", flag), None) | (_, Some((flag, "on"))) => cpu.flags.push((flag, true)),
                (("-", flag), None) | (_, Some((flag, "off"))) => cpu.flags.push((flag, false)),
                (_, Some((VENDOR, vendor))) if cpu.vendor.is_none() => cpu.vendor = Some(vendor),
                _ => return None,
            }
        }
        let mut names =
            cpu.flags.iter().map(|(flag, _)| *flag).chain([cpu.model]).chain(cpu.vendor);
        (text.len() <= MAX_BYTES && names.all(|name| is_plain_name(name, 63))).then_some(cpu)
    }

    /// Under KVM a model takes its host's vendor, and a guest cannot change that while it runs.
    pub fn completed(text: Option<&str>, offer: &QemuOffer) -> String {
        let [.., last] = DEFAULT_MODELS;
        let default = DEFAULT_MODELS.into_iter().find(|model| offer.cpus.contains(*model));
        let text = text.or(default).unwrap_or(last);
        let resolved = Cpu::parse(text).and_then(|cpu| cpu.as_host_model(text, offer));
        let text = resolved.as_deref().unwrap_or(text);
        match (&offer.cpu_vendor, Cpu::parse(text).and_then(|cpu| cpu.vendor)) {
            (Some(vendor), None) => format!("{text},{VENDOR}={vendor}"),
            _ => text.into(),
        }
    }

    fn nests(&self) -> bool {
        self.flags.iter().any(|(flag, is_on)| *is_on && NESTING.contains(flag))
    }

    /// The flags in `text` outrank the host's. One that allows nested guests brings all its parts.
    fn as_host_model(&self, text: &str, offer: &QemuOffer) -> Option<String> {
        let (own, rest) = (offer.host_model.as_ref()?, text.strip_prefix(HOST_MODEL)?);
        let nests = self.nests();
        let parts = offer.cpu_flags.iter().filter(|flag| nests && is_for_nesting(flag));
        let all = own.split(',').map(String::from).chain(parts.map(|flag| format!("+{flag}")));
        let is_named = |part: &String| {
            let flag = part.strip_prefix(['+', '-']);
            flag.is_some_and(|flag| self.flags.iter().any(|(named, _)| is_same_flag(named, flag)))
        };
        let kept = Vec::from_iter(all.filter(|part| !is_named(part)));
        (self.model == HOST_MODEL).then(|| kept.join(",") + rest)
    }

    pub fn is_host_model(text: &str) -> bool {
        text.split(',').next() == Some(HOST_MODEL)
    }

    pub fn is_baseline(text: &str) -> bool {
        text.split(',').next() == Some(BASELINE)
    }

    /// Puts `model` in place of `baseline`.
    pub fn with_model(text: &str, model: &str) -> String {
        if Self::is_baseline(text) { text.replacen(BASELINE, model, 1) } else { text.into() }
    }

    /// The latest version of the best family that all offer. Later versions guard against more flaws.
    pub fn best_of(offers: &[&'a QemuOffer]) -> &'a str {
        let [.., last] = DEFAULT_MODELS;
        let rank = |model: &str| {
            let (family, version) = model.rsplit_once("-v").unwrap_or((model, "0"));
            Some((
                FAMILIES.iter().position(|it| *it == family)?,
                Reverse(version.parse::<u32>().ok()?),
            ))
        };
        let models = offers.first().into_iter().flat_map(|first| &first.cpus);
        let mut ranked = Vec::from_iter(models.filter_map(|model| Some((rank(model)?, model))));
        ranked.sort();
        let is_common = |model: &&String| offers.iter().all(|offer| offer.cpus.contains(*model));
        ranked.into_iter().map(|(_, model)| model).find(is_common).map_or(last, String::as_str)
    }

    /// Why a host cannot run it. It reads on from the host's name.
    pub fn obstacle(&self, offer: &QemuOffer) -> Option<String> {
        let (model, lacking) = (self.model, offer.lacking_flags(self.model));
        let is_off = |flag| self.flags.iter().any(|it| !it.1 && is_same_flag(it.0, flag));
        match lacking.map(|all| all.into_iter().find(|flag| !is_off(flag))) {
            None if model != BASELINE => return Some(format!("cannot run the CPU model {model}")),
            Some(Some(flag)) => {
                return Some(format!("cannot run the CPU model {model}, since it lacks {flag}"));
            }
            _ => {}
        }
        if offer.cpu_flags.is_empty() && (self.vendor.is_some() || !self.flags.is_empty()) {
            return Some(
                "takes no CPU flags or vendor until it and the controllers are upgraded".into(),
            );
        }
        if let Some((wanted, own)) = self.vendor.zip(offer.cpu_vendor.as_deref())
            && wanted != own
        {
            return Some(format!("has a processor of {own}, and the VM one of {wanted}"));
        }
        let lacks = |flag: &str| offer.cpu_flag(flag).is_none();
        let (flag, _) = self.flags.iter().find(|(flag, is_on)| *is_on && lacks(flag))?;
        Some(format!("lacks the CPU flag {flag}"))
    }
}

/// QEMU takes '_' and '.' for '-'.
pub fn is_same_flag(one: &str, other: &str) -> bool {
    let spelt = |byte| if b"_.".contains(&byte) { b'-' } else { byte };
    one.bytes().map(spelt).eq(other.bytes().map(spelt))
}

fn is_for_nesting(flag: &str) -> bool {
    NESTING.contains(&flag)
        || flag.starts_with("vmx-")
        || PARTS_OF_SVM.split(' ').any(|it| it == flag)
}

impl Vm {
    /// Under KVM no model does that by itself.
    pub fn offers_nested_guests(&self) -> bool {
        self.cpu.as_deref().and_then(Cpu::parse).is_some_and(|cpu| cpu.nests())
    }
}

impl QemuOffer {
    /// In QEMU's spelling, if the host has it.
    pub fn cpu_flag(&self, flag: &str) -> Option<&String> {
        let flags = &self.cpu_flags;
        flags.get(flag).or_else(|| flags.iter().find(|own| is_same_flag(own, flag)))
    }

    /// The one with which its guests could run guests of their own.
    pub fn nesting_flag(&self) -> Option<&String> {
        NESTING.iter().find_map(|flag| self.cpu_flags.get(*flag))
    }

    /// Those that must be turned off for the host to run the model. None if that would not do.
    pub fn lacking_flags(&self, model: &str) -> Option<Vec<&str>> {
        let partial = || {
            let mut all = self.partial_cpus.iter();
            let (_, flags) = all.find(|(models, _)| models.split(' ').any(|it| it == model))?;
            Some(flags.split(' ').collect())
        };
        self.cpus.contains(model).then(Vec::new).or_else(partial)
    }

    /// The best model that it has whole.
    pub fn best_cpu(&self) -> Option<&str> {
        Some(Cpu::best_of(&[self])).filter(|model| self.cpus.contains(*model))
    }

    /// `model` with every flag of the host's, but for those of nested guests.
    pub fn host_model_from(&self, model: &str, model_has: impl Fn(&str) -> bool) -> String {
        let change = |flag: &String| match (model_has(flag), is_for_nesting(flag)) {
            (false, false) => Some(format!(",+{flag}")),
            (true, _) if NESTING.contains(&flag.as_str()) => Some(format!(",-{flag}")),
            _ => None,
        };
        std::iter::once(model.into()).chain(self.cpu_flags.iter().filter_map(change)).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn offer() -> QemuOffer {
        let offer = json!({
            "cpus": ["qemu64", "Westmere"], "partial_cpus": {"Broadwell Haswell": "hle rtm"},
            "cpu_flags": ["aes", "avx2", "md-clear", "vmx", "vmx-ept"], "reads_0_6": true,
        });
        let offer: QemuOffer = serde_json::from_value(offer).unwrap();
        let host_model = offer.host_model_from(offer.best_cpu().unwrap(), |flag| flag == "aes");
        QemuOffer { host_model: Some(host_model), ..offer }
    }

    #[test]
    fn the_hosts_model_has_all_its_flags_and_nested_guests_only_if_asked() {
        let made = |cpu: &str| {
            let asked = Vm { cpu: Some(cpu.into()), ..Vm::default() };
            let made = asked.clone().completed(1, &offer());
            assert!(asked.is_origin_of(&made, 1) && asked.obstacle(Some(&offer())).is_none());
            assert_eq!(made.offers_nested_guests(), cpu.contains("+vmx"));
            made.cpu.unwrap()
        };
        assert_eq!(made("host-model"), "Westmere,+avx2,+md-clear");
        assert_eq!(made("host-model,-md_clear"), "Westmere,+avx2,-md_clear");
        assert_eq!(made("host-model,+vmx"), "Westmere,+avx2,+md-clear,+vmx-ept,+vmx");
    }

    #[test]
    fn a_host_runs_a_model_without_the_flags_that_it_lacks() {
        let lack = |text| Cpu::parse(text).unwrap().obstacle(&offer());
        assert_eq!(lack("Haswell,-hle,rtm=off"), None);
        assert!(lack("Haswell,-hle").unwrap().contains("lacks rtm"));
    }
}
