//! Carries calls on a VM's backups to its process, which keeps them.

use std::sync::Arc;

use stillpoint_api::{Backup, BackupCall, Code, ImagePiece, Problem, Result, Uploaded};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{MachineError, Pipe};
use stillpoint_protocol::COMMAND_BUDGET;
use tokio::time::Instant;

use crate::Host;

impl Host {
    /// With a `disk`, it also opens the file of that.
    pub(crate) async fn call_backup(
        &self,
        guest: GuestId,
        (call, disk): (BackupCall, Option<&str>),
        deadline: Instant,
    ) -> Result<(Backup, Option<Arc<dyn Pipe>>)> {
        if matches!(call, BackupCall::Begin(_)) || disk.is_some() {
            self.check_threads_to_back_up()?;
        }
        let call = &serde_json::json!(call).to_string();
        let answer = self.at_owner(guest, deadline, |copy| async move {
            if copy.machine.shape().machine.is_none() {
                return Err(MachineError::Invalid("only a real VM has disks to back up".into()));
            }
            match copy.machine.backup(call, disk).await {
                Err(MachineError::Unsupported(_)) => Ok(None),
                answer => answer.map(Some),
            }
        });
        let Some((answer, pipe)) = answer.await? else {
            let detail = "the VM's process is of a release without backups; a move renews it";
            return Err(Problem::new(Code::NotReady, detail));
        };
        let answer = serde_json::from_str::<Result<Backup>>(&answer);
        let backup = answer.map_err(|cause| Problem::new(Code::Failed, cause))??;
        Ok((Backup { host: self.config.name.clone(), ..backup }, pipe.map(Arc::from)))
    }

    pub async fn open_backup(&self, guest_id: &str, id: &str, disk: &str) -> Result<Arc<dyn Pipe>> {
        let guest = guest_id.parse().map_err(|_| Problem::invalid("that is no guest's id"))?;
        let (call, soon) = (BackupCall::Show(id.into()), Instant::now() + COMMAND_BUDGET);
        let (_, pipe) = self.call_backup(guest, (call, Some(disk)), soon).await?;
        pipe.ok_or_else(|| Problem::new(Code::Failed, "the VM's process has sent no file"))
    }

    pub(crate) async fn store_piece(&self, piece: ImagePiece) -> Result<Uploaded> {
        let lacks = || Problem::new(Code::NoCapacity, format!("{} runs no VMs", self.config.name));
        self.free_path_for_upload(&piece.path).await?;
        let path = piece.path.clone();
        let uploaded = self.vms().ok_or_else(lacks)?.store_piece(piece).await?;
        if uploaded.stored {
            // The image is whole and of use, even unlisted.
            let _ = self.note_upload(&path).await;
        }
        Ok(uploaded)
    }
}
