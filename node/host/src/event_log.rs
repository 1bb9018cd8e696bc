//! Tells the event log of what this host has done without the ledger.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{BY_ITSELF, BY_UNKNOWN, Backup, BackupCall, Cause, GAP, LogEvent, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{PowerRequest, current_bearer};
use stillpoint_runstate::{Answer, Command, Request};
use tokio::time::{Instant, sleep, timeout};

use crate::Host;
use crate::notes::Notes;
use crate::record::DISK_PATIENCE;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A controller of 0.5.0 takes only shutdowns and starts. The rest waits for its upgrade.
const TRY_REFUSED_AFTER: Duration = Duration::from_secs(60);
/// Beyond this, the guest with the most loses its latest, and a gap stands for those.
const MAX_WAITING: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting<T> {
    #[serde(flatten)]
    act: T,
    #[serde(default)]
    noted_at: Option<Moment>,
    /// Without that, a new daemon counts from its own start.
    #[serde(skip, default = "Instant::now")]
    since: Instant,
}

/// What a machine's clocks say. Both outlive the daemon.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clocks {
    pub since_boot: Duration,
    pub since_1970: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Moment {
    boot: u64,
    clocks: Clocks,
}

impl Moment {
    /// The wall clock can be set, so it counts only across a reboot.
    fn since(self, then: Self) -> Duration {
        let Clocks { since_boot, since_1970 } = self.clocks;
        match self.boot == then.boot {
            true => since_boot.saturating_sub(then.clocks.since_boot),
            false => since_1970.saturating_sub(then.clocks.since_1970),
        }
    }
}

trait Act: PartialEq {
    fn guest(&self) -> Option<GuestId>;
}

impl Act for PowerRequest {
    fn guest(&self) -> Option<GuestId> {
        Some(self.guest)
    }
}

impl Act for LogEvent {
    fn guest(&self) -> Option<GuestId> {
        self.guest_id.as_ref()?.parse().ok()
    }
}

fn drop_one_of_the_busiest<T: Act>(queue: &mut VecDeque<Waiting<T>>) {
    let mut counts_and_places = BTreeMap::<_, (usize, usize)>::new();
    for (place, waiting) in queue.iter().enumerate() {
        let of_guest = counts_and_places.entry(waiting.act.guest()).or_default();
        *of_guest = (of_guest.0 + 1, place);
    }
    if let Some((_, place)) = counts_and_places.into_values().max() {
        queue.remove(place);
    }
}

impl Notes {
    fn add_unlogged<T: Act>(
        &mut self,
        queue: fn(&mut Self) -> &mut VecDeque<Waiting<T>>,
        act: T,
        noted_at: Option<Moment>,
    ) {
        self.events_noted += 1;
        let (queue, since) = (queue(self), Instant::now());
        if queue.iter().any(|it| it.act == act) {
            return;
        }
        queue.push_back(Waiting { act, noted_at, since });
        if queue.len() <= MAX_WAITING {
            return;
        }
        drop_one_of_the_busiest(queue);
        if self.unlogged_events.iter().all(|it| it.act.kind != GAP) {
            let gap = LogEvent::new(GAP).by(BY_ITSELF);
            let act = gap.detail("the host did more than it could keep until the log took it");
            self.unlogged_events.push_back(Waiting { act, noted_at, since });
        }
    }
}

tokio::task_local! {
    static RELAYED: Option<Arc<Cause>>;
}

/// So that the work's events name the client for whom a controller has called.
pub(crate) fn for_caller<F: Future>(
    cause: Option<Cause>,
    work: F,
) -> impl Future<Output = F::Output> {
    RELAYED.scope(cause.map(Arc::new), work)
}

/// The client for whom this task works.
pub(crate) fn current_cause() -> Option<Cause> {
    let relayed = RELAYED.try_with(Clone::clone).ok().flatten();
    relayed.or_else(|| current_bearer()?.cause).as_deref().cloned()
}

impl Host {
    fn moment(&self) -> Option<Moment> {
        let clocks = self.config.platform.as_ref()?.clocks()?;
        Some(Moment { boot: self.config.facts.machine.boot, clocks })
    }

    fn age_of<T>(&self, waiting: &Waiting<T>) -> Duration {
        match self.moment().zip(waiting.noted_at) {
            Some((now, then)) => now.since(then),
            None => waiting.since.elapsed(),
        }
    }

    fn keep_for_log<T: Act>(&self, queue: fn(&mut Notes) -> &mut VecDeque<Waiting<T>>, act: T) {
        let now = self.moment();
        self.note(|notes| notes.add_unlogged(queue, act, now));
    }

    /// Waits until the log or the disk has the events so far, or a power cut would lose one that was
    /// acknowledged. The act is done by then, so a failing disk does not fail its call.
    pub(crate) async fn until_events_are_kept(&self, at_most: Duration) {
        let noted = self.registry.lock().notes.events_noted;
        let kept = self.until(|it| {
            let are_logged = it.notes.unlogged.is_empty() && it.notes.unlogged_events.is_empty();
            (are_logged || it.stored_notes.events_noted >= noted).then_some(())
        });
        let patience = at_most.min(DISK_PATIENCE.saturating_sub(self.disk_lag()));
        if timeout(patience, kept).await.is_err() {
            // The rest of a burst then shares the write, which has all the notes.
            tokio::task::yield_now().await;
            self.keep_events_in_memory(noted);
        }
    }

    /// So that the next daemon has the first `count`.
    fn keep_events_in_memory(&self, count: u64) {
        let mut in_memory = self.events_in_memory.lock();
        if *in_memory < count {
            *in_memory = self.registry.lock().notes.events_noted;
            self.keep_in_memory();
        }
    }

    fn name_for_log(&self, guest: GuestId) -> String {
        let copy = self.registry.lock().copies_of(guest).first().cloned();
        copy.map_or(guest.to_string(), |copy| copy.machine.shape().name.clone())
    }

    /// Returns whether it was a shutdown or a start.
    pub(crate) fn note_if_power(&self, guest: GuestId, request: &Request, answer: &Answer) -> bool {
        let (Command::Shutdown { .. } | Command::Start { .. }, &Answer::Accepted { epoch, .. }) =
            (&request.command, answer)
        else {
            return false;
        };
        let actor = request.caller.clone().unwrap_or(BY_UNKNOWN.into());
        let cause = Cause { actor, request_id: Some(request.id.clone()) };
        let name = self.name_for_log(guest);
        let new = PowerRequest { guest, name, command: request.command.clone(), epoch, cause };
        self.keep_for_log(|it| &mut it.unlogged, new);
        true
    }

    /// The log takes one event of each kind for a `subject`, so a repeat does no harm.
    pub(crate) fn note_event(&self, event: LogEvent) {
        let event = match current_cause() {
            Some(cause) => event.caused_by(&cause),
            None => event.by(BY_UNKNOWN),
        };
        self.keep_for_log(|it| &mut it.unlogged_events, event);
        // A repeat may find the act done, and say nothing of it.
        let noted = self.registry.lock().notes.events_noted;
        self.keep_events_in_memory(noted);
    }

    pub(crate) async fn call_and_note_backup(
        &self,
        guest: GuestId,
        call: BackupCall,
        deadline: Instant,
    ) -> Result<Backup> {
        let begins = matches!(call, BackupCall::Begin(_));
        let (backup, _) = self.call_backup(guest, (call, None), deadline).await?;
        if begins {
            let event = LogEvent::new("backup_started").guest(&self.name_for_log(guest), guest);
            self.note_event(event.subject(&backup.id));
            self.until_events_are_kept(deadline.saturating_duration_since(Instant::now()) / 2)
                .await;
        }
        Ok(backup)
    }

    pub(crate) async fn log_power_requests(self: Arc<Self>) {
        loop {
            let next = self.until(|it| it.notes.unlogged.front().cloned()).await;
            let told = self
                .uplink
                .call(|to| Box::pin(to.log_power(next.act.clone(), Some(self.age_of(&next)))));
            match told.await {
                Err(problem) if problem.retryable => sleep(TRY_AGAIN_AFTER).await,
                // Release 0.4.0 has no log.
                _ => self.note(|notes| notes.unlogged.retain(|it| it.act != next.act)),
            }
        }
    }

    pub(crate) async fn log_events(self: Arc<Self>) {
        loop {
            let next = self.until(|it| it.notes.unlogged_events.front().cloned()).await;
            match self
                .uplink
                .call(|to| Box::pin(to.log_event(next.act.clone().into(), self.age_of(&next))))
                .await
            {
                Ok(()) => self.note(|notes| notes.unlogged_events.retain(|it| it.act != next.act)),
                Err(problem) if problem.retryable => sleep(TRY_AGAIN_AFTER).await,
                Err(_) => sleep(TRY_REFUSED_AFTER).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shutdown(epoch: u64) -> PowerRequest {
        let command = Command::Shutdown { force: false, timeout: Duration::ZERO };
        let cause = Cause { actor: "ops".into(), request_id: None };
        PowerRequest { guest: GuestId(u128::MAX), name: "g".into(), command, epoch, cause }
    }

    #[test]
    fn one_gap_stands_for_all_that_a_host_cannot_keep() {
        let mut notes = Notes::default();
        (0..MAX_WAITING as u64 + 5)
            .for_each(|it| notes.add_unlogged(|it| &mut it.unlogged, shutdown(it), None));
        let notes: Notes = serde_json::from_str(&serde_json::to_string(&notes).unwrap()).unwrap();
        assert_eq!(Vec::from_iter(notes.unlogged_events.iter().map(|it| &it.act.kind)), [GAP]);
    }

    #[test]
    fn the_wall_clock_dates_an_event_only_across_a_reboot() {
        let at = |boot, seconds: [u64; 2]| {
            let [since_boot, since_1970] = seconds.map(Duration::from_secs);
            Moment { boot, clocks: Clocks { since_boot, since_1970 } }
        };
        let ages = [1, 2].map(|boot| at(boot, [60, 5000]).since(at(1, [50, 1000])).as_secs());
        assert_eq!(ages, [10, 4000]);
    }

    #[test]
    fn what_release_0_5_has_left_unlogged_is_read() {
        let stored = serde_json::json!({"unlogged": [shutdown(7)]}).to_string();
        assert_eq!(serde_json::from_str::<Notes>(&stored).unwrap().unlogged[0].act, shutdown(7));
    }
}
