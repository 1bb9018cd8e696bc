//! The bases that moves have brought here.

use stillpoint_api::{Code, Problem, Result, Vm};
use stillpoint_protocol::{BaseReport, CopyReport};

use crate::Host;

/// They are in the host's record. Any others are listed as these go.
const MOST_LISTED: usize = 256;

impl Host {
    pub(super) async fn brought_bases(&self) -> Vec<BaseReport> {
        let Some(files) = self.vm_files() else { return Vec::new() };
        let mut bases = files.brought_bases().await.unwrap_or_default();
        bases.sort_by_key(|base| base.is_in_use);
        bases.truncate(MOST_LISTED);
        bases
    }

    pub(crate) async fn look_at_base(&self, path: String) -> Result<Option<BaseReport>> {
        let Some(files) = self.vm_files() else { return Ok(None) };
        files.look_at_base(path).await.map_err(|cause| self.unusable_folder(cause))
    }

    pub(crate) async fn remove_base(&self, base: BaseReport) -> Result<()> {
        let refusal = |cause: &dyn std::fmt::Display| {
            Problem::new(
                Code::NotReady,
                format!("{} keeps {}: {cause}", self.config.name, base.path),
            )
        };
        let needs_it = |copy: &CopyReport| {
            let vm = Vm::shown(&copy.guest.machine).unwrap_or_default();
            vm.local_bases().any(|it| it.path == base.path)
        };
        if let Some(clone) = self.registry.lock().reports().find(needs_it) {
            return Err(refusal(&format_args!("it is a base of {}", clone.guest.name)));
        }
        let files = self.vm_files().ok_or_else(|| refusal(&"it runs no VMs"))?;
        files.remove_base(base.clone()).await.map_err(|cause| refusal(&cause))?;
        tracing::info!(path = base.path, "a base that no VM needs here is removed");
        self.local_disks.measure_now.notify_one();
        Ok(())
    }
}
