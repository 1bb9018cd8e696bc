//! Takes a caller's snapshot: within its limit on the hold, once, and unless it is called off.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stillpoint_api::{Code, LogEvent, Problem, Result, Snapshot, Span, snapshot_id};
use stillpoint_handoff::GuestId;
use stillpoint_machine::MachineError;
use stillpoint_protocol::{COMMAND_BUDGET, SnapshotTaken, SnapshotTry};
use stillpoint_runstate::{Answer, Command, Epoch, Order, Refusal, Request};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::draft::Slot;
use crate::Host;
use crate::capture::{Turn, failure_of_capture, took_no_hold};
use crate::copy::GuestCopy;

/// Those that were called off are kept within this, so that a repeat of that gets the same answer.
const MAX_TAKINGS: usize = 1024;

const LEDGER_PATIENCE: Duration = Duration::from_millis(500);

/// How long a snapshot waits for its VM's read-only images to be hashed.
const HASHING_PATIENCE: Duration = Duration::from_secs(20);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// A snapshot that is under way, or was called off.
#[derive(Clone)]
pub(super) struct Taking {
    current: SnapshotTry,
    fate: watch::Sender<Option<Fate>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    CalledOff,
    /// Its file may get its name at any moment.
    Kept,
}

impl Taking {
    fn is_under_way(&self) -> bool {
        !self.fate.is_closed()
    }

    fn was_called_off(&self) -> bool {
        *self.fate.borrow() == Some(Fate::CalledOff)
    }

    /// False if the other fate came first.
    fn decide(&self, fate: Fate) -> bool {
        self.fate.send_modify(|first| _ = first.get_or_insert(fate));
        *self.fate.borrow() == Some(fate)
    }
}

fn called_off() -> Problem {
    Problem::new(Code::TooLate, "the snapshot was called off")
}

/// A call for a snapshot, which can be called off before it has a hold.
pub(super) struct Asking {
    guest: GuestId,
    first: SnapshotTry,
    is_called_off: AtomicBool,
}

impl Host {
    pub(crate) async fn snapshot_guest(
        &self,
        guest: GuestId,
        mut current: SnapshotTry,
        deadline: Instant,
    ) -> Result<SnapshotTaken> {
        let name = &self.config.name;
        let asking =
            Arc::new(Asking { guest, first: current.clone(), is_called_off: false.into() });
        {
            let mut askings = self.snapshots.askings.lock();
            askings.retain(|it| it.strong_count() > 0);
            askings.push(Arc::downgrade(&asking));
        }
        // Ends because each turn goes on to a later try, and the guest remembers only so many.
        let snapshot = loop {
            self.until_images_are_hashed(guest, deadline).await?;
            let request = &current.opening(name);
            let is_first = current.after.is_none();
            let hold = |copy: Arc<GuestCopy>| async move {
                match copy.machine.submit(request, COMMAND_BUDGET).await {
                    Err(MachineError::Refused(Refusal::RequestIdReused)) if !is_first => {
                        Err(Refusal::Cancelled.into())
                    }
                    outcome => outcome,
                }
            };
            let reserve = || self.snapshots.reserve();
            let (hold, host) = match self.stop_for_capture(guest, deadline, reserve, hold).await {
                Ok(Ok((turn, slot))) => {
                    break self.capture_snapshot(&asking, &current, slot, turn).await?;
                }
                Ok(Err(Answer::CapturedBefore { epoch, host })) => (epoch, host),
                Ok(Err(_)) => return Err(took_no_hold()),
                Err(problem) if problem.code == Code::TooLate => return Err(SnapshotTry::closed()),
                Err(problem) => return Err(problem),
            };
            self.check_terms(guest, &current, hold).await?;
            let id = snapshot_id(&host, &guest.to_string(), hold);
            if *host != **name {
                return Ok(SnapshotTaken::Elsewhere { id, hold });
            }
            match self.snapshots.get_if_there(&id).await? {
                Some(found) => break found,
                None => current = current.following(hold),
            }
        };
        let event = LogEvent::new("snapshot_taken").guest(&snapshot.guest, guest);
        self.note_event(event.subject(&snapshot.id));
        // This records them, unless a repeat has.
        let _ = self.check_terms(guest, &current, snapshot.epoch).await;
        let taken = if self.close(guest, &current, snapshot.epoch).await {
            self.snapshots.note_unclosed(&snapshot.id, false);
            SnapshotTaken::Here(snapshot)
        } else {
            SnapshotTaken::Unclosed(snapshot)
        };
        self.until_events_are_kept(Duration::MAX).await;
        Ok(taken)
    }

    /// A snapshot without their digests could be restored only on those very files, untouched.
    async fn until_images_are_hashed(&self, guest: GuestId, deadline: Instant) -> Result<()> {
        let left = deadline.saturating_duration_since(Instant::now());
        let gives_up_at = Instant::now() + HASHING_PATIENCE.min(left / 2);
        let is_hashing = |copy: Arc<GuestCopy>| async move {
            let has_no_images = copy.machine.shape().machine.is_none() || copy.writes_disks();
            Ok(!has_no_images && copy.machine.status().await?.is_hashing)
        };
        while self.at_owner(guest, Instant::now() + COMMAND_BUDGET, is_hashing).await? {
            if Instant::now() >= gives_up_at {
                return Err(Problem::unreachable(
                    "the VM's read-only images are still being hashed, as after each start; repeat \
                     the call",
                ));
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
        Ok(())
    }

    /// For a client of this host's own API, which follows nothing to another host.
    pub(crate) async fn snapshot_for_client(
        &self,
        guest: GuestId,
        first: SnapshotTry,
        deadline: Instant,
    ) -> Result<Snapshot> {
        let taken = self.snapshot_guest(guest, first.clone(), deadline).await?;
        // This host may die before its next heartbeat. But a backup does not need the ledger.
        let _ =
            timeout(LEDGER_PATIENCE, self.uplink.call(|to| Box::pin(to.note_snapshots()))).await;
        match taken {
            SnapshotTaken::Here(snapshot) => Ok(snapshot),
            SnapshotTaken::Unclosed(snapshot) => self.close_afar(first.request_id, snapshot).await,
            SnapshotTaken::Elsewhere { id, .. } => Err(Problem::new(
                Code::NotHere,
                format!(
                    "another host had a try at this request, and may have left snapshot {id}; \
                     ask a controller"
                ),
            )),
        }
    }

    /// Closes the request of a snapshot whose guest has left.
    async fn close_afar(&self, request_id: String, snapshot: Snapshot) -> Result<Snapshot> {
        let guest = snapshot.guest_id.parse().map_err(Problem::invalid)?;
        if self.registry.lock().notes.departed.get(&guest) == Some(&None) {
            return Ok(snapshot);
        }
        let first = SnapshotTry { request_id, caller: None, max_hold: Duration::ZERO, after: None };
        let closing = first.closing(snapshot.epoch);
        let closed = self.uplink.call(|to| Box::pin(to.withdraw(guest, closing.clone()))).await;
        SnapshotTry::check_closed(&snapshot.id, closed)?;
        self.snapshots.note_unclosed(&snapshot.id, false);
        Ok(snapshot)
    }

    async fn check_terms(&self, guest: GuestId, current: &SnapshotTry, hold: Epoch) -> Result<()> {
        let terms = &current.terms(hold);
        let check = |copy: Arc<GuestCopy>| async move {
            match copy.machine.submit(terms, COMMAND_BUDGET).await {
                Err(other @ MachineError::Refused(Refusal::RequestIdReused)) => Err(other),
                _ => Ok(()),
            }
        };
        self.at_owner(guest, Instant::now() + COMMAND_BUDGET, check).await
    }

    async fn close(&self, guest: GuestId, current: &SnapshotTry, hold: Epoch) -> bool {
        self.submit(guest, &current.closing(hold), Instant::now() + COMMAND_BUDGET).await.is_ok()
    }

    async fn capture_snapshot(
        &self,
        asking: &Asking,
        current: &SnapshotTry,
        slot: Slot<'_>,
        turn: Turn,
    ) -> Result<Snapshot> {
        let (guest, epoch, machine) = (asking.guest, turn.hold, turn.machine.clone());
        // First, since whoever sees the hold may call it off.
        let (fate, mut decided) = watch::channel(None);
        let taking = Taking { current: current.clone(), fate };
        {
            let mut takings = self.snapshots.takings.lock();
            let has_room = takings.len() < MAX_TAKINGS;
            takings.retain(|_, it| it.is_under_way() || has_room && it.was_called_off());
            if asking.is_called_off.load(SeqCst) {
                taking.decide(Fate::CalledOff);
            }
            takings.insert((guest, epoch), taking.clone());
        }
        let slot = slot.with_buffer(&*self.hypervisor, machine.shape().memory_bytes).await;
        let slot = slot.check_affordable()?;
        let id = snapshot_id(&self.config.name, &guest.to_string(), epoch);
        let mut draft = slot.begin(id.clone());
        draft.request_id = Some(current.request_id.clone());

        let overran = |_| {
            let detail = format!(
                "the snapshot was given up, since it held the guest for {} and was not done. \
                 The host's disk may be slow; to allow longer, raise max_hold",
                Span(current.max_hold)
            );
            Problem::new(Code::TooLate, detail)
        };
        let take = async {
            let captured = timeout(current.max_hold, draft.capture(&*machine, epoch)).await;
            captured.map_err(overran)?.map_err(|error| error.into_problem(failure_of_capture))?;
            // The guest may leave, or this daemon die, before a call-off comes.
            let told = machine.submit(&current.captured(epoch), COMMAND_BUDGET).await;
            told.map_err(failure_of_capture)?;
            turn.release().await.map_err(failure_of_capture)?;
            self.snapshots.note_unclosed(&id, true);
            // Before there is a file, so that no repeat takes another after a restart.
            let copied = self.copy_stops(guest, Instant::now() + COMMAND_BUDGET);
            tokio::join!(biased; draft.write(), copied).0
        };
        let written = tokio::select! {
            biased;
            _ = decided.changed() => Err(called_off()),
            written = take => written,
        };
        let written =
            written.and_then(|it| taking.decide(Fate::Kept).then_some(it).ok_or_else(called_off));
        // Before the draft goes, since a repeat that waits for it would begin the next try.
        if written.as_ref().is_err_and(|problem| problem.code == Code::TooLate) {
            self.close(guest, current, epoch).await;
        }
        let taken = async move { draft.finish(written?).await }.await;
        if taken.is_err() {
            self.snapshots.note_unclosed(&id, false);
            self.try_disk();
            // The hold ends before the refusal is given, unless the guest is slow to answer.
            let _ = machine.order(&Order::Release(epoch), COMMAND_BUDGET).await;
        }
        taken
    }

    /// Calls off the snapshot that a resume names, by its hold or its request. None if it names none.
    pub(crate) async fn call_off_snapshot(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Option<Result<Answer>> {
        if request.caller.is_some() && request.names_snapshot_try() {
            return Some(Err(Problem::invalid("ids with \", after epoch \" are the daemons' own")));
        }
        let is_named = |hold: Epoch, current: &SnapshotTry| match &request.command {
            Command::Resume { epoch } => *epoch == hold,
            Command::CancelPause { request_id } => *request_id == current.request_id,
            _ => false,
        };
        // First, so that a call that gets its hold meanwhile either sees this, or is found below.
        if let Command::CancelPause { request_id } = &request.command {
            for asking in self.snapshots.askings.lock().iter().filter_map(Weak::upgrade) {
                let is_allowed = request.caller.is_none() || request.caller == asking.first.caller;
                if is_allowed && (guest, request_id) == (asking.guest, &asking.first.request_id) {
                    asking.is_called_off.store(true, SeqCst);
                }
            }
        }
        let (hold, taking) = {
            let takings = self.snapshots.takings.lock();
            let mut live = takings
                .range((guest, 0)..=(guest, Epoch::MAX))
                .filter(|(_, it)| it.is_under_way() || it.was_called_off());
            let ((_, hold), taking) = live.find(|((_, hold), it)| is_named(*hold, &it.current))?;
            (*hold, taking.clone())
        };
        if request.caller.is_some() && request.caller != taking.current.caller {
            return Some(Err(Refusal::HeldByAnother(hold).into()));
        }
        if !taking.decide(Fate::CalledOff) {
            let detail = "the snapshot has been taken; a repeat of its request returns it";
            return Some(Err(Problem::new(Code::TooLate, detail)));
        }
        let closing = &taking.current.closing(hold);
        let served = &Request { has_called_off: true, seen_epoch: None, ..request.clone() };
        let release = |copy: Arc<GuestCopy>| async move {
            let budget = deadline.saturating_duration_since(Instant::now());
            match copy.machine.order(&Order::Release(hold), budget).await {
                Ok(_)
                | Err(MachineError::Refused(Refusal::StaleEpoch(_) | Refusal::HoldLapsed(_))) => {}
                Err(error) => return Err(error),
            }
            let closed = copy.machine.submit(closing, budget).await?;
            // The guest keeps the answer for repeats.
            let budget = deadline.saturating_duration_since(Instant::now());
            match copy.machine.submit(served, budget).await {
                Err(MachineError::Refused(Refusal::StaleEpoch(_) | Refusal::HoldLapsed(_))) => {
                    Ok(closed)
                }
                answer => answer,
            }
        };
        Some(self.at_owner(guest, deadline, release).await)
    }

    /// The first answer to a request whose guest has left this host since.
    pub(crate) async fn snapshot_for(
        &self,
        guest: &str,
        request_id: &str,
    ) -> Result<Option<Snapshot>> {
        let mut doubt = None;
        for file in self.snapshots.files().await? {
            match self.snapshots.open(&file).await {
                Ok(Some((snapshot, header)))
                    if header.request_id.as_deref() == Some(request_id)
                        && super::is_of(&snapshot, guest) =>
                {
                    let snapshot = self.snapshots.get(&snapshot.id).await?;
                    return self.close_afar(request_id.into(), snapshot).await.map(Some);
                }
                // Damage stays, and must not hold up every repeat for ever.
                Err(unread) if unread.retryable => doubt = Some(unread),
                _ => {}
            }
        }
        doubt.map_or(Ok(None), Err)
    }
}
