//! Keeps a VM from booting on a local folder that has gone back in time since its start.
//!
//! The daemon checks the folder at the start. But a hold can put the boot off, and then end without it.

use std::io::{self, Error};

use serde::Deserialize;
use stillpoint_handoff::disks::Tenants;
use stillpoint_machine::FolderDate;
use stillpoint_runstate::RunState;

use crate::board::Shared;
use crate::files::{self, Access, Policy};

/// The part of the daemon's note that has the date.
#[derive(Deserialize)]
struct Note {
    label: Label,
}

#[derive(Deserialize)]
struct Label {
    #[serde(default)]
    tenants: Tenants,
}

/// Call it once the VM's files are open.
pub fn check(shared: &Shared, policy: &Policy) -> io::Result<()> {
    let is_started = shared.control.with(|it| it.state().run_state() != RunState::Stopped);
    let date = shared.board.lock().folder_date.clone().filter(|_| is_started);
    let Some(FolderDate { note, tenant }) = date else { return Ok(()) };
    let read = || -> io::Result<Note> {
        let text = io::read_to_string(files::open(policy, &note, Access::Read)?)?;
        Ok(serde_json::from_str(&text)?)
    };
    let found = read().map_err(|cause| Error::other(format!("cannot read {note}: {cause}")))?;
    match found.label.tenants.of(tenant.guest) {
        Some(noted) if noted.or_later(Some(tenant)) == noted => Ok(()),
        _ => Err(Error::other("the local folder has been put back since the VM was started")),
    }
}
