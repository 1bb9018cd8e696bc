//! What a host could do before its patch, and so must do again before it is done.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_api::{HostProblem, QemuOffer, word};
use stillpoint_protocol::HostFacts;

const MAX_NAMED: usize = 4;
/// A shortfall is kept in the host's intent.
const MAX_CHARS: usize = 600;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Baseline {
    /// By kind, in an operator's words. They are stored, so they must not change.
    offered: BTreeMap<String, BTreeSet<String>>,
    /// By bridge. A larger one harms no VM.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    mtus: BTreeMap<String, u32>,
    /// How many it had of each code. Their words may differ after a reboot.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    problems: BTreeMap<String, usize>,
}

fn problems(facts: &HostFacts) -> impl Iterator<Item = HostProblem> {
    facts.qemu.iter().flat_map(|offer| offer.problems()).chain(facts.problems.iter().cloned())
}

fn offered(facts: &HostFacts, offer: &QemuOffer) -> BTreeMap<String, BTreeSet<String>> {
    let kinds: [(&str, BTreeSet<String>); 11] = [
        ("accelerator", offer.accelerator.iter().map(word).collect()),
        ("machine types", offer.machine_types.iter().cloned().collect()),
        ("CPU models", offer.cpus.clone()),
        ("CPU flags", offer.cpu_flags.clone()),
        ("firmware", offer.has_uefi.then(|| "UEFI".into()).into_iter().collect()),
        ("VM folders", offer.folders.iter().cloned().collect()),
        // Only once it has been read.
        (
            "local folder",
            offer.local_folder.iter().filter(|_| facts.disks.is_some()).cloned().collect(),
        ),
        ("mounts", facts.vm_mounts.clone()),
        ("bridges", offer.bridges.clone()),
        ("networks", offer.networks.clone()),
        ("block devices", offer.devices.iter().cloned().collect()),
    ];
    let kinds = kinds.into_iter().filter(|(_, names)| !names.is_empty());
    kinds.map(|(kind, names)| (kind.to_owned(), names)).collect()
}

impl Baseline {
    pub fn of(facts: &HostFacts) -> Self {
        let usable = facts.qemu.as_ref().filter(|offer| offer.unusable.is_none());
        let offered = usable.map(|offer| offered(facts, offer)).unwrap_or_default();
        let mut counts = BTreeMap::new();
        problems(facts).for_each(|problem| *counts.entry(problem.code).or_default() += 1);
        let bridges = usable.into_iter().flat_map(|offer| &offer.bridge_states);
        let mtus = bridges.map(|(name, bridge)| (name.clone(), bridge.mtu)).collect();
        Self { offered, mtus, problems: counts }
    }

    /// What a host with these facts lacks of it.
    pub fn shortfall(&self, facts: &HostFacts) -> Option<String> {
        let now = Self::of(facts);
        let is_new = |it: &HostProblem| self.problems.get(&it.code) < now.problems.get(&it.code);
        let new = problems(facts).filter(is_new);
        let mut parts = Vec::from_iter(
            new.map(|it| format!("it now has the problem {} ({})", it.code, it.detail)),
        );
        if facts.qemu.is_none() && !self.offered.is_empty() {
            parts.push("it no longer takes VMs".into());
        } else if !now.problems.contains_key(HostProblem::QEMU_UNUSABLE) {
            parts.extend(self.offered.iter().filter_map(|(kind, names)| {
                let is_lost =
                    |it: &&String| now.offered.get(kind).is_none_or(|all| !all.contains(*it));
                let lost = Vec::from_iter(names.iter().filter(is_lost).map(String::as_str));
                let (named, rest) = lost.split_at(lost.len().min(MAX_NAMED));
                let more = if rest.is_empty() {
                    String::new()
                } else {
                    format!(" and {} more", rest.len())
                };
                (!lost.is_empty())
                    .then(|| format!("it has lost the {kind} {}{more}", named.join(", ")))
            }));
            parts.extend(self.mtus.iter().filter_map(|(bridge, mtu)| {
                let less = now.mtus.get(bridge).filter(|it| *it < mtu)?;
                Some(format!("the MTU of {bridge} has fallen from {mtu} to {less}"))
            }));
        }
        (!parts.is_empty()).then(|| parts.join("; ").chars().take(MAX_CHARS).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stillpoint_api::{Accelerator, BridgeState};

    use super::*;

    fn sound() -> HostFacts {
        let offer = QemuOffer {
            version: "10.0.2".into(),
            accelerator: Some(Accelerator::Kvm),
            machine_types: vec!["pc-q35-10.0".into(), "pc-q35-9.2".into()],
            cpus: ["EPYC".into()].into(),
            cpu_flags: ["avx2".into()].into(),
            folders: vec!["/vms".into()],
            local_folder: Some("/local".into()),
            bridges: ["br0".into()].into(),
            devices: vec!["/dev/vg0".into()],
            bridge_states: [("br0".into(), BridgeState { mtu: 9000, ..Default::default() })].into(),
            has_uefi: true,
            ..QemuOffer::default()
        };
        HostFacts {
            qemu: Some(offer.into()),
            disks: Some(Arc::default()),
            vm_mounts: ["/vms".into()].into(),
            problems: vec![HostProblem::new("bridge_down", "br1")],
            ..HostFacts::default()
        }
    }

    fn offer(facts: &mut HostFacts) -> &mut QemuOffer {
        Arc::make_mut(facts.qemu.as_mut().unwrap())
    }

    fn shortfall_after(patch: fn(&mut HostFacts)) -> Option<String> {
        let mut facts = sound();
        patch(&mut facts);
        Baseline::of(&sound()).shortfall(&facts)
    }

    #[test]
    fn whatever_a_patch_takes_away_is_named() {
        let says = |words: &str, patch: fn(&mut HostFacts)| {
            let shortfall = shortfall_after(patch).expect(words);
            assert!(shortfall.ends_with(words), "{shortfall}");
        };
        says("accelerator kvm", |it| offer(it).accelerator = Some(Accelerator::Tcg));
        says("machine types pc-q35-9.2", |it| offer(it).machine_types.truncate(1));
        says("CPU models EPYC", |it| offer(it).cpus.clear());
        says("CPU flags avx2", |it| offer(it).cpu_flags.clear());
        says("firmware UEFI", |it| offer(it).has_uefi = false);
        says("VM folders /vms", |it| offer(it).folders.clear());
        says("bridges br0", |it| offer(it).bridges.clear());
        says("9000 to 1500", |it| offer(it).bridge_states.get_mut("br0").unwrap().mtu = 1500);
        says("block devices /dev/vg0", |it| offer(it).devices.clear());
        says("local folder /local", |it| it.disks = None);
        says("mounts /vms", |it| it.vm_mounts.clear());
        says("no longer takes VMs", |it| it.qemu = None);
        says("qemu_unusable (no libaio)", |it| offer(it).unusable = Some("no libaio".into()));
        says("bridge_down (br0)", |it| it.problems.push(HostProblem::new("bridge_down", "br0")));
    }

    #[test]
    fn a_gain_or_an_old_problem_is_no_shortfall() {
        assert_eq!(shortfall_after(|it| offer(it).version = "11.0.0".into()), None);
        assert_eq!(shortfall_after(|it| offer(it).machine_types.push("pc-q35-11.0".into())), None);
        assert_eq!(shortfall_after(|it| it.problems[0].detail = "br1, anew".into()), None);

        let mut facts = sound();
        offer(&mut facts).unusable = Some("too old".into());
        let broken = Baseline::of(&facts);
        assert_eq!((broken.shortfall(&facts), broken.shortfall(&sound())), (None, None));
    }
}
