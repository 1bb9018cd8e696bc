//! Whether this host relies on its kernel's log of VMs' writes. One missed write ends that, until
//! the operator names the migration in which it was missed.

use std::sync::Arc;

use stillpoint_api::{QemuOffer, Vm};
use stillpoint_handoff::AttemptId;
use stillpoint_machine::Shape;
use tracing::error;

use crate::Host;

impl Host {
    /// Adds a miss to what the trial has found.
    pub(crate) fn with_misses(&self, mut offer: Arc<QemuOffer>) -> Arc<QemuOffer> {
        if let Some(migration) = self.standing_miss() {
            Arc::make_mut(&mut offer).write_log.missed_in = Some(migration);
        }
        offer
    }

    fn standing_miss(&self) -> Option<String> {
        let missed_in = self.registry.lock().notes.log_missed_in?.to_string();
        let excused = self.config.platform.as_ref().and_then(|it| it.trusts_log_after());
        (excused != Some(&missed_in)).then_some(missed_in)
    }

    /// Each final pause asks anew, since another move may have found a miss.
    pub(super) fn trust_in_log_for(
        &self,
        guest: &Shape,
    ) -> impl Fn() -> bool + Send + Sync + use<> {
        let (host, vm) = (self.shared(), Vm::shown(&guest.machine).unwrap_or_default());
        move || host.qemu().is_some_and(|offer| offer.write_log.distrust_for(&vm).is_none())
    }

    pub(super) fn distrust_log(&self, missed_in: AttemptId) {
        // Each change of the problem's words is a write to the ledger, so the first miss stands.
        let is_known = self.registry.lock().notes.log_missed_in == Some(missed_in);
        if !is_known && self.standing_miss().is_none() {
            error!(migration = %missed_in, "the kernel's log has missed a VM's write");
            self.note(|notes| notes.log_missed_in = Some(missed_in));
            self.keep_in_memory();
            self.beat_now.notify_one();
        }
    }
}
