//! Saves the last whole copy of a guest, so that its process can be ended.

use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result, Snapshot, snapshot_id};
use stillpoint_machine::snapshot::{Rescue, Verifier};
use stillpoint_machine::{Machine, MachineError, Purpose};
use stillpoint_runstate::{AttemptId, Refusal, Tenure, Ticket};
use tokio::time::timeout;
use tracing::warn;

use super::draft::{CaptureError, unless_stalled};
use super::{FileName, SnapshotStore};
use crate::{Host, problem_of};

const READ_BYTES: usize = 1 << 20;
pub(super) const RESCUED_ATTEMPTS: &str = "rescued-attempts.json";
/// Well within the time that anybody waits for this host's word on an attempt.
pub(super) const LIST_PATIENCE: Duration = Duration::from_millis(250);

/// Asks only what every build's guest process can answer, sealed or arrived.
async fn read_state(machine: &dyn Machine, ticket: &Ticket) -> Result<Rescue, MachineError> {
    let state = machine.status().await?.state;
    if !matches!(&state.tenure, Tenure::Sealed(its) | Tenure::Arrived(its) if its == ticket) {
        return Err(Refusal::WrongAttempt.into());
    }
    let (history, ahead) = (machine.history().await?, machine.save_ahead(0).await?);
    Ok(Rescue { ticket: ticket.clone(), state, history, ahead })
}

impl SnapshotStore {
    async fn rescues_of(&self, attempt: AttemptId) -> Result<impl Iterator<Item = FileName>> {
        Ok(self.files().await?.into_iter().filter(move |file| file.attempt == Some(attempt)))
    }

    /// It only grows, so a listing that ends late takes nothing away.
    pub(super) fn note_rescued_attempts(&self, files: &[FileName]) {
        let mut known = self.rescued_attempts.lock();
        let before = known.as_ref().map(BTreeSet::len);
        let known = known.get_or_insert_default();
        known.extend(files.iter().filter_map(|file| file.attempt));
        if before != Some(known.len()) {
            let _ = self.runtime_files.write(RESCUED_ATTEMPTS, known);
        }
    }

    /// Reads the whole file back from the disk itself. Only the inner error proves any damage.
    async fn verify(&self, name: &str) -> io::Result<io::Result<()>> {
        self.disk.write_through(name).await?;
        let (mut verifier, mut offset) = (Verifier::default(), 0);
        loop {
            let bytes = self.disk.read(name, offset, READ_BYTES).await?;
            if let damage @ Err(_) = verifier.add(&bytes) {
                return Ok(damage);
            }
            offset += bytes.len() as u64;
            if bytes.len() < READ_BYTES {
                return Ok(verifier.finish());
            }
        }
    }
}

impl Host {
    /// Saves a sealed source or an arrived destination. Returns once the file is durable, and has
    /// been read back and verified. A repeat verifies the same file again.
    pub async fn rescue(
        &self,
        machine: &dyn Machine,
        ticket: &Ticket,
        purpose: Purpose,
    ) -> Result<Snapshot> {
        let store = &self.snapshots;
        let alone = Arc::new(store.rescuing.clone().lock_owned().await);
        let rescue = unless_stalled(read_state(machine, ticket)).await.map_err(problem_of)?;
        let epoch = rescue.state.epoch;
        let id = snapshot_id(&self.config.name, &machine.shape().id.to_string(), epoch);
        let file = FileName { id, attempt: Some(ticket.attempt) };
        store.mention(file.text());
        // Nothing that may be whole is removed before its successor is durable.
        let mut earlier = Vec::from_iter(store.rescues_of(ticket.attempt).await?);
        let has_own = earlier.extract_if(.., |it| *it == file).count() > 0;
        let remove_earlier = async || {
            for other in &earlier {
                store.remove(other).await?;
            }
            Ok::<_, Problem>(())
        };
        if has_own
            && let Ok(Ok(())) = store.verify(&file.text()).await
            && let Some((snapshot, _)) = store.open(&file).await?
        {
            remove_earlier().await?;
            store.look_for_rescues().await;
            return Ok(snapshot);
        }

        let write = async |damage| {
            let slot =
                store.reserve()?.with_buffer(&*self.hypervisor, machine.shape().memory_bytes);
            let mut draft = slot.await.begin(file.id.clone());
            (draft.rescue, draft.guard) = (Some(rescue.clone()), Some(alone.clone()));
            (draft.damage, draft.purpose) = (damage, purpose);
            Ok::<_, Problem>(match draft.capture(machine, epoch).await {
                Ok(()) => draft.commit().await,
                Err(error) => Err(error),
            })
        };
        let mut written = write(None).await?;
        // If a second reading agrees, the damage is in the guest, and the file loses nothing of it.
        if let Err(error @ CaptureError::Damaged { found, .. }) = &written {
            warn!(guest = machine.shape().name, %error, "saving a last copy as it is");
            written = write(Some(*found)).await?;
        }
        let snapshot = written.map_err(|error| error.into_problem(problem_of))?;
        let verdict = store.verify(&file.text()).await;
        if let Ok(Err(_)) = verdict {
            store.remove(&file).await?;
        }
        if let Err(error) = verdict.flatten() {
            let detail = format!("{} did not read back as it was written: {error}", snapshot.path);
            return Err(Problem::new(Code::Failed, detail));
        }
        remove_earlier().await?;
        store.look_for_rescues().await;
        warn!(guest = snapshot.guest, snapshot = snapshot.id, "saved the last copy of a guest");
        Ok(snapshot)
    }

    /// The id of the snapshot that has the copy of an attempt without a mark. None only if the
    /// folder has been read in this boot: a rescue that was made since then has its mark.
    pub async fn rescue_of(&self, attempt: AttemptId) -> Result<Option<String>> {
        let store = &self.snapshots;
        let had_none =
            store.rescued_attempts.lock().as_ref().is_some_and(|it| !it.contains(&attempt));
        let mut listing = pin!(store.rescues_of(attempt));
        let mut files = match timeout(LIST_PATIENCE, &mut listing).await {
            Ok(Err(_)) | Err(_) if had_none => return Ok(None),
            Ok(listed) => listed?,
            Err(_) => listing.await?,
        };
        Ok(files.next().map(|file| file.id))
    }

    /// For a copy that goes on by itself after all.
    pub async fn discard_rescue(&self, attempt: AttemptId) -> Result<()> {
        let _alone = self.snapshots.rescuing.lock().await;
        for file in self.snapshots.rescues_of(attempt).await? {
            self.snapshots.remove(&file).await?;
        }
        Ok(())
    }
}
