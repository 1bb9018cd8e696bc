//! The host that keeps a rescue decides which recovery may start it.
//!
//! A recovery claims the rescue, only while it shows on its own host as a process of that guest.
//! So once a controller has read the claim here, and then found no process anywhere, that recovery
//! is over, and the next may replace its claim. Nothing is used up by a guest that dies as it starts.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, HostProblem, Problem, Result, snapshot_host};
use stillpoint_handoff::{AttemptId, GuestId, Ticket};
use stillpoint_protocol::{Attempt, Chunk, Recovery, RescueReport, Traces};
use stillpoint_runstate::is_same_recovery;
use tokio::time::{sleep, timeout};

use super::rescue::LIST_PATIENCE;
use super::{FileName, SnapshotStore, missing, unless_absent};
use crate::Host;
use crate::copy::facts_of;

/// Small, since other calls between the two hosts wait behind it.
pub const CHUNK_BYTES: usize = 256 << 10;
const LAST_READ: &str = "rescues.json";
/// There while the folder is known to have no rescue, for a daemon that starts on a dead disk.
const HAS_NONE: &str = "no-rescues.json";
/// Within the time for which a controller waits, so that it learns the cause.
const DISK_PATIENCE: Duration = Duration::from_millis(2500);
const FIRST_LOOK: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_secs(30);
const LOOK_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// What a host knows of one guest's recoveries. It is kept for good, and not among the notes,
/// since it must be durable before anybody acts on it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Record {
    claim: Option<Recovery>,
    outdated_below: u64,
    recovered_by: Option<String>,
}

impl Record {
    fn claimed(&self) -> u64 {
        self.claim.as_ref().map_or(0, |claim| claim.generation)
    }
}

fn is_rescue(name: &str) -> bool {
    name.ends_with(".rescue")
}

fn record_name(guest: GuestId) -> String {
    format!("{guest}.recoveries")
}

impl SnapshotStore {
    async fn record_of(&self, guest: GuestId) -> Result<Record> {
        let name = record_name(guest);
        let read = async {
            let bytes = unless_absent(self.disk.read(&name, 0, usize::MAX).await)?;
            let record = bytes.map_or(Ok(Record::default()), |it| serde_json::from_slice(&it));
            record.map_err(|damage| io::Error::new(io::ErrorKind::InvalidData, damage))
        };
        read.await.map_err(|error| self.unreadable(&name, error))
    }

    /// Returns once the change is durable.
    async fn amend(
        &self,
        guest: GuestId,
        change: impl FnOnce(&mut Record) -> Result<()>,
    ) -> Result<()> {
        let _alone = self.amending.lock().await;
        let mut record = self.record_of(guest).await?;
        change(&mut record)?;
        self.write_record(guest, record).await
    }

    async fn write_record(&self, guest: GuestId, record: Record) -> Result<()> {
        let name = record_name(guest);
        self.mention(name.clone());
        let write = async { self.disk.write(&name, serde_json::to_vec(&record)?).await };
        write.await.map_err(|error| {
            Problem::new(Code::Failed, format!("cannot write {}: {error}", self.disk.path(&name)))
        })
    }

    pub(super) fn mention(&self, name: String) {
        let (_, names) = &mut *self.mentions.lock();
        if is_rescue(&name) {
            self.runtime_files.remove(HAS_NONE);
        }
        names.insert(name);
    }

    /// They only grow, so a listing that ends late takes nothing away.
    pub(super) fn note_mentions<'a>(&self, folder: impl Iterator<Item = &'a String>) {
        let (was_read, names) = &mut *self.mentions.lock();
        let is_ours = |name: &&String| is_rescue(name) || name.ends_with(".recoveries");
        names.extend(folder.filter(is_ours).cloned());
        if names.iter().any(|name| is_rescue(name)) {
            self.runtime_files.remove(HAS_NONE);
        } else if !*was_read {
            let _ = self.runtime_files.write(HAS_NONE, &true);
        }
        *was_read = true;
    }

    /// Also those that have had one, or have only a record of their recoveries.
    pub async fn guests_with_rescues(&self) -> Result<Vec<GuestId>> {
        let listed = timeout(LIST_PATIENCE, self.files()).await;
        listed.map_err(|_| Problem::invalid("its disk does not answer")).flatten()?;
        let (_, names) = &*self.mentions.lock();
        Ok(names.iter().flat_map(|it| it.split('.')).filter_map(|it| it.parse().ok()).collect())
    }

    fn has_no_file_of(&self, guest: GuestId) -> bool {
        let ((was_read, names), guest) = (&*self.mentions.lock(), guest.to_string());
        *was_read && !names.iter().any(|name| name.contains(&guest))
    }

    /// Also returns whether the guest is neither suspended nor shut down in it.
    async fn report_of(&self, file: &FileName) -> Result<Option<(RescueReport, bool)>> {
        let Some((_, header)) = self.open(file).await? else { return Ok(None) };
        let (snapshot, guest, epoch) = (file.id.clone(), facts_of(&header.shape), header.epoch);
        let Some(rescue) = header.rescue else { return Ok(None) };
        let (Ticket { from, to, generation, .. }, stops) = (rescue.ticket, rescue.state.stops());
        let is_awake = stops.suspended_at.is_none() && !stops.is_off();
        let lost_with = [from, to].into_iter().find(|it| snapshot_host(&snapshot) != Some(it));
        Ok(Some((RescueReport { snapshot, guest, generation, epoch, lost_with }, is_awake)))
    }

    /// An ordinary snapshot is not opened, so its damage is no obstacle.
    async fn read_rescues_of(&self, guest: GuestId) -> Result<(Vec<RescueReport>, bool, Record)> {
        let (id, mut rescues) = (guest.to_string(), Vec::new());
        for file in self.files().await? {
            if file.attempt.is_some() && file.id.contains(&id) {
                rescues.extend(self.report_of(&file).await?);
            }
        }
        let record = self.record_of(guest).await?;
        rescues.retain(|(rescue, _)| rescue.generation >= record.outdated_below);
        let are_awake = !rescues.is_empty() && rescues.iter().all(|(_, is_awake)| *is_awake);
        let rescues = rescues.into_iter().map(|(it, _)| RescueReport { lost_with: None, ..it });
        Ok((rescues.collect(), are_awake, record))
    }

    /// Also returns what is damaged. Such a rescue hides no other, and is reported as it was last
    /// read in this boot: no recovery relies on that.
    async fn read_rescues(&self) -> Result<(Vec<RescueReport>, Vec<String>)> {
        let before: Vec<RescueReport> = self.runtime_files.recall(LAST_READ).unwrap_or_default();
        let (mut rescues, mut damage) = (Vec::new(), Vec::new());
        for file in self.files().await?.into_iter().filter(|file| file.attempt.is_some()) {
            let (rescue, mut fault) = match self.report_of(&file).await {
                Err(fault) if !fault.retryable => {
                    (before.iter().find(|it| it.snapshot == file.id).cloned(), Some(fault))
                }
                read => (read?.map(|(rescue, _)| rescue), None),
            };
            let named = || file.id.split('.').nth(1)?.parse().ok();
            let Some(guest) = rescue.as_ref().map(|it| it.guest.id).or_else(named) else {
                continue;
            };
            let outdated_below = match self.record_of(guest).await {
                Err(problem) if !problem.retryable => {
                    fault = fault.or(Some(problem));
                    0
                }
                read => read?.outdated_below,
            };
            if rescue.as_ref().map_or(u64::MAX - 1, |it| it.generation) >= outdated_below {
                damage.extend(fault.map(|it| format!("the saved copy {}: {}", file.id, it.detail)));
                rescues.extend(rescue);
            }
        }
        if rescues != before {
            let _ = self.runtime_files.write(LAST_READ, &rescues);
        }
        Ok((rescues, damage))
    }

    pub fn problems(&self) -> Vec<HostProblem> {
        self.damage.lock().iter().map(|it| HostProblem::new("damaged_copy", it)).collect()
    }

    /// As last read. None if that failed or has not ended yet, and the folder may have one.
    pub fn rescues(&self) -> Option<Vec<RescueReport>> {
        let has_none = || {
            let (was_read, names) = &*self.mentions.lock();
            !names.iter().any(|name| is_rescue(name))
                && (*was_read || self.runtime_files.recall(HAS_NONE) == Some(true))
        };
        let read = self.rescues.lock().clone();
        read.or_else(|| has_none().then(Vec::new))
    }

    /// Like [`Host::rescue_of`], as last read.
    pub fn rescue_from(&self, attempt: &Attempt) -> Option<String> {
        let rescues = self.rescues.lock();
        let its = rescues.iter().flatten().filter(|rescue| {
            (rescue.guest.id, rescue.generation) == (attempt.guest.id, attempt.ticket.generation)
        });
        its.max_by_key(|rescue| rescue.epoch).map(|rescue| rescue.snapshot.clone())
    }

    /// So that a new daemon's first inventory has its rescues, unless the disk is slow.
    pub async fn await_first_look(&self) {
        if self.rescues().is_none() {
            let _ = timeout(FIRST_LOOK, self.look_for_rescues()).await;
        }
    }

    /// False if the folder could not be read.
    pub async fn look_for_rescues(&self) -> bool {
        let _alone = self.looking.lock().await;
        let (rescues, damage) = self.read_rescues().await.ok().unzip();
        if let Some(damage) = damage {
            *self.damage.lock() = damage;
        }
        let was_read = rescues.is_some();
        *self.rescues.lock() = rescues;
        was_read
    }

    /// From now on, rescues of lower generations are ordinary snapshots. One that was used is deleted.
    pub async fn outdate(&self, guest: GuestId, below: u64, by: Option<String>) -> Result<()> {
        let mut used = None;
        let amended = self.amend(guest, |record| {
            // The ledger keeps the copies of the last generation but one. No other recovery has the
            // claim's count, so that one has started the guest, and a daemon died before it said so.
            let has_run = |claim: &&Recovery| {
                below.checked_add(1).is_some_and(|it| is_same_recovery(it, claim.generation))
            };
            if let Some(claim) = record.claim.as_ref().filter(has_run) {
                used = Some(claim.rescue.snapshot.clone());
                record.outdated_below = record.outdated_below.max(claim.generation);
                record.recovered_by = Some(claim.request_id.clone());
            }
            record.outdated_below = record.outdated_below.max(below);
            record.recovered_by = by.or(record.recovered_by.take());
            Ok(())
        });
        match amended.await {
            // The guest is deleted, so nothing else in a damaged record matters.
            Err(damage) if damage.code == Code::Invalid && below == u64::MAX => {
                let _alone = self.amending.lock().await;
                self.write_record(guest, Record { outdated_below: below, ..Record::default() })
                    .await?
            }
            outcome => outcome?,
        }
        self.look_for_rescues().await;
        if let Some(snapshot) = used {
            // If this fails, it stays as an ordinary snapshot.
            let _ = self.delete(&snapshot).await;
        }
        Ok(())
    }

    /// Notes that the guest has started on this host, and takes that back unless it `has_lived`.
    pub async fn note_start(
        &self,
        recovery: &Recovery,
        has_lived: impl Future<Output = bool>,
    ) -> Result<()> {
        let guest = recovery.rescue.guest.id;
        // Throughout, so that no other change is taken back with it.
        let _alone = self.amending.lock().await;
        let before = self.record_of(guest).await?;
        let noted = Record {
            outdated_below: before.outdated_below.max(recovery.generation),
            recovered_by: Some(recovery.request_id.clone()),
            ..before.clone()
        };
        self.write_record(guest, noted).await?;
        if has_lived.await { Ok(()) } else { self.write_record(guest, before).await }
    }

    /// Lets the host that the order names claim the rescue, and read it.
    pub async fn lend(&self, recovery: Recovery) -> Result<()> {
        let file = self.find(&recovery.rescue.snapshot).await?;
        let key = (recovery.rescue.guest.id, recovery.to.clone());
        self.lent.lock().insert(key, (recovery, file));
        Ok(())
    }

    pub fn check_lent(&self, host: &str, guest: GuestId) -> Result<()> {
        self.lent_to(host, guest).map(drop)
    }

    fn lent_to(&self, host: &str, guest: GuestId) -> Result<(Recovery, FileName)> {
        let lent = self.lent.lock().get(&(guest, host.into())).cloned();
        lent.ok_or_else(|| Problem::unsent(format!("the saved copy has not been lent to {host}")))
    }

    pub async fn claim(&self, host: &str, recovery: &Recovery) -> Result<()> {
        let guest = recovery.rescue.guest.id;
        let is_lent = self.lent_to(host, guest)?.0 == *recovery;
        let claimed = self.amend(guest, |record| {
            if !is_lent
                || record.claimed() != recovery.claimed
                || record.outdated_below > recovery.rescue.generation
            {
                return Err(Problem::unsent("another recovery has just claimed the saved copy"));
            }
            record.claim = Some(recovery.clone());
            Ok(())
        });
        claimed.await
    }

    pub async fn read_lent(&self, host: &str, guest: GuestId, offset: u64) -> Result<Chunk> {
        let (_, file) = self.lent_to(host, guest)?;
        let read = unless_absent(self.disk.read(&file.text(), offset, CHUNK_BYTES).await);
        let bytes = read.map_err(|error| self.unreadable(&file.text(), error))?;
        bytes.map(Chunk).ok_or_else(|| missing(&file.id))
    }

    /// The guest has started on `host`.
    pub async fn use_up(&self, host: &str, recovery: &Recovery) -> Result<()> {
        let guest = recovery.rescue.guest.id;
        if recovery.to != host || self.record_of(guest).await?.claim.as_ref() != Some(recovery) {
            return Err(Problem::new(Code::Forbidden, format!("{host} has made no such claim")));
        }
        self.outdate(guest, recovery.generation, Some(recovery.request_id.clone())).await
    }
}

impl Host {
    /// Keeps what heartbeats say of the rescues true, also after an operator has moved a file.
    pub(crate) async fn watch_rescues(self: Arc<Self>) {
        loop {
            let was_read = self.snapshots.look_for_rescues().await;
            sleep(if was_read { LOOK_EVERY } else { LOOK_AFTER_FAILURE }).await;
        }
    }

    /// Reads in the order in which a copy goes on, from a process to a file or a record, so that it
    /// cannot slip between two reads. Whatever it reads, `list_acquaintances` must read too.
    pub(crate) async fn traces_of(
        &self,
        guest: GuestId,
        named: Option<String>,
        fruitless: &[AttemptId],
    ) -> Result<Traces> {
        let (has_process, deleted_below) = {
            let registry = self.registry.lock();
            let has_process = registry
                .reports()
                .any(|copy| copy.guest.id == guest || Some(&copy.guest.name) == named.as_ref());
            (has_process, registry.notes.deleted_below(guest))
        };
        let moved_from = self.newest_move_of(guest, fruitless).max(deleted_below.unwrap_or(0));
        let mut reading = pin!(self.snapshots.read_rescues_of(guest));
        let (rescues, are_rescues_awake, record) = match timeout(LIST_PATIENCE, &mut reading).await
        {
            // Every recovery asks every host, so a sick disk must hold up only its own guests.
            Ok(Err(_)) | Err(_) if self.snapshots.has_no_file_of(guest) => Default::default(),
            Ok(read) => read?,
            Err(_) => timeout(DISK_PATIENCE, reading).await.map_err(|_| {
                Problem::unsent("its disk does not answer, and may have a saved copy")
            })??,
        };
        let stops = self.kept_stops(guest).await;
        Ok(Traces {
            has_process,
            rescues,
            are_rescues_awake,
            outdated_below: record.outdated_below.max(moved_from),
            claimed: record.claimed(),
            recovered_by: record.recovered_by,
            claimed_by: record.claim.map(|claim| claim.request_id),
            are_stops_unread: stops.is_err(),
            stops_kept_for: self.stops_kept_for().filter(|_| stops == Ok(None)),
            stops: stops.unwrap_or_default(),
        })
    }
}
