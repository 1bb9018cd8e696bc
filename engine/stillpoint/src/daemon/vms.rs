//! What a host allows real VMs.

use std::path::{Path, PathBuf};

use clap::Args;
use stillpoint_api::{Problem, QemuOffer, Result};
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::probe;

#[derive(Args)]
pub struct VmFlags {
    /// A folder that VMs' files may be in. Without one it runs no VMs. Repeat it for several
    #[arg(long, value_name = "DIR", env = "STILLPOINT_VM_FOLDER")]
    vm_folder: Vec<PathBuf>,
    /// A bridge that VMs may join, which needs CAP_NET_ADMIN. Repeat it for several
    #[arg(long, value_name = "NAME", env = "STILLPOINT_VM_BRIDGE", value_delimiter = ',')]
    #[arg(requires = "vm_folder")]
    vm_bridge: Vec<String>,
    /// QEMU 10.0 or later [default: qemu-system-x86_64 on the PATH]
    #[arg(long, value_name = "FILE", env = "STILLPOINT_QEMU")]
    qemu: Option<PathBuf>,
}

impl VmFlags {
    /// The settings for its VMs' supervisors, and what it tells controllers. No VM may be given a
    /// file of the `private` folders.
    pub fn offer(self, private: &[&Path]) -> Result<Option<(String, QemuOffer)>> {
        if self.vm_folder.is_empty() {
            return Ok(None);
        }
        let mut folders = Vec::new();
        for folder in self.vm_folder {
            let refuse = |cause: &dyn std::fmt::Display| {
                Problem::invalid(format!("--vm-folder {}: {cause}", folder.display()))
            };
            if let Some(own) = private.iter().find(|own| overlap(own, &folder)) {
                return Err(refuse(&format!("it overlaps the host's own {}", own.display())));
            }
            folders.push(std::path::absolute(&folder).map_err(|cause| refuse(&cause))?);
        }
        let program = probe::locate(&self.qemu.unwrap_or(probe::PROGRAM.into()));
        let policy = Policy { program, folders, bridges: self.vm_bridge.into_iter().collect() };
        let offer = probe::offer(&policy);
        match &offer.unusable {
            Some(cause) => tracing::warn!(cause, "this host takes no VMs"),
            None => tracing::info!(offer.version, ?offer.accelerator, "this host takes VMs"),
        }
        Ok(Some((serde_json::to_string(&policy).map_err(Problem::invalid)?, offer)))
    }
}

/// Shared storage may be mounted only later, so a folder need not exist yet.
fn overlap(a: &Path, b: &Path) -> bool {
    let both = a.canonicalize().and_then(|a| Ok((a, b.canonicalize()?)));
    both.is_ok_and(|(a, b)| a.starts_with(&b) || b.starts_with(&a))
}
