//! QEMU's NBD server, on a socket that has no name, so that only this process can reach it.

use std::fs::Permissions;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use serde_json::{Value, json};

use super::nbd::{IsOver, Nbd};
use crate::board::errands::Errands;
use crate::process::qmp::refused;
use crate::stream::outgoing::DEEP_BYTES;

/// The one folder that every host can write, and that never hangs.
const BOUND_IN: &str = "/dev/shm";
const FIRST_PATIENCE: Duration = Duration::from_millis(25);

pub struct Exports<'a> {
    qemu: &'a Errands,
    door: OwnedFd,
    is_over: IsOver,
}

/// QEMU clears away an export in its own time, so no name is used twice.
pub fn new_name() -> String {
    static NAMES: AtomicU64 = AtomicU64::new(0);
    format!("stillpoint-{}", NAMES.fetch_add(1, Relaxed))
}

fn named(node: &str, mut options: Value) -> (String, Value) {
    let name = new_name();
    for (key, value) in [("type", "nbd"), ("id", &name), ("name", &name), ("node-name", node)] {
        options[key] = value.into();
    }
    (name, options)
}

impl<'a> Exports<'a> {
    pub fn start(qemu: &'a Errands, is_over: IsOver) -> io::Result<Self> {
        let private = Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().permissions(private).tempdir_in(BOUND_IN)?;
        let path = folder.path().join("nbd");
        let listener = UnixListener::bind(&path)?;
        let door = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        drop(folder);
        qemu.run(move |qmp| qmp.store("nbd", listener))?;
        qemu.call("nbd-server-start", json!({"addr": {"type": "fd", "data": {"str": "nbd"}}}))?;
        Ok(Self { qemu, door, is_over })
    }

    /// Returns the export's name.
    pub fn add(&self, node: &str, options: Value) -> io::Result<String> {
        let (name, options) = named(node, options);
        self.qemu.call_draining(&*self.is_over, "block-export-add", options).map(|_| name)
    }

    /// Puts an export of each node in place of an earlier one, all under one hold of the guest.
    /// Returns their names, and for how long that was. Close the earlier ones' connections first.
    pub fn replace(&self, all: Vec<(&str, &str, Value)>) -> io::Result<(Vec<String>, Duration)> {
        let (mut names, mut commands) = (Vec::new(), Vec::new());
        for (earlier, node, options) in all {
            let (name, options) = named(node, options);
            names.push(name);
            commands.push(("block-export-add", options));
            commands.push(("block-export-del", json!({"id": earlier, "mode": "hard"})));
        }
        let (done, held) = self.qemu.run_draining(&*self.is_over, move |qmp| {
            for (command, arguments) in commands {
                if let Err(cause) = qmp.ask(command, arguments)? {
                    return Ok(Err(refused(command, &cause)));
                }
            }
            Ok(Ok(()))
        })?;
        done.map(|()| (names, held))
    }

    /// QEMU spins in a drain of its disks for as long as a connection is open that was made during
    /// it. So the runner makes it, and cannot stop the guest meanwhile. But a guest that reboots drains
    /// them too. So it is made anew, with more patience, until QEMU answers just afterwards.
    pub fn dial(&self, export: (&str, u64), context: Option<&str>) -> io::Result<Nbd> {
        let mut patience = FIRST_PATIENCE;
        loop {
            let socket = UnixStream::connect(format!("/proc/self/fd/{}", self.door.as_raw_fd()))?;
            _ = rustix::net::sockopt::set_socket_send_buffer_size(&socket, DEEP_BYTES);
            let (name, bytes) = (export.0.to_owned(), export.1);
            let (context, is_over) = (context.map(str::to_owned), self.is_over.clone());
            let open = move || Nbd::open(socket, (&name, bytes), context.as_deref(), is_over);
            let mut nbd = self.qemu.run(|_| Ok(open()))??;
            nbd.turn = self.qemu.brake().turn.clone();
            let answer = self.qemu.post(|qmp| qmp.call("query-status", json!({})));
            if answer.recv_timeout(patience).is_ok() {
                return Ok(nbd);
            }
            drop(nbd);
            patience *= 2;
        }
    }

    /// Close every connection first, since QEMU waits for its replies to be read.
    pub fn stop(&self) -> io::Result<()> {
        self.qemu.call_draining(&|| false, "nbd-server-stop", json!({})).map(drop)
    }
}
