//! What the names of QEMU's machine types say, and whose processor a guest sees.

use stillpoint_api::Accelerator;

const I440FX: &str = "pc-i440fx-";

/// The host's, if its guests see that in place of their model's.
pub(crate) fn vendor_under(accelerator: Accelerator) -> Option<String> {
    let leaf = std::arch::x86_64::__cpuid(0);
    let letters = [leaf.ebx, leaf.edx, leaf.ecx].map(u32::to_le_bytes).concat();
    (accelerator == Accelerator::Kvm).then(|| String::from_utf8_lossy(&letters).into())
}

/// Only a type with a version is the same machine under every QEMU.
pub(crate) fn version_of(name: &str) -> Option<(u32, u32)> {
    let version = name.strip_prefix("pc-q35-").or(name.strip_prefix(I440FX))?;
    let (major, minor) = version.split_once('.')?;
    Some((major.parse().ok()?, minor.parse().ok()?))
}

pub(crate) fn is_i440fx(machine_type: &str) -> bool {
    machine_type.starts_with(I440FX)
}
