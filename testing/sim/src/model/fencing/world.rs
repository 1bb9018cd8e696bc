//! The hosts, the guest and the ledger of the fencing model.

use stillpoint_handoff::Era;
use stillpoint_handoff::fence::{Boot, Fence};
use stillpoint_handoff::restart::{Door, Pass};
use stillpoint_handoff::{Mark, Side, part};

use super::controller::Controller;
use super::record::Record;
use super::{Action, Bounds};
use crate::model::moves::{Event, Moves, Seat};

pub const SOURCE: Seat = Seat(0, Side::Source);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Host {
    pub is_on: bool,
    pub boot: Boot,
    pub door: Door,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Ledger {
    pub fences: Vec<Fence<usize>>,
    pub guest: Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Order {
    pub host: usize,
    pub pass: Pass,
    /// From saved memory.
    pub resumes: bool,
    pub was_obeyed: bool,
}

/// What only the checks read.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Facts {
    /// The guest has had the right to run since the move's final pause.
    pub has_run_since_seal: bool,
    pub resumed_old_memory: bool,
    pub obeyed_twice: bool,
    pub cut_a_later_guest: bool,
    pub cut_a_guarded_host: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub moves: Moves,
    pub hosts: Vec<Host>,
    pub controllers: [Controller; 2],
    pub ledger: Ledger,
    backup: Option<Ledger>,
    pub era: Era,
    /// Each of these may arrive at any time, again and again, or never.
    pub orders: Vec<Order>,
    /// The ledger forgot the move before it could be cleared.
    is_orphan: bool,
    pub left: Bounds,
    pub facts: Facts,
}

impl World {
    pub fn new(bounds: &Bounds) -> Self {
        let (boot, era, hosts) = (Boot(0), Era::default(), usize::from(bounds.hosts));
        Self {
            moves: Moves::new(),
            hosts: vec![Host { is_on: true, boot, door: Door::new(boot) }; hosts],
            controllers: Default::default(),
            ledger: Ledger {
                fences: vec![Fence::new(boot, era); hosts],
                guest: Record::new(0, era),
            },
            backup: None,
            era,
            orders: Vec::new(),
            is_orphan: false,
            left: bounds.clone(),
            facts: Facts::default(),
        }
    }

    /// A source pledges, and the other copy dies before it has run.
    pub fn strand(&mut self) {
        use Action::*;
        self.left.moves = true;
        let hear = |mark: Mark| Handoff(SOURCE, Event::Hear(mark.into()));
        let there = |event| Handoff(SOURCE.other(), event);
        let copy = [Move { to: 1 }, there(Event::Prepare), Seal, there(Event::Arrive)];
        let fail = [hear(Mark::Ready), Handoff(SOURCE, Event::Pledge), ProcessDies(1)];
        let save = [hear(Mark::Dropped), Work(SOURCE), Work(SOURCE), Work(SOURCE)];
        for action in copy.into_iter().chain(fail).chain(save) {
            self.apply(action).expect("the move can take this course");
        }
    }

    /// None, and no change, if it cannot happen now.
    pub fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Controller(at, deed) => self.act(at, deed)?,
            Action::Report(host) => self.report(host)?,
            Action::Sight(host) => {
                self.ledger.fences.iter().find(|it| !it.is_known(self.era))?;
                self.moves.owners().find(|owner| *owner == host)?;
                let is_leaving = self.moves.seats().any(|seat| {
                    (seat, self.moves.host(seat)) == (SOURCE, host)
                        && !self.moves.word(seat).is_some_and(|it| it.finished)
                });
                self.ledger.guest.sight(host, is_leaving, self.era);
            }
            Action::PowerOn(host) => (!self.hosts[host].is_on).then(|| self.start_daemon(host))?,
            Action::Obey { order } => self.obey(order)?,
            Action::Move { to } => {
                let Host { is_on, boot, .. } = self.hosts[to];
                (self.left.moves && is_on && self.takes_guests(to, boot)).then_some(())?;
                self.moves.owners().find(|from| self.ledger.fences[*from].is_known(self.era))?;
                self.moves.begin(to)?;
                self.left.moves = false;
                self.ledger.guest.begin_move(to, self.era);
                self.note_placement(to);
            }
            Action::Seal => {
                self.moves.attempts.first().filter(|_| !self.is_orphan)?;
                self.moves.role(SOURCE.other()).mark?;
                self.moves.seal(SOURCE)?;
                self.moves.attempts[0].is_state_sent = true;
                self.facts.has_run_since_seal = false;
            }
            Action::Handoff(seat, event) => self.moves.apply(seat, event)?,
            Action::Work(seat) => self.moves.perform(seat, self.moves.due(seat)?.1)?,
            Action::Settle => {
                let word = |seat| self.moves.word(seat).filter(|it| it.finished);
                let went_on =
                    |seat| word(seat).is_some_and(|it| matches!(it.mark, Mark::Kept | Mark::Ran));
                let emptied =
                    self.moves.seats().find(|it| word(*it).is_some() && went_on(it.other()))?;
                self.ledger.guest.end_move(self.moves.host(emptied), self.era);
            }
            Action::BackUpLedger => {
                (self.left.ledger_faults > 0 && self.backup.is_none()).then_some(())?;
                self.backup = Some(self.ledger.clone());
            }
            Action::LoseWrites => {
                self.ledger = self.backup.take()?;
                self.left.ledger_faults -= 1;
                self.era.incarnation.0 += 1;
                self.is_orphan |= self.moves.seats().any(|it| self.moves.role(it).mark.is_none());
                self.controllers.iter_mut().for_each(|it| it.is_awaited = true);
            }
            Action::ProcessDies(host) => self.moves.kill(host)?,
            Action::DaemonDies(host) => {
                self.hosts[host].is_on.then(|| self.start_daemon(host))?;
                self.moves.restart_daemon(host);
            }
            Action::PowerFails(host) => self.hosts[host].is_on.then(|| self.cut_power(host))?,
            Action::LateHeartbeat(host) => {
                let boot = Boot(self.hosts[host].boot.0.checked_sub(1)?);
                let fence = &mut self.ledger.fences[host];
                fence.is_known(self.era).then(|| fence.hear(boot, self.era))?;
            }
        }
        self.catch_up();
        Some(())
    }

    pub fn takes_guests(&self, host: usize, boot: Boot) -> bool {
        let are_cuts_known = self.controllers.iter().all(|it| !it.is_awaited);
        let fence = &self.ledger.fences[host];
        // A controller reads this in the host's own record.
        let is_up = fence.boot() == boot && fence.is_known(self.era) && !fence.was_found_off();
        is_up && fence.keeps_its_power(are_cuts_known)
    }

    pub fn cut_power(&mut self, host: usize) {
        self.moves.cut_power(host);
        let boot = self.hosts[host].boot;
        self.hosts[host] = Host { is_on: false, boot, door: Door::new(boot) };
    }

    fn start_daemon(&mut self, host: usize) {
        let boot = Boot(self.hosts[host].boot.0 + 1);
        self.hosts[host] = Host { is_on: true, boot, door: Door::new(boot) };
    }

    fn report(&mut self, at: usize) -> Option<()> {
        let host = Some(&mut self.hosts[at]).filter(|it| it.is_on)?;
        let is_first = !self.ledger.fences[at].is_known(self.era);
        self.ledger.fences[at].hear(host.boot, self.era);
        if is_first {
            host.door.renew();
            if self.moves.processes[at].is_some() {
                self.ledger.guest.find_on(at, self.era);
            }
        }
        Some(())
    }

    fn obey(&mut self, at: usize) -> Option<()> {
        let Order { host, pass, resumes, was_obeyed } = self.orders[at];
        let is_free = self.hosts[host].is_on && self.moves.is_vacant(host);
        (is_free && self.hosts[host].door.admit(pass)).then_some(())?;
        self.moves.start(host);
        self.orders[at].was_obeyed = true;
        self.facts.obeyed_twice |= was_obeyed;
        self.facts.resumed_old_memory |= resumes && self.facts.has_run_since_seal;
        Some(())
    }

    /// The daemons do what takes no time, and the controllers speak for a host that is off.
    fn catch_up(&mut self) {
        for seat in self.moves.seats() {
            let host = self.moves.host(seat);
            if self.ledger.fences[host].is_off(self.era) {
                self.moves.apply(seat, Event::Retire);
            }
            while self.hosts[host].is_on {
                self.moves.speak(seat);
                match self.moves.due(seat) {
                    Some((_, it @ (part::Action::Mark(_) | part::Action::Done))) => {
                        self.moves.perform(seat, it)
                    }
                    _ => break,
                };
            }
        }
        self.moves.drop_what_is_unread();
        self.facts.has_run_since_seal |= self.moves.owners().next().is_some();
        for controller in &mut self.controllers {
            // Its compare-and-swap would fail.
            controller.survey.take_if(|it| (&it.read, it.era) != (&self.ledger.guest, self.era));
        }
    }
}
