//! Which of the daemon's capabilities reach its children. Each call acts on the calling thread, and
//! on those that it starts later.

use std::io;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

/// An import's supervisor reads the memory of libvirt's QEMU.
const TO_IMPORT: CapabilitySet = CapabilitySet::SYS_PTRACE.union(CapabilitySet::DAC_READ_SEARCH);

/// Those for a takeover are as good as root. Any others are the operator's gift to the hook.
pub fn keep_from_children() -> io::Result<()> {
    let mut sets = capabilities(None)?;
    // The ambient ones go with these.
    sets.inheritable.remove(TO_IMPORT | CapabilitySet::KILL);
    Ok(set_capabilities(None, sets)?)
}

/// A child that `spawn` starts can import a domain, if this process can.
#[cfg(feature = "driver")]
pub(crate) fn lending_to_import<T>(spawn: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let mut sets = capabilities(None)?;
    let lent = sets.permitted & TO_IMPORT;
    sets.inheritable |= lent;
    set_capabilities(None, sets)?;
    let raise = |one| rustix::thread::configure_capability_in_ambient_set(one, true);
    let child = lent.iter().try_for_each(raise).map_err(io::Error::from).and_then(|()| spawn());
    keep_from_children().and(child)
}

/// A guest's taps are made by now. Under `hidepid` the capability would hide it from its own user.
pub(crate) fn give_up_taps() {
    // If this fails, a scan still notices that something is hidden.
    let _ = capabilities(None).and_then(|mut sets| {
        for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
            set.remove(CapabilitySet::NET_ADMIN);
        }
        set_capabilities(None, sets)
    });
}
