//! This host's part when a pinned guest stays through a patch: it shuts the guest down, refuses to
//! start it while its own entry says so, and starts it again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{BY_ITSELF, Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_machine::Status;
use stillpoint_protocol::{StayOrder, StayReport, StayStage, StayTerms};
use stillpoint_runstate::{Command, DOUBT_HOLDER, Epoch, Hold, HoldKind, Request, RunState, State};
use tokio::time::{Instant, sleep};

use crate::Host;
use crate::notes::Notes;
use crate::registry::Registry;

/// How long a guest has to obey its power button.
const PATIENCE: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Stays {
    /// The starts and reboots that were let in, and have not been answered.
    starts: BTreeMap<GuestId, u32>,
    /// What the platform was last told.
    told: Option<BTreeSet<GuestId>>,
}

/// While it lives, the guest does not count as off.
pub struct Start<'a>(&'a Host, GuestId);

impl Drop for Start<'_> {
    fn drop(&mut self) {
        let starts = &mut self.0.registry.lock().stays.starts;
        starts.entry(self.1).and_modify(|count| *count -= 1);
        starts.retain(|_, count| *count > 0);
    }
}

impl Notes {
    /// The guests that must not run until the host's turn has ended.
    pub fn locked_guests(&self, host: &str) -> BTreeSet<GuestId> {
        let stays = self.record.stays(host).into_iter();
        stays.filter(|stay| stay.stage == StayStage::Locked).map(|stay| stay.guest).collect()
    }
}

/// Of the guest's latest shutdown, if that is a rollout's. A neighbour of 0.5.1 drops the mark from
/// its copy, and then only the `known` stamp tells.
fn rollouts_stamp(state: &State, known: Option<Epoch>) -> Option<Epoch> {
    state.shutdown.filter(|it| it.is_for_patch || Some(it.epoch) == known).map(|it| it.epoch)
}

fn why_not_running(hold: &Hold) -> String {
    match hold.kind {
        HoldKind::PowerOff | HoldKind::Panic => {
            format!("it is off after {}; start it, or shut it down", hold.holder)
        }
        _ => format!("it is held by {}; resume it, or shut it down", hold.holder),
    }
}

fn by_itself(id: String, command: Command) -> Request {
    Request { caller: Some(BY_ITSELF.into()), ..Request::new(id, command) }
}

impl Host {
    /// For any command. Those that could boot the guest are refused while it is locked.
    pub(crate) fn admit_start(&self, guest: GuestId, of: &Command) -> Result<Option<Start<'_>>> {
        if !matches!(of, Command::Start { .. } | Command::Reboot) {
            return Ok(None);
        }
        let (mut registry, name) = (self.registry.lock(), &self.config.name);
        if registry.notes.locked_guests(name).contains(&guest) {
            let detail = format!("{name} is being patched, and the guest stays off until then");
            // The guest keeps no receipt of this, so a repeat may succeed.
            return Err(Problem { retryable: true, ..Problem::new(Code::NotReady, detail) });
        }
        if self.stays_through_shutdown(&registry, guest) {
            let detail = format!("{name} is shutting down, and the guest is pinned to it");
            return Err(Problem { retryable: true, ..Problem::new(Code::NotReady, detail) });
        }
        *registry.stays.starts.entry(guest).or_default() += 1;
        Ok(Some(Start(self, guest)))
    }

    /// Whether the machine's shutdown has begun, and its drain will leave the guest here.
    fn stays_through_shutdown(&self, registry: &Registry, guest: GuestId) -> bool {
        registry.notes.record.rules(guest).is_some_and(|rules| rules.pinned)
            && self.config.platform.as_ref().is_some_and(|platform| platform.wants_drain())
    }

    /// The guests of these `notes` that no caller can start.
    fn kept_off(&self, registry: &Registry, notes: &Notes) -> BTreeSet<GuestId> {
        let mut guests = notes.locked_guests(&self.config.name);
        let vms = registry.reports().filter(|it| it.guest.machine.is_some()).map(|it| it.guest.id);
        guests.extend(vms.filter(|id| self.stays_through_shutdown(registry, *id)));
        guests
    }

    /// `known` is the stamp of the rollout's shutdown, if the ledger has that.
    pub(crate) async fn obey_stay(
        &self,
        guest: GuestId,
        known: Option<Epoch>,
        order: StayOrder,
        deadline: Instant,
    ) -> Result<StayReport> {
        match order {
            StayOrder::Look => self.report_stay(guest, known, deadline).await,
            StayOrder::ShutDown(id) => match self.report_stay(guest, known, deadline).await? {
                StayReport::Running => self.shut_down_to_stay(guest, id, deadline).await,
                report => Ok(report),
            },
            StayOrder::Start => {
                self.end_stay(guest, known, deadline).await?;
                if known.is_some() {
                    self.await_boot(guest, deadline).await?;
                }
                self.report_stay(guest, None, deadline).await
            }
        }
    }

    async fn read_guest(&self, guest: GuestId, deadline: Instant) -> Result<Status> {
        self.at_owner(guest, deadline, |copy| async move { copy.machine.status().await }).await
    }

    async fn report_stay(
        &self,
        guest: GuestId,
        known: Option<Epoch>,
        deadline: Instant,
    ) -> Result<StayReport> {
        let Status { state, .. } = self.read_guest(guest, deadline).await?;
        let stamp = rollouts_stamp(&state, known);
        Ok(if state.suspended_at.is_some() {
            StayReport::Blocked("it is suspended".into())
        } else if state.is_held() {
            StayReport::Blocked("it is held".into())
        } else if state.run_state() == RunState::Stopped {
            let is_off = !state.is_restarting() && self.make_stops_last(guest, deadline).await;
            if is_off { StayReport::Off(stamp) } else { StayReport::Stopping(stamp) }
        } else if state.pending_shutdown().is_some() && !state.is_restarting() {
            StayReport::Stopping(stamp)
        } else if let Some(stamp) = stamp {
            StayReport::Ignoring(stamp)
        } else {
            StayReport::Running
        })
    }

    /// The guest marks the shutdown in the very record that outlives the host, so that it cannot be
    /// found off without the intent to start it. Its owner's shutdown replaces that record.
    async fn shut_down_to_stay(
        &self,
        guest: GuestId,
        id: u64,
        deadline: Instant,
    ) -> Result<StayReport> {
        {
            let (registry, name) = (self.registry.lock(), &self.config.name);
            let terms = StayTerms { guest, id, stage: StayStage::Stopping };
            let has_it = |notes: &Notes| notes.record.stays(name).contains(&terms);
            let is_allowed = registry.notes.record.rules(guest).is_some_and(|it| it.may_stay());
            if !(is_allowed && has_it(&registry.notes) && has_it(&registry.stored_notes)) {
                return Err(Problem::unsent(format!(
                    "{name} has not stored the intent to start it"
                )));
            }
        }
        let command = Command::Shutdown { timeout: PATIENCE, force: false };
        let request = Request { is_for_patch: true, ..by_itself(format!("stay-{id}"), command) };
        self.submit(guest, &request, deadline).await.map_err(|refusal| match refusal.code {
            Code::StaleEpoch => Problem::unsent("it has just been held or shut down"),
            _ => refusal,
        })?;
        Ok(match self.report_stay(guest, None, deadline).await? {
            // That was a repeat.
            StayReport::Running => StayReport::Roused,
            report => report,
        })
    }

    async fn end_stay(
        &self,
        guest: GuestId,
        known: Option<Epoch>,
        deadline: Instant,
    ) -> Result<()> {
        let stays = self.registry.lock().notes.record.stays(&self.config.name);
        if stays.iter().any(|stay| stay.guest == guest && stay.stage < StayStage::Ending) {
            return Err(Problem::unsent("its host has not heard that the turn has ended"));
        }
        let state = self.read_guest(guest, deadline).await?.state;
        if let Some(stamp) = rollouts_stamp(&state, known) {
            let start =
                by_itself(format!("stay-end-{stamp}"), Command::Start { after: Some(stamp) });
            match self.submit(guest, &start, deadline).await {
                // Its owner has just shut it down, or started it.
                Err(refusal) if refusal.code == Code::StaleEpoch => {}
                outcome => drop(outcome?),
            }
        }
        // Or a power cut would bring it back off, when nobody remembers to start it.
        match self.make_stops_last(guest, deadline).await {
            true => Ok(()),
            false => Err(Problem::unreachable("too few hosts have stored its start")),
        }
    }

    /// A start is accepted before the boot, which may fail. Its owner's stops are no failure.
    async fn await_boot(&self, guest: GuestId, deadline: Instant) -> Result<()> {
        let give_up = Instant::now() + deadline.saturating_duration_since(Instant::now()) / 2;
        loop {
            let state = self.read_guest(guest, deadline).await?.state;
            let is_trouble = |hold: &&Arc<Hold>| hold.kind.is_halt() || hold.holder == DOUBT_HOLDER;
            let is_owners = state.shutdown.is_some() && !state.is_restarting();
            match state.holds.iter().find(is_trouble) {
                _ if is_owners => return Ok(()),
                Some(hold) => return Err(Problem::new(Code::Failed, why_not_running(hold))),
                None if !state.is_off() || state.is_held() || state.is_at_rest() => return Ok(()),
                None if Instant::now() < give_up => sleep(LOOK_EVERY).await,
                None => return Err(Problem::new(Code::NotReady, "it has not booted yet")),
            }
        }
    }

    /// The locked or pinned guests that a reboot would find off and unheld, and bring back so.
    pub(crate) async fn staying_guests(&self, deadline: Instant) -> BTreeSet<GuestId> {
        let mut locked = {
            let registry = self.registry.lock();
            let stored = self.kept_off(&registry, &registry.stored_notes);
            let mut locked = &self.kept_off(&registry, &registry.notes) & &stored;
            locked.retain(|guest| {
                !registry.stays.starts.contains_key(guest) && registry.copies_of(*guest).len() == 1
            });
            locked
        };
        let guests = Vec::from_iter(locked.iter().copied());
        let reports = join_all(guests.iter().map(|it| self.report_stay(*it, None, deadline))).await;
        for (guest, report) in guests.iter().zip(reports) {
            if !matches!(report, Ok(StayReport::Off(_))) {
                locked.remove(guest);
            }
        }
        self.tell_platform_of_stays(&mut self.registry.lock(), Some(locked))
    }

    /// Lets a shutdown of the machine end these guests' processes, or else those that it was last
    /// told of, as far as they are locked. Call it before a new entry can let a start in.
    pub(crate) fn tell_platform_of_stays(
        &self,
        registry: &mut Registry,
        off: Option<BTreeSet<GuestId>>,
    ) -> BTreeSet<GuestId> {
        let mut staying = off.or_else(|| registry.stays.told.clone()).unwrap_or_default();
        if !staying.is_empty() {
            staying = &staying & &self.kept_off(registry, &registry.notes);
        }
        if registry.stays.told.as_ref() != Some(&staying) {
            self.config.platform.iter().for_each(|platform| platform.note_staying(&staying));
            registry.stays.told = Some(staying.clone());
        }
        staying
    }
}
