//! A VM's processor: one of QEMU's models, and what is changed in it.

use std::cmp::Reverse;

use super::{QemuOffer, is_plain_name};

/// Best first. Current distributions need x86-64-v2, which the last lacks.
const DEFAULT_MODELS: [&str; 3] = ["Westmere", "Nehalem", "qemu64"];
const BASELINE: &str = "baseline";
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
const MAX_BYTES: usize = 1023;
const VENDOR: &str = "vendor";

#[derive(Default)]
pub struct Cpu<'a> {
    pub model: &'a str,
    pub vendor: Option<&'a str>,
    /// Each with whether it is turned on.
    flags: Vec<(&'a str, bool)>,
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
        match (&offer.cpu_vendor, Cpu::parse(text).and_then(|cpu| cpu.vendor)) {
            (Some(vendor), None) => format!("{text},{VENDOR}={vendor}"),
            _ => text.into(),
        }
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
        if self.model != BASELINE && !offer.cpus.contains(self.model) {
            return Some(format!("cannot run the CPU model {}", self.model));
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
        // QEMU takes all three.
        let spelt = |flag: &str| flag.replace(['_', '.'], "-");
        let lacks = |flag: &str| {
            !offer.cpu_flags.contains(flag)
                && offer.cpu_flags.iter().all(|own| spelt(own) != spelt(flag))
        };
        let (flag, _) = self.flags.iter().find(|(flag, is_on)| *is_on && lacks(flag))?;
        Some(format!("lacks the CPU flag {flag}"))
    }
}
