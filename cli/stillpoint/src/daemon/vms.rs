//! What a host allows real VMs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use clap::{ArgGroup, Args};
use stillpoint_api::{Accelerator, Problem, Result, is_device};
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::hook::Hook;
use stillpoint_qemu::probe;

use super::qemu::Trial;

use crate::flags::{bridge, trimmed};

const MARKS_ARE_IN: &str = "/dev/shm";
const HOOKS_LOG: &str = "vm-hook.log";
const STORAGE_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

#[derive(Args, Default)]
#[command(group(ArgGroup::new("folders").multiple(true)))]
pub struct VmFlags {
    /// A folder that VMs' shared files may be in. Repeat it for several
    #[arg(long, value_name = "DIR", env = "STILLPOINT_VM_FOLDER", group = "folders")]
    vm_folder: Vec<PathBuf>,
    /// This host's own folder for disks that move with their VM. VMs need this or a VM folder
    #[arg(long, value_name = "DIR", env = "STILLPOINT_LOCAL_FOLDER", group = "folders")]
    local_folder: Option<PathBuf>,
    /// A bridge that VMs may join, which needs CAP_NET_ADMIN. Repeat it for several
    #[arg(long, value_name = "NAME", env = "STILLPOINT_VM_BRIDGE", value_delimiter = ',')]
    #[arg(requires = "folders", value_parser = bridge)]
    vm_bridge: Vec<String>,
    /// The port that leads off a bridge, or `none` if it needs none. Repeat it for several
    #[arg(long, value_name = "BRIDGE=PORT", env = "STILLPOINT_VM_UPLINK", value_delimiter = ',')]
    #[arg(requires = "vm_bridge", value_parser = uplink)]
    vm_uplink: Vec<(String, String)>,
    /// A network into which the hook plugs VMs' cards, which needs CAP_NET_ADMIN. Repeat it for several
    #[arg(long, value_name = "NAME", env = "STILLPOINT_VM_NETWORK", value_delimiter = ',')]
    #[arg(requires = "vm_hook", value_parser = network)]
    vm_network: Vec<String>,
    /// A block device that VMs may have, or a folder of them such as /dev/vg0. Repeat it for several
    #[arg(long, value_name = "PATH", env = "STILLPOINT_VM_DEVICE", value_delimiter = ',')]
    #[arg(requires = "folders", value_parser = trimmed::<PathBuf>)]
    vm_device: Vec<PathBuf>,
    /// A program that is run with `prepare` before each VM arrives, and with `cleanup` after it
    #[arg(long, value_name = "FILE", env = "STILLPOINT_VM_HOOK", requires = "folders")]
    vm_hook: Option<PathBuf>,
    /// Run VMs with `kvm` or `tcg`, or not at all [default: kvm if the processor has it, else tcg]
    #[arg(long, value_name = "NAME", env = "STILLPOINT_VM_ACCELERATOR", value_parser = accelerator)]
    vm_accelerator: Option<Accelerator>,
    /// QEMU 10.0 or later [default: qemu-system-x86_64 on the PATH]
    #[arg(long, value_name = "FILE", env = "STILLPOINT_QEMU")]
    qemu: Option<PathBuf>,
}

impl VmFlags {
    /// The settings for its VMs' supervisors, and what it tells controllers. No VM may be given a
    /// file of the `private` folders, of which the last is the data folder.
    pub fn offer(self, private: &[&Path]) -> Result<Option<Trial>> {
        self.offer_by(private, resolve)
    }

    fn offer_by(self, private: &[&Path], resolve: Resolver) -> Result<Option<Trial>> {
        if self.vm_folder.is_empty() && self.local_folder.is_none() {
            return Ok(None);
        }
        let log = private.last().map(|data| data.join(HOOKS_LOG)).unwrap_or_default();
        let private = private.iter().map(|own| unless_hung(own, resolve));
        let private = private.collect::<std::io::Result<Vec<_>>>().map_err(Problem::invalid)?;
        let (mut folders, mut shared) = (Vec::new(), Vec::new());
        let mut admit = |flag: &str, folder: &Path, is_local: bool| {
            let refuse = |cause: &dyn std::fmt::Display| {
                Problem::invalid(format!("{flag} {}: {cause}", folder.display()))
            };
            let real = unless_hung(folder, resolve).map_err(|cause| refuse(&cause))?;
            let overlaps = |other: &&PathBuf| other.starts_with(&real) || real.starts_with(other);
            if let Some(own) = private.iter().find(overlaps) {
                return Err(refuse(&format!("it overlaps the host's own {}", own.display())));
            }
            // Else a VM could be given another's local disk as a shared one.
            if let Some(other) = shared.iter().find(overlaps).filter(|_| is_local) {
                return Err(refuse(&format!("it overlaps the --vm-folder {}", other.display())));
            }
            if Path::new(MARKS_ARE_IN).starts_with(&real) {
                return Err(refuse(&format!("it holds the host's own folder in {MARKS_ARE_IN}")));
            }
            shared.push(real);
            std::path::absolute(folder).map_err(|cause| refuse(&cause))
        };
        for folder in &self.vm_folder {
            folders.push(admit("--vm-folder", folder, false)?);
        }
        let local_folder =
            self.local_folder.map(|it| admit("--local-folder", &it, true)).transpose()?;
        if let Some(path) = self.vm_device.iter().find(|it| !it.to_str().is_some_and(is_device)) {
            return Err(Problem::invalid(format!(
                "--vm-device {}: it is not in /dev",
                path.display()
            )));
        }
        let hook =
            self.vm_hook.map(|it| admit_hook(&it, &shared, log.clone(), resolve)).transpose()?;
        let program = PathBuf::new();
        let bridges = self.vm_bridge.into_iter().collect();
        let uplinks = uplinks_of(&bridges, self.vm_uplink)?;
        let (devices, version) = (self.vm_device, String::new());
        let policy = Policy {
            program,
            folders,
            local_folder,
            bridges,
            uplinks,
            networks: self.vm_network.into_iter().collect(),
            accelerator: self.vm_accelerator,
            devices,
            hook,
            private,
            version,
        };
        let trial = Trial::run(self.qemu.unwrap_or(probe::PROGRAM.into()), policy, shared);
        trial.log();
        Ok(Some(trial))
    }
}

/// Where its folders lead now. The look mounts those that are mounted on demand.
pub fn real_folders(policy: &Policy) -> std::io::Result<Vec<PathBuf>> {
    policy.folders.iter().chain(&policy.local_folder).map(|it| unless_hung(it, resolve)).collect()
}

fn network(text: &str) -> Result<String, &'static str> {
    let name = Some(text.trim()).filter(|name| stillpoint_api::is_plain_name(name, 63));
    name.map(Into::into).ok_or("a network's name is 1 to 63 letters, digits, '-', '_' or '.'")
}

fn accelerator(text: &str) -> Result<Accelerator, &'static str> {
    serde_json::from_value(text.trim().into()).or(Err("it is kvm or tcg"))
}

fn uplink(text: &str) -> Result<(String, String), &'static str> {
    // The kernel's rule for an interface's name.
    let is_name = |it: &str| (1..=15).contains(&it.len()) && !it.contains([' ', '/', ':', '=']);
    let pair = stillpoint_api::labels::split(text).filter(|(_, port)| is_name(port));
    let (name, port) = pair.ok_or("write it as BRIDGE=PORT, or BRIDGE=none")?;
    Ok((bridge(name)?, port.into()))
}

fn uplinks_of(
    bridges: &BTreeSet<String>,
    pairs: Vec<(String, String)>,
) -> Result<BTreeMap<String, BTreeSet<String>>> {
    let mut uplinks = BTreeMap::<_, BTreeSet<_>>::new();
    pairs
        .into_iter()
        .for_each(|(bridge, port)| _ = uplinks.entry(bridge).or_default().insert(port));
    for (bridge, ports) in &mut uplinks {
        if !bridges.contains(bridge) {
            return Err(Problem::invalid(format!("--vm-uplink: {bridge} is no --vm-bridge")));
        } else if ports.remove("none") && !ports.is_empty() {
            return Err(Problem::invalid(format!(
                "--vm-uplink: {bridge} has both a port and none"
            )));
        }
    }
    Ok(uplinks)
}

fn admit_hook(
    program: &Path,
    folders: &[PathBuf],
    log: PathBuf,
    resolve: Resolver,
) -> Result<Hook> {
    let refuse = |cause: &dyn std::fmt::Display| {
        Problem::invalid(format!("--vm-hook {}: {cause}", program.display()))
    };
    let real = unless_hung(program, resolve).map_err(|cause| refuse(&cause))?;
    let program = std::path::absolute(program).map_err(|cause| refuse(&cause))?;
    if folders.iter().any(|folder| real.starts_with(folder) || program.starts_with(folder)) {
        return Err(refuse(&"it is in a folder of VMs, which could write it"));
    }
    rustix::fs::access(&program, rustix::fs::Access::EXEC_OK).map_err(|cause| refuse(&cause))?;
    Ok(Hook {
        program,
        log: std::path::absolute(log).map_err(|cause| refuse(&cause))?,
        notes: None,
    })
}

type Resolver = fn(&Path) -> std::io::Result<PathBuf>;

/// Storage that hangs must not keep the daemon down. The path then counts as written, and each VM's
/// supervisor looks again.
fn unless_hung(path: &Path, resolve: Resolver) -> std::io::Result<PathBuf> {
    let ((answer, answered), asked) = (mpsc::channel(), path.to_owned());
    drop(std::thread::Builder::new().spawn(move || answer.send(resolve(&asked))));
    answered.recv_timeout(STORAGE_ANSWERS_WITHIN).unwrap_or_else(|_| {
        tracing::warn!(folder = %path.display(), "the storage does not answer");
        std::path::absolute(path)
    })
}

/// Where a path leads, or will once its folders exist: shared storage may be mounted only later.
/// A part that cannot be read counts as written, since a host with a sick disk must still start.
fn resolve(path: &Path) -> std::io::Result<PathBuf> {
    const MOST_LINKS: usize = 40;
    let mut path = std::path::absolute(path)?;
    'links: for _ in 0..MOST_LINKS {
        let (mut real, mut rest) = (PathBuf::new(), path.components());
        while let Some(part) = rest.next() {
            if part == Component::ParentDir {
                real.pop();
            } else if let Ok(target) = real.join(part).read_link() {
                path = real.join(target).join(rest);
                continue 'links;
            } else {
                real.push(part);
            }
        }
        return Ok(real);
    }
    Err(rustix::io::Errno::LOOP.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vm_folder_holds_nothing_of_the_hosts_even_before_it_exists() {
        let root = tempfile::tempdir().unwrap();
        let path = |name: &str| root.path().join(name);
        std::fs::create_dir(path("real")).unwrap();
        std::os::unix::fs::symlink("real", path("link")).unwrap();
        std::os::unix::fs::symlink("later", path("dangling")).unwrap();
        let is_refused = |vms: &str, data: &str| {
            let qemu = Some(path("no-qemu"));
            let flags = VmFlags { vm_folder: vec![path(vms)], qemu, ..VmFlags::default() };
            flags.offer(&[&path(data)]).is_err()
        };
        assert!(is_refused("real", "real/data") && is_refused("real/vms", "real"));
        assert!(is_refused("link", "real/a/data") && is_refused("dangling", "later/data"));
        assert!(is_refused("vms", "absent/../vms/data") && is_refused("/dev/shm", "data"));
        assert!(!is_refused("real/vms", "real/data"));
    }

    #[test]
    fn an_uplink_that_could_not_count_is_refused() {
        let read = |texts: &[&str]| {
            let pairs = texts.iter().map(|text| uplink(text)).collect::<Result<_, _>>()?;
            uplinks_of(&["br0".into()].into(), pairs).map_err(|problem| problem.detail)
        };
        assert_eq!(read(&[" br0 = none"]), Ok([("br0".into(), [].into())].into()));
        for (texts, words) in [
            (&["eth0"][..], "BRIDGE=PORT"),
            (&["br0=eth0 eth1"], "BRIDGE=PORT"),
            (&["eth0=br0"], "eth0 is no --vm-bridge"),
            (&["br0=eth0", "br0=none"], "both"),
        ] {
            assert!(read(texts).unwrap_err().contains(words), "{texts:?}");
        }
    }

    #[test]
    fn a_local_folder_overlaps_no_other() {
        let refusal = |local: &str| {
            let (vm_folder, local_folder) = (vec!["/srv/vms".into()], Some(local.into()));
            let qemu = Some("/no/qemu".into());
            let flags = VmFlags { vm_folder, local_folder, qemu, ..VmFlags::default() };
            flags.offer(&[Path::new("/data")]).err().map(|problem| problem.detail)
        };
        assert!(refusal("/srv/vms/local").unwrap().contains("overlaps the --vm-folder"));
        assert!(refusal("/data/local").unwrap().contains("overlaps the host's own"));
        assert_eq!(refusal("/srv/local"), None);
    }

    #[test]
    fn storage_that_hangs_does_not_hold_up_the_offer() {
        let hang: Resolver = |path| {
            while path.starts_with("/hung") {
                std::thread::park();
            }
            Ok(path.into())
        };
        let (vm_folder, qemu) = (vec!["/hung/vms".into()], Some("/no/qemu".into()));
        let flags = VmFlags { vm_folder, qemu, ..VmFlags::default() };
        let (made, offer) = mpsc::channel();
        std::thread::spawn(move || drop(made.send(flags.offer_by(&[Path::new("/data")], hang))));
        let offer = offer.recv_timeout(Duration::from_secs(20)).expect("it waits for the storage");
        let Trial { policy, .. } = offer.unwrap().unwrap();
        assert_eq!(
            (policy.folders, policy.private),
            (vec!["/hung/vms".into()], vec!["/data".into()])
        );
    }
}
