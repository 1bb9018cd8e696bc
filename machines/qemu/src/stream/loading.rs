//! Makes up for what QEMU's stream drops, just before a QEMU loads the devices.

use std::io;

use super::{failed_requests, smram, write_cache};
use crate::process::qmp::Qmp;

/// What QEMU must be told first.
pub type Errand = fn(&mut Qmp) -> io::Result<()>;

/// An error says that no QEMU may load them.
pub fn prepare(devices: &mut [u8]) -> Result<Option<Errand>, String> {
    failed_requests::check_can_move(devices)?;
    write_cache::mend_ata(devices);
    Ok(smram::has_been_asked(devices).then_some(smram::ask))
}
