//! Takes a running VM over from this machine's libvirt, and gives it back (P9).
//!
//! `import` and `export` give every refusal, and then write a `record`. The `driver` follows the
//! rules of `stillpoint_handoff::takeover` until that is gone, as does the next daemon's. It speaks
//! with `libvirt` by `rpc`, and with the kernel about libvirt's `process`. Meanwhile the domain's
//! `definition` cannot boot.

mod definition;
mod driver;
mod export;
mod import;
mod libvirt;
mod process;
mod record;
mod rpc;
mod steps;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::spawn;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::timeout;

use self::driver::Driver;
use self::libvirt::Libvirt;
pub use self::libvirt::libvirt_socket;
use self::record::Stored;
use crate::{Disk, Host, Platform};

const TURN_WITHIN: Duration = Duration::from_secs(60);
/// A disk that hangs must not keep down a daemon that has no dealings with libvirt.
const GLANCE: Duration = Duration::from_millis(300);

/// Held by the handoff that is under way.
#[derive(Default)]
pub struct Turns(Arc<Mutex<()>>);

type Turn = OwnedMutexGuard<()>;

impl Turns {
    async fn take(&self) -> Result<Turn> {
        timeout(TURN_WITHIN, self.0.clone().lock_owned()).await.map_err(|_| {
            Problem::new(Code::Overloaded, "another handoff with libvirt has yet to end there")
        })
    }
}

fn failed(cause: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Failed, cause)
}

/// The handoff that an earlier daemon has left. No guest may be adopted before that is known.
pub async fn unfinished(disk: &dyn Disk, machine: Option<&dyn Platform>) -> Result<Option<Stored>> {
    match machine.filter(|it| it.runtime_folder().is_some() && it.vms().is_some()) {
        None => Ok(None),
        Some(machine) if machine.libvirt_socket().is_some() => {
            Stored::read(disk).await.map_err(failed)
        }
        Some(_) => Ok(timeout(GLANCE, Stored::read(disk)).await.ok().and_then(|it| it.ok()?)),
    }
}

impl Host {
    pub(crate) fn resume_handoff(&self, stored: Stored) {
        let turn = self.takeovers.0.clone().try_lock_owned().expect("no call has been served");
        let mut registry = self.registry.lock();
        registry.with_libvirt = Some(stored.report());
        let ours = registry.copies_of(stored.guest.id).first();
        spawn(Driver::after_restart(self.shared(), stored, ours.cloned(), turn).run());
    }

    async fn open_libvirt(&self) -> Result<(Libvirt, PathBuf)> {
        let socket = self.config.platform.as_ref().and_then(|it| it.libvirt_socket());
        let unset = || Problem::invalid(format!("{} has no libvirt_uri", self.config.name));
        let socket = socket.ok_or_else(unset)?;
        Ok((Libvirt::open(socket).await?, socket.into()))
    }
}

impl From<rpc::Error> for Problem {
    fn from(error: rpc::Error) -> Self {
        failed(error)
    }
}
