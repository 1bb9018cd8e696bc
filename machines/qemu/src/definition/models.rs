//! What the names of QEMU's machine types say, and whose processor a guest sees.

use stillpoint_api::Accelerator;
pub(crate) use stillpoint_api::is_i440fx;

/// The host's, if its guests see that in place of their model's.
pub(crate) fn vendor_under(accelerator: Accelerator) -> Option<String> {
    let leaf = std::arch::x86_64::__cpuid(0);
    let letters = [leaf.ebx, leaf.edx, leaf.ecx].map(u32::to_le_bytes).concat();
    (accelerator == Accelerator::Kvm).then(|| String::from_utf8_lossy(&letters).into())
}

/// Only a type with a version is the same machine under every QEMU. A distribution has its own, such
/// as `rhel10.0.0` or `noble`.
pub(crate) fn edition_of(name: &str) -> Option<&str> {
    name.strip_prefix("pc-q35-").or(name.strip_prefix("pc-i440fx-"))
}

fn numbers_in(edition: &str) -> Option<(u32, u32)> {
    let mut numbers = edition.split('.').map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}

/// None for a distribution's own type.
pub(crate) fn version_of(name: &str) -> Option<(u32, u32)> {
    numbers_in(edition_of(name)?)
}

/// The first is what a new VM gets: QEMU's newest q35, or Red Hat's, whose QEMU has no others.
pub(crate) fn rank_of(name: &str) -> impl Ord + use<> {
    let red_hats = edition_of(name).and_then(|it| numbers_in(it.strip_prefix("rhel")?));
    (is_i440fx(name), std::cmp::Reverse((version_of(name), red_hats)))
}
