//! The runner's part in slowing a guest. QEMU's own throttle is the last resort.

use std::io;

use serde_json::json;

use super::Runner;
use crate::process::vcpus::Vcpus;

impl Runner<'_> {
    /// Of a QEMU that has just been started.
    pub fn find_vcpus(&mut self, qemu: u32) -> io::Result<()> {
        Vcpus::find(&mut self.qmp, qemu).map(|vcpus| self.shared.signals.throttle.use_on(vcpus))
    }

    /// Just before a stream begins.
    pub(super) fn prepare_throttle(&mut self) -> io::Result<()> {
        if !self.shared.signals.throttle.can_slice() {
            return self.slow_down(0);
        }
        // It would also read the log every 5 s, for which the vCPUs wait behind the stream. This
        // is refused only while an earlier stream lingers, which has had the same.
        let off = json!({"capabilities": [{"capability": "auto-converge", "state": false}]});
        self.qmp.ask("migrate-set-capabilities", off).map(drop)
    }

    /// QEMU's throttle cannot be switched while a stream goes, but it can be held to one figure.
    pub(super) fn slow_down(&mut self, percent: u8) -> io::Result<()> {
        let percent = percent.clamp(1, 99);
        let limits = json!({"cpu-throttle-initial": percent, "max-cpu-throttle": percent});
        self.qmp.call("migrate-set-parameters", limits).map(drop)
    }
}
