//! Measures the local folder, for the controllers and for moves to it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result, Size};
use stillpoint_machine::Shape;
use stillpoint_protocol::{DiskFacts, DiskReport};
use tokio::time::{Instant, timeout};

use super::Files;
use crate::Host;
use crate::health::Ailment;

const MEASURE_EVERY: Duration = Duration::from_secs(3);
/// A folder that fails or hangs for so long is a problem of its host.
const PATIENCE: Duration = Duration::from_secs(10);
const LEAST_STEP_BYTES: u64 = 4 << 20;

/// Of the list of copies, which must fit the host's record of 1 MiB. Past the first it takes no more.
const FULL_LIST_BYTES: usize = 384 << 10;
const LONGEST_LIST_BYTES: usize = 768 << 10;
const TOO_MANY: &str = "it has too many copies of disks; remove some with `disk delete`";

/// How many of them fit in so many bytes.
fn count_within(copies: &[DiskReport], mut room: usize) -> usize {
    let fits = |copy: &DiskReport| {
        room = room.checked_sub(serde_json::to_vec(copy).map_or(0, |it| it.len()))?;
        Some(())
    };
    copies.iter().map_while(fits).count()
}

/// The figure to tell, given the one that was told last.
fn steadied(bytes: u64, told: Option<u64>) -> u64 {
    let is_near = |told: &u64| told.abs_diff(bytes) <= LEAST_STEP_BYTES.max(bytes / 16);
    told.filter(is_near).unwrap_or(bytes)
}

impl Host {
    pub(crate) fn disk_facts(&self) -> Option<Arc<DiskFacts>> {
        self.local_disks.facts.lock().clone()
    }

    pub(crate) fn disk_reports(&self) -> Vec<DiskReport> {
        let all = self.local_disks.all.lock();
        all.values().filter_map(|files| files.known.lock().report(files.set)).collect()
    }

    pub(super) fn check_room_in_list(&self) -> Result<()> {
        let copies = self.disk_reports();
        match count_within(&copies, FULL_LIST_BYTES) == copies.len() {
            true => Ok(()),
            false => Err(self.unusable_folder(TOO_MANY)),
        }
    }

    /// A folder that fails has no room, and still the copies that it had. Of another folder than its
    /// own, the host says that it is unread.
    pub(crate) async fn follow_local_folder(self: Arc<Self>) {
        let mut worked = Instant::now();
        loop {
            let told = self.disk_facts();
            let without_room =
                || told.as_deref().map(|it| DiskFacts { free_bytes: 0, ..it.clone() });
            let mut measure = pin!(async {
                match self.measure_local_folder(told.as_deref()).await {
                    Err(_) if matches!(self.is_own_folder(false).await, Ok(false)) => Ok(None),
                    measured => measured.map(Some),
                }
            });
            let measured = match timeout(PATIENCE, &mut measure).await {
                Ok(measured) => measured,
                Err(_) => {
                    self.tell_of_folder(without_room(), Err("its local folder hangs".into()));
                    measure.await
                }
            };
            match measured {
                Ok(None) => self.tell_of_folder(None, Err(self.not_own_folder())),
                Ok(Some(mut facts)) => {
                    worked = Instant::now();
                    // An earlier release had no limit.
                    let untold =
                        facts.copies.split_off(count_within(&facts.copies, LONGEST_LIST_BYTES));
                    let health = if untold.is_empty() { Ok(()) } else { Err(TOO_MANY.into()) };
                    self.tell_of_folder(Some(facts), health);
                }
                Err(_) if worked.elapsed() < PATIENCE => {
                    self.tell_of_folder(without_room(), Ok(()))
                }
                Err(problem) => self.tell_of_folder(without_room(), Err(problem.detail)),
            }
            let _ = timeout(MEASURE_EVERY, self.local_disks.measure_now.notified()).await;
        }
    }

    fn tell_of_folder(&self, facts: Option<DiskFacts>, health: Result<(), String>) {
        if facts.as_ref() != self.disk_facts().as_deref() {
            *self.local_disks.facts.lock() = facts.map(Arc::new);
            self.beat_now.notify_one();
        }
        self.diagnose(Ailment::LocalFolder, health);
    }

    pub(crate) async fn measure_local_folder(&self, told: Option<&DiskFacts>) -> Result<DiskFacts> {
        // A tick that comes meanwhile must not make its own copy look old.
        let noted = self.registry.lock().notes.disk_ticks.clone();
        let mut copies = Vec::new();
        for files in self.all_files().await? {
            let found = files.measure().await.ok();
            let names = found.iter().flatten().map(|names| names.first().copied());
            let identities = files.identify(&Vec::from_iter(names)).await.ok();
            let is_outdated = {
                let known = files.known.lock();
                let names = known.at_rest().filter(|_| known.parts == 0).map(|it| it.names());
                names.is_some_and(|names| {
                    found != Some(names.iter().map(|it| Vec::from_iter(*it)).collect())
                        || identities.as_ref() != Some(&known.found)
                })
            };
            if is_outdated {
                // If that fails, the copy shows as damaged.
                let _ = files.read_anew().await;
            }
            let Some(mut copy) = files.known.lock().report(files.set) else { continue };
            let told = told.and_then(|told| told.copy(copy.set));
            copy.data_bytes = steadied(copy.data_bytes, told.map(|it| it.data_bytes));
            copies.push(copy);
        }
        let free_bytes = self.free_bytes().await?.saturating_sub(self.promised_bytes());
        let free_bytes = steadied(free_bytes, told.map(|it| it.free_bytes));
        let ticks = copies.iter().filter_map(|copy| noted.get(&copy.set).copied()).collect();
        Ok(DiskFacts { free_bytes, copies, ticks: Some(ticks), bases: self.brought_bases().await })
    }

    /// It is read again only once the files' size has changed by a step, as when one is replaced.
    pub(crate) async fn measure_growth(&self, vm: &Shape) {
        let Some((files, images)) = self.files_of(vm).zip(self.vm_files()) else { return };
        let (bytes, last) = {
            let known = files.known.lock();
            (known.data_bytes, known.growth.map(|(_, size)| size))
        };
        if last.is_none_or(|last| last.abs_diff(bytes) > bytes / 16)
            && let Ok(growth) = images.growth_in_a_move(vm).await
        {
            files.known.lock().growth = Some((growth, bytes));
        }
    }

    /// The controllers count space too, but from older figures.
    pub(super) async fn reserve_space(
        &self,
        files: &Files,
        source: &stillpoint_protocol::DiskWord,
    ) -> Result<()> {
        for other in self.all_files().await? {
            if other.set == files.set || other.known.lock().expected_bytes > 0 {
                other.measure().await.map_err(|cause| self.unusable_folder(cause))?;
            }
        }
        let free = self.free_bytes().await?;
        let needed = {
            let known = &mut *files.known.lock();
            let missing_bases = source.base_bytes.filter(|_| known.base_bytes.is_none());
            let bytes = source.data_bytes + missing_bases.unwrap_or(0);
            known.expected_bytes = bytes;
            bytes.saturating_sub(known.data_bytes)
        };
        self.local_disks.measure_now.notify_one();
        let free = (free + needed).saturating_sub(self.promised_bytes());
        if needed > free {
            let (name, free, needed) = (&self.config.name, Size(free), Size(needed));
            let detail = format!(
                "{name} has {free} free in its local folder, and the VM's disks need {needed}"
            );
            return Err(Problem::new(Code::NoCapacity, detail));
        }
        Ok(())
    }

    async fn free_bytes(&self) -> Result<u64> {
        let Some(storage) = &self.config.local_folder else { return Ok(0) };
        storage.free_bytes().await.map_err(|cause| self.unusable_folder(cause))
    }

    fn promised_bytes(&self) -> u64 {
        let lack = |files: &Arc<Files>| {
            let known = files.known.lock();
            known.expected_bytes.saturating_sub(known.data_bytes)
        };
        self.local_disks.all.lock().values().map(lack).sum()
    }
}
