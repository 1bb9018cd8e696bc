//! Keeps a guest from filling the storage through its serial log.
//!
//! The file is the operator's, so nothing is taken out of it. While it is full, only the console
//! gets what the guest prints.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::json;
use stillpoint_supervisor::server::thread;

use crate::definition::port::Port;
use crate::process::qmp::Qmp;

const FULL_BYTES: u64 = 256 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);
const NOTICE: &[u8] =
    b"\r\nstillpoint: this log is full, and goes on when it has been truncated\r\n";

pub struct Log {
    /// QEMU's name for the file.
    name: String,
    port: Arc<Port>,
    is_full: Arc<AtomicBool>,
    is_muted: bool,
}

impl Log {
    /// Watches the file from a thread of its own, since its storage may hang.
    pub fn watch(mut file: File, name: String, port: Arc<Port>) -> io::Result<Self> {
        let measure = |file: &File| file.metadata().map(|facts| facts.len() >= FULL_BYTES);
        let is_full = Arc::new(AtomicBool::new(measure(&file)?));
        let shared = Arc::downgrade(&is_full);
        thread("log").spawn(move || {
            while let Some(was_full) = shared.upgrade() {
                if let Ok(is_full) = measure(&file)
                    && !was_full.swap(is_full, Relaxed)
                    && is_full
                {
                    let _ = file.write_all(NOTICE);
                }
                drop(was_full);
                std::thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(Self { name, port, is_full, is_muted: false })
    }

    /// Call it often while the guest runs.
    pub fn tend(&mut self, qmp: &mut Qmp) -> io::Result<()> {
        let is_full = self.is_full.load(Relaxed);
        if is_full != self.is_muted {
            let backend = self.port.backend(Some(self.name.as_str()).filter(|_| !is_full));
            if qmp.ask("chardev-change", json!({"id": "serial", "backend": backend}))?.is_ok() {
                self.is_muted = is_full;
            }
        }
        Ok(())
    }
}
