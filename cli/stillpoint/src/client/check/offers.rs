//! What two hosts say that they offer, and where that differs.

use std::collections::BTreeSet;

use stillpoint_api::{Host, HostState, QemuOffer};

use super::Finding;
use crate::terminal::word;

const MAX_NAMED: usize = 5;

/// Its offer, if a trial can use it.
pub fn readiness(host: &Host) -> Result<&QemuOffer, Finding> {
    let name = &host.name;
    let failed = |detail: String, mend: &str| Err(Finding::failed(name, detail, mend));
    match &host.qemu {
        _ if host.state != HostState::Up => failed(
            format!("it is {}", word(&host.state)),
            "start its daemon, and let it reach a controller",
        ),
        _ if host.cordoned => {
            failed("it is cordoned".into(), "end its cordons, since a trial needs room there")
        }
        None => failed("it runs no VMs".into(), "give it a vm_folder, and restart its daemon"),
        Some(QemuOffer { unusable: Some(cause), .. }) => {
            failed(cause.clone(), "mend that, and restart its daemon")
        }
        Some(offer) => Ok(offer),
    }
}

/// What `ours` has and `theirs` lacks.
pub fn lacks(ours: &QemuOffer, (name, theirs): (&str, &QemuOffer)) -> Vec<Finding> {
    let set = |names: &[String]| BTreeSet::from_iter(names.iter().cloned());
    let local = |offer: &QemuOffer| offer.local_folder.iter().map(|_| "any".to_owned()).collect();
    let uefi = |offer: &QemuOffer| offer.has_uefi.then(|| "OVMF".to_owned()).into_iter().collect();
    let settings = [
        ("storage", "vm_folder", set(&ours.folders), set(&theirs.folders)),
        ("storage", "local_folder", local(ours), local(theirs)),
        ("bridges", "vm_bridge", ours.bridges.clone(), theirs.bridges.clone()),
        ("bridges", "vm_network", ours.networks.clone(), theirs.networks.clone()),
        ("firmware", "firmware", uefi(ours), uefi(theirs)),
    ];
    let mut findings = Vec::new();
    for (subject, key, ours, theirs) in settings {
        for lacking in ours.difference(&theirs) {
            let (detail, mend) = match key {
                "firmware" => (format!("{name} has no UEFI"), "install ovmf there".into()),
                "local_folder" => {
                    (format!("{name} has no {key}"), "set one in its host.toml".into())
                }
                _ => (
                    format!("{name} lacks the {key} {lacking}"),
                    "add it to its host.toml".to_owned(),
                ),
            };
            findings.push(Finding::failed(subject, detail, &(mend + ", and restart its daemon")));
        }
    }
    // No VM need use these, so they fail nothing.
    for (what, ours, theirs) in [
        ("CPU models", ours.cpus.clone(), theirs.cpus.clone()),
        ("CPU flags", ours.cpu_flags.clone(), theirs.cpu_flags.clone()),
        ("machine types", set(&ours.machine_types), set(&theirs.machine_types)),
    ] {
        let lacking = Vec::from_iter(ours.difference(&theirs).map(String::as_str));
        if !lacking.is_empty() {
            let (count, some) = (lacking.len(), lacking[..lacking.len().min(MAX_NAMED)].join(", "));
            findings.push(Finding::noted(
                "cpu",
                format!("{name} lacks {count} {what}, such as {some}"),
            ));
        }
    }
    findings
}

pub fn unknown_uplinks(name: &str, offer: &QemuOffer) -> impl Iterator<Item = Finding> {
    let unknown = offer.bridge_states.iter().filter(|(_, state)| !state.knows_uplink);
    unknown.map(move |(bridge, _)| {
        let detail = format!(
            "{name} cannot tell the uplink of {bridge}; give it or \"none\" as vm_uplink in its host.toml"
        );
        Finding::noted("bridges", detail)
    })
}

/// What to do about a refusal or an abort.
pub fn remedy(cause: &str) -> &'static str {
    let remedies = [
        ("No such file", "mount the same storage under that path on both hosts"),
        (
            "does not have this file open",
            "mount the same storage on both hosts, with locks that they share",
        ),
        ("another VM is using it", "wait for the other check of these hosts, or delete its VM"),
        ("Read-only file system", "leave that folder out with --skip"),
        ("mounted with", "mount it without that option"),
        (
            "Permission denied",
            "let the daemon's user write there, or leave that folder out with --skip",
        ),
        ("Invalid argument", "use a file system that has O_DIRECT"),
        ("an MTU of", "give the bridge and its uplink the same MTU on both hosts"),
        ("bridge", "bring the bridge and its uplink up, and give the daemon CAP_NET_ADMIN"),
        ("machine type", "install the same QEMU on both, or give VMs the older one's machine type"),
        ("KVM", "give both hosts KVM, or neither"),
        ("processor", "keep VMs among hosts of one vendor, with --requires"),
        ("CPU", "give VMs a CPU model that both hosts have"),
        (" free", "make room for the trial's 16MiB"),
    ];
    let known = remedies.into_iter().find(|(words, _)| cause.contains(words));
    known.map_or("see both hosts' logs, and that each can reach the other's address", |it| it.1)
}
