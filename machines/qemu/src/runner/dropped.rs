//! The runner's part in making up for what QEMU's stream drops, and what its reset keeps.

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_api::{DiskBus, MAX_DISK_BYTES};

use super::Runner;
use crate::definition::uncached::bus_of;
use crate::files::drive::Drive;
use crate::stream::{failed_requests, loading, write_cache};

/// A stopped vCPU is parked at once, unless it gets no core.
const PARKS_WITHIN: Duration = Duration::from_secs(3);

impl Runner<'_> {
    /// Ends the stream of a file, and returns once QEMU has loaded that or has failed to.
    pub fn load_devices(
        &mut self,
        mut inlet: UnixStream,
        mut devices: Vec<u8>,
    ) -> io::Result<Result<(), String>> {
        match loading::prepare(&mut devices) {
            Ok(errand) => errand.into_iter().try_for_each(|errand| errand(&mut self.qmp))?,
            Err(cause) => return Ok(Err(cause)),
        }
        // If QEMU takes no more, it says why by itself.
        let _ = (inlet.write_all(&devices), inlet.shutdown(Shutdown::Write));
        while self.is_loading {
            self.wait(None)?;
        }
        Ok(Ok(()))
    }

    pub(super) fn restore_caches(&mut self) -> io::Result<Result<(), String>> {
        let files = self.shared.files.lock().clone();
        write_cache::restore(&mut self.qmp, &files)
    }

    /// An ATA controller keeps a failed request through a reset, and then repeats it on other sectors.
    /// So it is repeated first, to nowhere. The guest never learns of that, and was promised nothing.
    ///
    /// Returns whether a reset may follow. That must wait while QEMU cannot have its images,
    /// and where no vCPU can be parked, until the real disk has taken the request.
    pub(super) fn end_failed_requests(&mut self) -> io::Result<bool> {
        let mut drives = self.shared.files.lock().drives.clone();
        drives.retain(|it| matches!(bus_of(it), DiskBus::Ide | DiskBus::Sata));
        if drives.is_empty() || !self.has_failed_on_ata()? {
            return Ok(true);
        } else if !self.ready_images()? {
            return Ok(false);
        }
        let mut undo = Vec::new();
        for drive in &drives {
            // A backup may have put its filter there, and the guest may have ejected the controller.
            let asked = json!({"path": drive.device, "property": "drive"});
            let Ok(own) = self.qmp.ask("qom-get", asked)? else { continue };
            let name = format!("{}-nowhere", drive.node);
            let nowhere = json!({"driver": "null-co", "node-name": name, "size": MAX_DISK_BYTES});
            self.qmp.call("blockdev-add", nowhere)?;
            self.qmp.call("qom-set", attachment(drive, json!(name)))?;
            undo.push(("qom-set", attachment(drive, own)));
            undo.push(("blockdev-del", json!({"node-name": name})));
        }
        let began = Instant::now();
        let is_parked = self.brake.park(&mut self.qmp, &|| began.elapsed() > PARKS_WITHIN);
        if !is_parked {
            // The guest will run for a moment, so it needs its real disks, and the right to run.
            for (command, arguments) in undo.drain(..) {
                self.qmp.call(command, arguments)?;
            }
            if self.pass.is_none() {
                return Ok(false);
            }
        }
        let has_run = self.have_images_taken("cont", json!({}))?;
        self.brake.stop(&mut self.qmp, &|| false)?;
        for (command, arguments) in undo {
            self.qmp.call(command, arguments)?;
        }
        // They are of the boot that is about to end.
        while self.qmp.next_event().is_some() {}
        Ok(has_run && (is_parked || !self.has_failed_on_ata()?))
    }

    fn has_failed_on_ata(&mut self) -> io::Result<bool> {
        // QEMU runs again only from these two. A request that fails within a stop leaves the second.
        let has_stopped_for_one = match self.status()?.as_str() {
            "io-error" => true,
            "paused" => false,
            _ => return Ok(false),
        };
        let devices = if self.has_ejected { None } else { self.save_devices()?.ok() };
        self.hear()?;
        Ok(devices.map_or(has_stopped_for_one, |it| failed_requests::on_ata(&it)))
    }
}

fn attachment(drive: &Drive, node: Value) -> Value {
    json!({"path": drive.device, "property": "drive", "value": node})
}
