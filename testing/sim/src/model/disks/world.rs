//! The daemons, the guest and the operator, who do what the real rules say.

use std::collections::BTreeSet;

use stillpoint_handoff::disks::{Claim, Debt, Extents, Generation, Lineage, Next, Step};
use stillpoint_handoff::{AttemptId, Mark, Side, part};

use super::storage::{Content, Has, Storage};
use super::{Action, Bounds};
use crate::model::moves::{Event, Moves, Seat};

/// The disks have one place.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Place(bool);

impl Extents for Place {
    fn add(&mut self, other: &Self) {
        self.0 |= other.0;
    }

    fn remove(&mut self, other: &Self) {
        self.0 &= !other.0;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Start {
    Afresh,
    From(Seat),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Host {
    pub storage: Storage,
    debt: Debt<Place>,
    pub starting: Option<Start>,
    /// An operator's acceptance is on its way.
    offer: Option<u64>,
}

/// The disks' stream in one attempt.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Stream {
    from: Generation,
    reused: Option<AttemptId>,
    is_connected: bool,
    /// The ledger that recorded it is lost, so it gets no clearance.
    is_orphan: bool,
    /// It began with nothing to send.
    pub was_spared: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub moves: Moves,
    pub hosts: Vec<Host>,
    pub streams: Vec<Stream>,
    /// Any of these may reach any host at any time, or never.
    pub claims: BTreeSet<Claim>,
    pub lineage: Lineage<usize>,
    /// Those that were offered after the last that a host has durably taken, in that order.
    later_lines: Vec<u64>,
    /// Each offer's host and line, if hosts carry those.
    carried: Option<Vec<(usize, u64)>>,
    pub faults_left: u8,
    rollbacks_left: u8,
    reopenings_left: u8,
    ledger_faults_left: u8,
    pub was_ledger_lost: bool,
}

impl World {
    pub fn new(bounds: &Bounds) -> Self {
        let host = |at| Host {
            storage: Storage::new(at == 0),
            debt: Debt::default(),
            starting: None,
            offer: None,
        };
        let mut world = Self {
            moves: Moves::new(),
            hosts: (0..bounds.hosts).map(host).collect(),
            streams: Vec::new(),
            claims: BTreeSet::new(),
            lineage: Lineage::default(),
            later_lines: Vec::new(),
            carried: bounds.carriers.then(Vec::new),
            faults_left: bounds.faults,
            rollbacks_left: bounds.rollbacks,
            reopenings_left: bounds.reopenings,
            ledger_faults_left: bounds.ledger_faults,
            was_ledger_lost: false,
        };
        world.catch_up();
        world
    }

    pub fn hearsay(&self) -> impl Iterator<Item = Option<Claim>> {
        self.claims.iter().copied().map(Some).chain([None])
    }

    pub fn is_idle(&self, host: usize) -> bool {
        self.moves.part_on(host).is_none() && self.hosts[host].starting.is_none()
    }

    fn storage(&mut self, seat: Seat) -> &mut Storage {
        &mut self.hosts[self.moves.host(seat)].storage
    }

    fn is_at(&self, seat: Seat, side: Side, marks: &[Mark]) -> Option<()> {
        let mark = self.moves.role(seat).mark?;
        (seat.1 == side && self.moves.is_playing(seat) && marks.contains(&mark)).then_some(())
    }

    /// The generation of the host's copy, if the ledger lets that run.
    fn allowed(&self, host: usize) -> Option<Generation> {
        Some(self.hosts[host].storage.folder.note()?.generation)
            .filter(|it| self.lineage.allows(*it))
    }

    /// None, and no change, if it cannot happen now.
    pub fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Move { to } => {
                let from = self.allowed(self.moves.owners().next()?)?;
                self.moves.begin(to)?;
                self.streams.push(Stream { from, ..Stream::default() });
            }
            Action::Handoff(seat, event) => {
                (event != Event::Prepare || self.is_idle(self.moves.host(seat))).then_some(())?;
                self.moves.apply(seat, event)?;
            }
            Action::Work(seat) => {
                let (mark, action) = self.moves.due(seat)?;
                match self.storage(seat).folder.before(seat.id(), mark, action) {
                    Next::Proceed => self.moves.perform(seat, action)?,
                    next => self.storage(seat).follow(next)?,
                }
            }
            Action::Receive(seat, heard) => self.receive(seat, heard)?,
            Action::Connect(seat) => self.connect(seat)?,
            Action::Send(seat) => self.send(seat, false)?,
            Action::Flush(seat) => self.send(seat, true)?,
            Action::Leave(seat) => self.leave(seat)?,
            Action::Overrun(seat) => {
                let left = self.reopenings_left.checked_sub(1)?;
                self.moves.overrun(seat)?;
                self.reopenings_left = left;
            }
            Action::HearOfReopening(seat) => self.moves.hear_of_reopening(seat)?,
            Action::Write { is_flushed } => {
                let owner = self.moves.owners().next()?;
                self.write(owner, is_flushed);
            }
            Action::Tidy(host, heard) => self.when_idle(host, |it| it.folder.tidy(heard))?,
            Action::Discard(host, heard) => {
                // A controller passes the order on only if what the two hosts have said allows it.
                let (mut lineage, Claim::Reached(other)) = (self.lineage.clone(), heard) else {
                    return None;
                };
                lineage.learn(
                    self.hosts[host].storage.folder.note().unwrap_or_default().generation.line,
                );
                lineage.learn(other.line);
                (!lineage.is_contested()).then_some(())?;
                self.when_idle(host, |it| it.folder.discard(heard))?;
            }
            Action::Start(host, saved) => self.start(host, saved)?,
            Action::GoOnStarting(host) => self.go_on_starting(host)?,
            Action::Offer(host) => {
                let is_quiet = |host| self.moves.is_vacant(host) && self.is_idle(host);
                (0..self.hosts.len()).all(is_quiet).then_some(())?;
                let own = self.hosts[host].storage.folder.line()?;
                self.rollbacks_left = self.rollbacks_left.checked_sub(1)?;
                // A controller asks that host first.
                self.lineage.learn(own);
                // The clock stands still, and goes back when the ledger is lost.
                let clock = if self.was_ledger_lost { 0 } else { 10 };
                let clock = self.carried.iter().flatten().map(|it| it.1 + 1).fold(clock, u64::max);
                let line = self.lineage.offer(host, clock);
                self.carried.iter_mut().for_each(|all| all.push((host, line)));
                self.hosts[host].offer = Some(line);
                self.later_lines.push(line);
            }
            Action::Accept(host) => {
                let line = self.hosts[host].offer?;
                self.when_idle(host, |it| it.folder.accept(line))?;
            }
            Action::Report(host) => {
                self.lineage.hear(&host, self.hosts[host].storage.folder.line()?);
                self.hosts[host].offer = None;
            }
            Action::LoseLedger => {
                self.ledger_faults_left = self.ledger_faults_left.checked_sub(1)?;
                (self.lineage, self.was_ledger_lost) = (Lineage::default(), true);
                match &self.carried {
                    Some(all) => all.iter().for_each(|it| self.lineage.recall(it.0, it.1)),
                    None => self.lineage.doubt(0..self.hosts.len()),
                }
                self.streams.iter_mut().for_each(|it| it.is_orphan = true);
            }
            Action::ReplaceIncoming(host) => {
                (self.is_idle(host) && self.moves.is_vacant(host)).then_some(())?;
                self.hosts[host].storage.replace_incoming()?;
                self.read_folder(host);
            }
            Action::ProcessDies(host) => self.moves.kill(host)?,
            Action::DaemonDies(host) => {
                self.moves.restart_daemon(host);
                self.read_folder(host);
            }
            Action::PowerFails { host, outcome } => {
                self.moves.cut_power(host);
                let storage = &mut self.hosts[host].storage;
                storage.seen = storage.outcomes[outcome];
                storage.outcomes = vec![storage.seen];
                self.read_folder(host);
            }
        }
        self.catch_up();
        Some(())
    }

    fn read_folder(&mut self, host: usize) {
        let Host { storage, starting, .. } = &mut self.hosts[host];
        (storage.folder, *starting) = (storage.seen.folder(), None);
    }

    fn when_idle(&mut self, host: usize, ask: impl Fn(&Storage) -> Next) -> Option<()> {
        let next = self.is_idle(host).then(|| ask(&self.hosts[host].storage))?;
        self.hosts[host].storage.follow(next)
    }

    fn receive(&mut self, seat: Seat, heard: Option<Claim>) -> Option<()> {
        self.is_at(seat, Side::Destination, &[Mark::Open])?;
        let folder = &self.hosts[self.moves.host(seat)].storage.folder;
        let next = folder.receive(seat.id(), self.streams[seat.0].from, heard);
        if matches!(next, Next::Do(Step::Write(_))) {
            self.streams[seat.0].reused = folder.left_by();
        }
        self.storage(seat).follow(next)
    }

    fn connect(&mut self, seat: Seat) -> Option<()> {
        self.is_at(seat, Side::Source, &[Mark::Open])?;
        self.is_at(seat.other(), Side::Destination, &[Mark::Open])?;
        let Stream { from, reused, is_connected, is_orphan, .. } = self.streams[seat.0];
        let next = self.storage(seat.other()).folder.receive(seat.id(), from, None);
        (next == Next::Proceed && !is_connected && !is_orphan).then_some(())?;
        let debt = &mut self.hosts[self.moves.host(seat)].debt;
        let goes_on = debt.begin(seat.id(), reused, Place(true));
        (self.streams[seat.0].is_connected, self.streams[seat.0].was_spared) =
            (true, debt.is_paid());
        if !goes_on {
            self.storage(seat.other()).fill(Content::default());
        }
        Some(())
    }

    /// Whether the disks' stream carries anything. It rests until a void state has been forgotten.
    fn flows(&self, seat: Seat) -> Option<()> {
        let is_held = self.moves.attempts[seat.0].is_state_void;
        (self.streams[seat.0].is_connected && !is_held).then_some(())
    }

    fn send(&mut self, seat: Seat, is_flush: bool) -> Option<()> {
        self.is_at(seat, Side::Source, &[Mark::Open, Mark::Frozen])?;
        self.is_at(seat.other(), Side::Destination, &[Mark::Open])?;
        self.flows(seat)?;
        let [from, to] = self.hosts.get_disjoint_mut(self.moves.attempts[seat.0].hosts).ok()?;
        if is_flush {
            to.storage.durable = to.storage.cached;
            from.debt.flushed();
        } else if from.debt.owed().0 {
            from.debt.send(&Place(true));
            (to.storage.cached, to.storage.durable) = (from.storage.cached, Content::default());
        }
        Some(())
    }

    fn leave(&mut self, seat: Seat) -> Option<()> {
        self.is_at(seat, Side::Source, &[Mark::Open])?;
        self.flows(seat)?;
        let storage = self.storage(seat);
        let next = storage.folder.leave(seat.id());
        if next != Next::Proceed {
            return storage.follow(next);
        }
        // The final pause flushes.
        storage.durable = storage.cached;
        for content in self.hosts.iter_mut().flat_map(|it| it.storage.contents()) {
            content.as_of &= !(1 << seat.0);
            if content.has == Has::All {
                content.as_of |= 1 << seat.0;
            }
        }
        self.moves.seal(seat)
    }

    /// It mends nothing that the writer's copy lacks.
    fn write(&mut self, writer: usize, is_flushed: bool) {
        let missed = if is_flushed { Has::Older } else { Has::Flushed };
        for (at, Host { storage, debt, .. }) in self.hosts.iter_mut().enumerate() {
            if at == writer {
                let has =
                    if storage.cached.has == Has::Flushed { Has::All } else { storage.cached.has };
                storage.fill(Content { has, as_of: 0 });
                storage.durable.has = if is_flushed { has } else { has.min(missed) };
                debt.dirty(&Place(true));
                continue;
            }
            for it in storage.contents() {
                it.has = if it.as_of == 0 { Has::Pieces } else { it.has.min(missed) };
            }
        }
    }

    fn start(&mut self, host: usize, saved: Option<Seat>) -> Option<()> {
        self.allowed(host)?;
        let folder = &self.hosts[host].storage.folder;
        let is_free = self.moves.is_vacant(host) && self.is_idle(host);
        let fits = saved.is_none_or(|seat| folder.fits(seat.id()));
        (is_free && fits && folder.start() != Next::Refuse).then_some(())?;
        self.hosts[host].starting = Some(saved.map_or(Start::Afresh, Start::From));
        Some(())
    }

    fn go_on_starting(&mut self, host: usize) -> Option<()> {
        let Host { storage, starting, .. } = &mut self.hosts[host];
        let next = starting.map(|_| storage.folder.start())?;
        if next != Next::Proceed {
            return storage.follow(next);
        }
        *starting = None;
        self.moves.start(host);
        self.write(host, false);
        Some(())
    }

    /// The daemons do what takes no time, and say what they may.
    pub fn catch_up(&mut self) {
        for seat in self.moves.seats() {
            loop {
                let folder = &self.hosts[self.moves.host(seat)].storage.folder;
                if self.moves.role(seat).mark.is_none_or(|mark| folder.may_say(seat.id(), mark)) {
                    self.moves.speak(seat);
                }
                match self.moves.due(seat) {
                    Some((mark, action @ (part::Action::Mark(_) | part::Action::Done)))
                        if folder.before(seat.id(), mark, action) == Next::Proceed =>
                    {
                        self.moves.perform(seat, action);
                    }
                    _ => break,
                }
            }
            if self.is_at(seat, Side::Source, &[Mark::Frozen]).is_some() {
                let is_paid = self.hosts[self.moves.host(seat)].debt.is_paid();
                self.moves.attempts[seat.0].is_state_sent |= is_paid;
            }
        }
        self.moves.drop_what_is_unread();
        for attempt in 0..self.streams.len() {
            if self.moves.forget_if_settled(attempt) {
                self.streams[attempt] = Stream::default();
            }
        }
        for host in 0..self.hosts.len() {
            self.follow_rollback(host);
            let is_idle = self.is_idle(host);
            let Host { storage, debt, .. } = &mut self.hosts[host];
            self.claims.extend(storage.folder.claim().filter(|_| is_idle));
            if self.moves.processes[host].is_none() {
                (storage.cached, *debt) = (storage.durable, Debt::default());
            }
        }
        for seat in self.moves.seats().filter(|seat| seat.1 == Side::Source) {
            if self.claims.contains(&Claim::Declined(seat.id())) && !self.moves.is_playing(seat) {
                let release = self.storage(seat).folder.release(seat.id());
                self.claims.extend(release);
            }
        }
    }

    /// Once an acceptance is durable, that copy's writes are the only ones that count.
    fn follow_rollback(&mut self, host: usize) {
        let outcomes = self.hosts[host].storage.outcomes.iter();
        let lines = outcomes.map(|it| it.note.map_or(0, |note| note.generation.line));
        let taken = self.later_lines.iter().position(|line| lines.clone().all(|it| it == *line));
        let Some(taken) = taken else { return };
        self.later_lines.drain(..=taken);
        for (at, it) in self.hosts.iter_mut().enumerate() {
            for content in it.storage.contents().into_iter().filter(|it| it.has != Has::Pieces) {
                content.has = if at == host { Has::All } else { Has::Older };
            }
        }
    }
}
