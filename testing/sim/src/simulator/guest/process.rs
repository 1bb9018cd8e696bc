//! One copy of a guest. It has no task: whoever looks at it first makes up for the time that passed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_checker::{Event, Execution};
use stillpoint_handoff::Marker;
use stillpoint_machine::{MachineError, Origin, Result, Saved, Shape, Start};
use stillpoint_runstate::*;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::devices::Board;
use super::machine::Computer;
use super::vcpus::{Memory, Vcpus};
use crate::simulator::CLOCK;
use crate::simulator::costs::{Cost, Stretch};
use crate::simulator::disk::Platter;
use crate::simulator::local_disks::OpenDisks;
use crate::simulator::stage::{Stage, note};
use crate::simulator::tenants::Wishes;
use crate::simulator::truth::Truth;

const RESET_TAKES: Duration = Duration::from_millis(2);

type Test = fn(&Copy) -> bool;
type Job = Box<dyn FnOnce(&mut Copy) + Send>;

pub struct Process {
    pub pid: u32,
    pub shape: Shape,
    pub gone: CancellationToken,
    /// Its answer to the next command takes this long, while it goes on serving others.
    pub answers_late: Mutex<Option<Duration>>,
    copy: Mutex<Copy>,
    /// The freezes in force, and the calls that wait for them to end.
    frozen: Mutex<(u32, VecDeque<Job>)>,
    /// It freezes as soon as a call has made this true, before it answers.
    freezes_when: Mutex<Option<Test>>,
}

pub struct Copy {
    pub pid: u32,
    pub host: String,
    pub shape: Shape,
    pub authority: Authority,
    pub marker: Marker,
    pub mark: Option<Arc<dyn stillpoint_machine::StoredMark>>,
    pub memory: Memory,
    pub vcpus: Vcpus,
    pub disks: Option<OpenDisks>,
    pub board: Option<Board>,
    pub dirty_limit: Option<u32>,
    /// Until then a vCPU stays in guest code.
    pub wedged_until: Instant,
    stage: Arc<Stage>,
    truth: Arc<Truth>,
    disk: Platter,
    caught_up: Instant,
    reset_done: Duration,
    /// How much longer it runs before it obeys its power button.
    powers_off_after: Option<Duration>,
    copy_began: Option<Stretch>,
    final_pause_began: Option<Stretch>,
    /// The current stretch of execution, and its epoch.
    stretch: Option<(Epoch, Execution)>,
}

impl Process {
    pub fn new(computer: &Computer, shape: &Shape, origin: Origin) -> Result<Arc<Self>> {
        let Computer { host, truth, disk, .. } = computer;
        let (stage, mut rescued) = (truth.stage.clone(), None);
        let mut memory = Memory::new(shape.pages());
        let is_heir =
            matches!(origin, Origin::Rescue { .. } | Origin::New { is_successor: true, .. });
        let disks = OpenDisks::open(computer, shape, &origin)?;
        let fits = matches!(origin, Origin::Rescue { fits_local_disks: true, .. });
        let (authority, vcpus) = match origin {
            Origin::Incoming(ticket) => (Authority::incoming(ticket), Vcpus::default()),
            Origin::Snapshot { .. } => return Err(invalid("simulated guests are not restored")),
            Origin::Rescue { path, generation, stops, .. } => {
                let file = disk.files.lock().get(&path).cloned();
                let file = file.ok_or_else(|| invalid("there is no such file"))?;
                let header = memory.restore(&file).map_err(invalid)?;
                let rescue = header.rescue.ok_or_else(|| invalid("it is no rescue"))?;
                let (vcpus, _): (_, Option<Parcel>) =
                    serde_json::from_slice(&header.saved.bytes).map_err(invalid)?;
                let receipts = postcard::from_bytes(&rescue.ahead.bytes).map_err(invalid)?;
                rescued = Some(rescue.ticket);
                let saved =
                    Authority::recovered(rescue.state, receipts, rescue.history, generation)?;
                (saved.inheriting(stops), vcpus)
            }
            Origin::New { workload, start, first_epoch, is_successor, stops, generation } => {
                let workload = serde_json::from_str(&workload).map_err(invalid)?;
                let mut authority =
                    Authority::owner_from(first_epoch).in_generation(generation).inheriting(stops);
                if is_successor {
                    authority.replace_lost_guest();
                }
                // A tenant's guest is a VM, whose shutdown ends with its memory. A stand-in's does not.
                let is_vm = truth.tenants.with(&shape.name, |_| ()).is_some();
                if is_vm && authority.state().stops().shutdown.is_some() {
                    authority.power_off("shutdown");
                }
                let stop = match start {
                    Start::Running => None,
                    Start::Paused => Some(Command::Pause { ttl: None, holder: "creator".into() }),
                    Start::Suspended => Some(Command::Suspend),
                    Start::Stopped | Start::Awaiting => unreachable!("only a real VM starts so"),
                };
                stop.map(|stop| authority.submit(&Request::new("start", stop))).transpose()?;
                (authority, Vcpus::boot(&workload, &mut memory, &stage.dice))
            }
        };
        let (pid, now) = (truth.next_pid(), Instant::now());
        let copy = Copy {
            pid,
            host: host.clone(),
            shape: shape.clone(),
            authority,
            marker: Marker::default(),
            mark: None,
            memory,
            vcpus,
            disks,
            board: computer.log.map(|log| Board::new(log, stage.clone())),
            dirty_limit: None,
            wedged_until: now,
            stage,
            truth: truth.clone(),
            disk: disk.clone(),
            caught_up: now,
            reset_done: Duration::ZERO,
            powers_off_after: None,
            copy_began: None,
            final_pause_began: None,
            stretch: None,
        };
        note!(copy.stage, "{copy} starts as {:?}", copy.state().tenure);
        if is_heir {
            truth.judge_stops(&copy);
        }
        if is_heir && rescued.is_none() && copy.state().generation > 0 {
            truth.restart(&copy);
        }
        if let Some(ticket) = &rescued {
            copy.disks.iter().filter(|_| fits).for_each(|it| it.judge_resumption(ticket.attempt));
            truth.recover(&copy, ticket.attempt, ticket.generation);
        }
        truth.tenants.note_start(&copy.stage, &copy, rescued.is_some());
        truth.observe(&copy);
        let (gone, answers_late, frozen, freezes_when) = Default::default();
        Ok(Arc::new(Self {
            pid,
            shape: shape.clone(),
            gone,
            answers_late,
            copy: Mutex::new(copy),
            frozen,
            freezes_when,
        }))
    }

    /// Runs `job` now, or when the process thaws, or never if it dies first.
    pub fn post(&self, job: impl FnOnce(&mut Copy) + Send + 'static) {
        let (freezes, backlog) = &mut *self.frozen.lock();
        match (self.gone.is_cancelled(), *freezes) {
            (true, _) => {}
            (false, 0) => {
                let copy = &mut *self.copy.lock();
                copy.serve(job);
                *freezes +=
                    u32::from(self.freezes_when.lock().take_if(|when| when(copy)).is_some());
            }
            (false, _) => backlog.push_back(Box::new(job)),
        }
    }

    /// For the judges' own notes.
    pub(super) fn annotate(&self, note: impl FnOnce(&mut Copy)) {
        note(&mut self.copy.lock());
    }

    /// Looks at the copy from outside, even while it is frozen.
    pub fn inspect<T>(&self, look: impl FnOnce(&Copy) -> T) -> T {
        self.post(|_| {});
        self.peek(look)
    }

    /// Like [`inspect`](Self::inspect), without making up for time. The tenure is always current.
    pub fn peek<T>(&self, look: impl FnOnce(&Copy) -> T) -> T {
        look(&self.copy.lock())
    }

    pub fn freeze(&self) {
        self.post(|_| {});
        self.frozen.lock().0 += 1;
    }

    #[cfg(test)]
    pub fn freeze_after(&self, when: Test) {
        *self.freezes_when.lock() = Some(when);
    }

    pub fn thaw(&self) {
        let (freezes, backlog) = &mut *self.frozen.lock();
        *freezes -= 1;
        if *freezes == 0 {
            let copy = &mut *self.copy.lock();
            let now = Instant::now();
            copy.authority.advance(now - std::mem::replace(&mut copy.caught_up, now));
            backlog.drain(..).for_each(|job| copy.serve(job));
        }
    }

    /// `by_fault` tells a machine's death from the engine's own act.
    pub fn end(&self, by_fault: bool) {
        if self.gone.is_cancelled() {
            return;
        }
        self.post(|_| {});
        self.gone.cancel();
        self.frozen.lock().1.clear();
        let copy = &mut *self.copy.lock();
        note!(copy.stage, "{copy} ends as {:?}", copy.state().tenure);
        copy.end_stretch();
        if !by_fault
            && copy.has_left()
            && copy.board.as_ref().is_some_and(|it| !it.has_had_its_audit())
        {
            copy.stage.fail(format_args!("P3: {copy} is ended before it was compared"));
        }
        copy.truth.ended(copy, by_fault, |attempt| copy.disk.has_rescue(attempt));
    }
}

pub(super) fn invalid(cause: impl ToString) -> MachineError {
    MachineError::Invalid(cause.to_string())
}

impl std::fmt::Display for Copy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} (pid {}) on {}", self.shape.name, self.pid, self.host)
    }
}

impl Copy {
    pub fn state(&self) -> &State {
        self.authority.state()
    }

    fn has_left(&self) -> bool {
        self.mark.as_ref().is_some_and(|it| it.get() == stillpoint_handoff::Mark::Left)
    }

    fn serve(&mut self, job: impl FnOnce(&mut Self)) {
        self.catch_up();
        job(self);
        self.work_button();
        self.board.iter_mut().for_each(|it| it.follow(&mut self.memory, self.authority.state()));
        self.time_the_engine();
        if !matches!(self.state().tenure, Tenure::Leaving(_)) {
            self.dirty_limit = None;
        }
        self.truth.observe(self);
    }

    /// Only tenants' guests have a button.
    fn work_button(&mut self) {
        if let Some(Switch::Press(stamp)) = self.state().switch_due()
            && let Some(delay) =
                self.truth.tenants.with(&self.shape.name, |wishes| wishes.press(stamp))
        {
            self.authority.pressing_button(stamp);
            self.authority.button_pressed(stamp);
            self.powers_off_after = self.powers_off_after.or(delay.map(|it| it + RESET_TAKES));
        }
    }

    pub fn has_stay_on_disk(&self) -> bool {
        let file = self.disk.files.lock().get("notes.json").cloned().unwrap_or_default();
        let notes = stillpoint_host::newest_notes(&file).unwrap_or_default().to_string();
        notes.replace('\\', "").contains(&format!(r#"{{"guest":"{}","rollout":"#, self.shape.id))
    }

    fn time_the_engine(&mut self) {
        let (state, now) = (self.authority.state(), self.stage.now());
        let time = |began: &mut Option<Stretch>, lasts: bool, cost: fn(Stretch) -> Cost| {
            if let Some(ticket) = state.tenure.ticket().filter(|_| lasts) {
                began.get_or_insert_with(|| Stretch {
                    ticket: ticket.clone(),
                    from: now,
                    until: now,
                });
            } else if let Some(stretch) = began.take() {
                self.stage.charge(cost(Stretch { until: now, ..stretch }));
            }
        };
        time(&mut self.copy_began, matches!(state.tenure, Tenure::Leaving(_)), Cost::Copy);
        time(
            &mut self.final_pause_began,
            state.hold_of(HoldKind::Migration).is_some(),
            Cost::Stall,
        );
    }

    /// Each turn ends at the next change that the guest makes by itself.
    fn catch_up(&mut self) {
        let now = Instant::now();
        while self.caught_up < now {
            let admission = self.state().admission();
            let own_change = match admission {
                Admission::Closed => None,
                Admission::Reset => Some(RESET_TAKES - self.reset_done),
                Admission::Open => self
                    .vcpus
                    .reboots_at_step
                    .map(|at| Duration::from_millis(at - self.vcpus.steps)),
            };
            let button = self.powers_off_after.filter(|_| admission == Admission::Open);
            let changes = own_change.into_iter().chain(button).chain(self.state().next_lapse());
            let turn = changes.fold(now - self.caught_up, Duration::min);
            match admission {
                Admission::Closed => {}
                Admission::Reset => self.reset_for(turn),
                Admission::Open => self.run_for(turn),
            }
            self.caught_up += turn;
            self.authority.advance(turn);
            self.powers_off_after = button.map(|left| left - turn).or(self.powers_off_after);
            if self.powers_off_after.take_if(|left| left.is_zero()).is_some() {
                note!(self.stage, "{self} powers off");
                drop(self.authority.halted(HoldKind::PowerOff));
            }
            self.work_button();
        }
    }

    fn reset_for(&mut self, time: Duration) {
        self.reset_done += time;
        if self.reset_done == RESET_TAKES {
            (self.reset_done, self.powers_off_after) = (Duration::ZERO, None);
            let fails = |it: &mut Wishes| std::mem::take(&mut it.fails_next_boot);
            if self.truth.tenants.with(&self.shape.name, fails) == Some(true) {
                self.stage.mark("stay: a boot fails");
                return self.authority.power_off("a start that failed (its disk is missing)");
            }
            self.vcpus.reset(&mut self.memory, &self.stage.dice);
            self.authority.reset_finished();
        }
    }

    fn run_for(&mut self, time: Duration) {
        let (start, steps_before) = (self.stage.nanos(self.caught_up), self.vcpus.steps);
        let limit = self.dirty_limit.map(|each| u64::from(each) * u64::from(self.shape.vcpus));
        self.vcpus.run(time, limit, &mut self.memory, &self.stage.dice);
        self.disks.iter().for_each(OpenDisks::write);

        let state = self.authority.state();
        self.board.iter_mut().for_each(|board| board.run(time, &mut self.memory, state));
        if let Some((_, over)) = self.stretch.take_if(|(epoch, _)| *epoch != state.epoch) {
            self.stage.record(Event::Ran(over));
        }
        let (_, stretch) = self.stretch.get_or_insert_with(|| {
            let execution = Execution {
                guest: self.shape.id.to_string(),
                host: self.host.clone(),
                arrived_by: state.arrived_by.map(|attempt| attempt.to_string()),
                generation: state.generation,
                clock: CLOCK.into(),
                first_step: start + 2,
                last_step: 0,
                steps_before,
                steps_after: 0,
            };
            (state.epoch, execution)
        });
        stretch.last_step = (start + time.as_nanos() as u64).saturating_sub(2);
        stretch.steps_after = self.vcpus.steps;

        if self.vcpus.reboots_at_step.take_if(|at| *at == self.vcpus.steps).is_some() {
            self.authority.order(&Order::Reboot).expect("a running guest can reboot");
        }
    }

    fn end_stretch(&mut self) {
        if let Some((_, over)) = self.stretch.take() {
            self.stage.record(Event::Ran(over));
        }
    }

    /// Refuses a stop that comes after its deadline, or that a vCPU would not honour by then.
    fn stop_by(&self, deadline: Instant) -> Result<(), Refusal> {
        let is_wedged = self.wedged_until > deadline && self.state().admission() == Admission::Open;
        match is_wedged || Instant::now() > deadline {
            true => Err(Refusal::VcpuUnresponsive),
            false => Ok(()),
        }
    }

    pub fn submit(&mut self, request: &Request, deadline: Instant) -> Result<Answer> {
        if Instant::now() > deadline || self.authority.stops(request) {
            self.stop_by(deadline)?;
        }
        // A capture's lanes would pass for the move's.
        if self.board.is_some() && matches!(request.command, Command::Snapshot { .. }) {
            return Err(invalid("a snapshot would not match the guest's disk"));
        }
        let was_awake = self.state().suspended_at.is_none();
        let before = request.command.is_drastic().then(|| self.state().clone());
        let outcome = self.authority.submit(request);
        if let Some(before) = before.filter(|it| outcome.is_ok() && it.epoch != self.state().epoch)
        {
            self.truth.tenants.note_command(&self.stage, self, request, &before);
        }
        if let Some(stamp) = self.state().suspended_at.filter(|_| was_awake) {
            self.truth.note_suspension(self.shape.id, stamp, &request.id);
        }
        if self.state().tenure.has_right() && !matches!(outcome, Err(Refusal::TooOld(_))) {
            self.truth.note_served(self.shape.id, request);
        }
        note!(self.stage, "{self}: {} {:?}: {outcome:?}", request.id, request.command);
        if request.command == Command::Withdraw {
            self.stage.mark("guest: a pause is withdrawn");
        }
        Ok(outcome?)
    }

    pub fn lose_engine(&mut self) {
        for order in self.marker.take_back().into_iter().chain([Order::EngineGone]) {
            drop(self.order(&order, Instant::now()));
        }
    }

    pub fn order(&mut self, order: &Order, deadline: Instant) -> Result<Answer> {
        if Authority::order_stops(order) {
            self.stop_by(deadline)?;
        }
        let outcome = self.marker.permit(order).and_then(|()| self.authority.order(order));
        note!(self.stage, "{self}: {order:?}: {outcome:?}");
        let name = format!("{order:?}");
        let name = name.split([' ', '(']).next().unwrap_or_default();
        let fate = if outcome.is_ok() { "accepted" } else { "refused" };
        self.stage.mark(format_args!("guest: {name} is {fate}"));
        if *order == Order::EngineGone {
            self.dirty_limit = None;
        }
        Ok(outcome?)
    }

    /// Without a parcel, it is for a snapshot.
    pub fn save(&self, parcel: Option<Parcel>) -> Saved {
        if parcel.is_none() && !self.state().tenure.has_right() {
            self.stage.mark("guest: a sealed copy is salvaged");
            self.truth.salvaging(self);
        }
        let sent = self.board.as_ref().filter(|_| parcel.is_some()).and_then(Board::checksum);
        let bytes = serde_json::to_vec(&(&self.vcpus, parcel)).expect("state has only simple keys");
        Saved { bytes, checksum: sent.unwrap_or(self.memory.checksum) }
    }

    pub fn arrive(&mut self, saved: &Saved) -> Result<u64> {
        let (vcpus, parcel): (_, Option<_>) =
            serde_json::from_slice(&saved.bytes).map_err(invalid)?;
        let (expected, found) = (saved.checksum, self.memory.checksum);
        if expected != found {
            // The check would save the guest, and hide the bug.
            self.stage.fail(format_args!("P3: {self} has other memory than its sealed source"));
            return Err(MachineError::Mismatch { expected, found });
        }
        self.authority.arrive(parcel.ok_or_else(|| invalid("this state was not sealed"))?)?;
        self.vcpus = vcpus;
        note!(self.stage, "{self} has arrived");
        Ok(found)
    }
}
