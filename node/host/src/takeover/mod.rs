//! Takes a running VM over from this machine's libvirt, and gives it back (P9).
//!
//! `import` and `export` give every refusal, and then write a `record`. The `driver` follows the
//! rules of `stillpoint_handoff::takeover` until that is gone, as does the next daemon's. It speaks
//! with `libvirt` by `rpc`, and with the kernel about libvirt's `process`. Meanwhile the domain's
//! `definition` cannot boot.

mod dates;
mod definition;
mod driver;
mod export;
mod import;
mod libvirt;
mod process;
mod record;
mod rpc;
mod steps;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::spawn;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::timeout;
use tracing::warn;

use self::driver::Driver;
use self::libvirt::Libvirt;
pub use self::libvirt::libvirt_socket;
use self::record::{Course, Stored};
use crate::{Disk, Host, Platform};

const TURN_WITHIN: Duration = Duration::from_secs(60);
/// A disk that hangs must not keep down a daemon that has no dealings with libvirt.
const GLANCE: Duration = Duration::from_millis(300);
const READS_WITHIN: Duration = Duration::from_secs(5);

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

/// It is there from before a record is written until that is gone, or the machine boots.
fn sign_of_handoff(machine: Option<&dyn Platform>) -> Option<PathBuf> {
    Some(machine?.runtime_folder()?.join("with-libvirt"))
}

/// The handoff that an earlier daemon has left. No guest may be adopted before that is known. One
/// from before the machine's boot has no copy left, and its bar keeps libvirt from booting a second.
pub async fn unfinished(
    disk: &dyn Disk,
    machine: Option<&dyn Platform>,
) -> Result<Option<(Stored, Course)>> {
    let Some(sign) = sign_of_handoff(machine.filter(|it| it.vms().is_some())) else {
        return Ok(None);
    };
    if machine.is_some_and(|it| it.libvirt_socket().is_none()) {
        return Ok(timeout(GLANCE, Stored::read(disk)).await.ok().and_then(|it| it.ok()?));
    } else if sign.try_exists().unwrap_or(true) {
        return Stored::read(disk).await.map_err(failed);
    }
    let read = timeout(READS_WITHIN, Stored::read(disk)).await.map_err(io::Error::from).flatten();
    Ok(read.inspect_err(|cause| warn!(%cause, "no handoff with libvirt is resumed")).ok().flatten())
}

impl Host {
    async fn begin_handoff(&self, stored: &Stored, course: &Course) -> io::Result<()> {
        if Stored::read(&*self.disk).await?.is_some() {
            return Err(io::Error::other("it has an earlier one; restart its daemon"));
        }
        self.runtime_files.remove(dates::FILE);
        self.sign_handoff()?;
        let written = stored.write(&*self.disk, course).await;
        if written.is_err() {
            let _ = self.remove_handoff().await;
        }
        written
    }

    fn sign_handoff(&self) -> io::Result<()> {
        sign_of_handoff(self.config.platform.as_deref()).map_or(Ok(()), |it| std::fs::write(it, ""))
    }

    async fn remove_handoff(&self) -> io::Result<()> {
        Stored::remove(&*self.disk).await?;
        self.runtime_files.remove(dates::FILE);
        let _ = sign_of_handoff(self.config.platform.as_deref()).map(std::fs::remove_file);
        Ok(())
    }

    pub(crate) fn resume_handoff(&self, (stored, course): (Stored, Course)) {
        let turn = self.takeovers.0.clone().try_lock_owned().expect("no call has been served");
        let _ = self.sign_handoff();
        let mut registry = self.registry.lock();
        registry.with_libvirt = (!course.is_over).then(|| stored.report());
        let ours = registry.copies_of(stored.guest.id).first();
        spawn(Driver::after_restart(self.shared(), (stored, course), ours.cloned(), turn).run());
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
