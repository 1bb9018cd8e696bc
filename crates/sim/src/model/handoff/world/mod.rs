//! One guest, its hosts, the ledger and everything that has been said.

mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use stillpoint_handoff::host::{self, Step};
use stillpoint_handoff::ledger::Decision;
use stillpoint_handoff::{AttemptId, Incarnation, Ruling, Side, Testimony, Ticket, Verdict};
use stillpoint_runstate::{Answer, Authority, Order, Parcel, Tenure};

use super::{Action, Bounds, Disk, SIDES};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    /// From a verified destination. It stands for its claim and for its proposal.
    Commit,
    Grant,
    Disclaimer,
    Ruling(Ruling),
    /// To the destination, while undecided. A source may be questioned at any time, and either
    /// host with any ruling in the air.
    Question,
    Testimony(Side, Testimony),
}

impl Message {
    fn rank(self) -> (u8, u8, u8) {
        match self {
            Self::Commit => (0, 0, 0),
            Self::Grant => (0, 0, 1),
            Self::Disclaimer => (0, 0, 2),
            Self::Ruling(ruling) => (1, 0, ruling as u8),
            Self::Question => (2, 0, 0),
            Self::Testimony(side, testimony) => (3, side as u8, testimony as u8),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Attempt {
    ticket: Arc<Ticket>,
    /// By [`Side`].
    hosts: [u8; 2],
    prepared: bool,
    is_over: bool,
    parcel: Option<Arc<Parcel>>,
    /// Sorted by rank.
    air: Vec<Message>,
    /// What each side's daemon remembers.
    remembered: [Option<Testimony>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Ledger {
    /// None for a disk that no process serves.
    incarnation: Option<Incarnation>,
    records: BTreeMap<u8, Decision>,
    retired: BTreeSet<u8>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub left: Bounds,
    /// The newest generation that has had the right to run.
    pub newest: u64,
    /// By host and the attempt that made the copy.
    copies: BTreeMap<(u8, Option<u8>), Arc<Authority>>,
    attempts: Vec<Attempt>,
    ledger: Ledger,
    spare: Ledger,
    /// A machine died, or was declared dead, with a copy that had the right or a claim to it.
    owner_died: bool,
}

impl World {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            left: bounds,
            newest: 0,
            copies: [((0, None), Arc::new(Authority::owner()))].into(),
            attempts: Vec::new(),
            ledger: Ledger { incarnation: Some(Incarnation(u128::MAX)), ..Ledger::default() },
            spare: Ledger::default(),
            owner_died: false,
        }
    }

    pub fn owners(&self) -> impl Iterator<Item = (u8, &Authority)> {
        let copies = self.copies.iter().map(|((host, _), copy)| (*host, &**copy));
        copies.filter(|(_, copy)| copy.state().tenure.has_right())
    }

    pub fn in_the_air(&self, attempt: u8) -> impl Iterator<Item = Message> {
        self.attempts[attempt as usize].air.iter().copied()
    }

    pub fn has_ruled(&self, ruling: Ruling) -> bool {
        self.has_said(Message::Ruling(ruling))
    }

    pub fn has_said(&self, message: Message) -> bool {
        self.attempts.first().is_some_and(|first| first.air.contains(&message))
    }

    /// None if the action cannot happen now.
    pub fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Start { to } => self.start(to)?,
            Action::Prepare { attempt } => {
                let made = self.attempt(attempt);
                if made.prepared || made.remembered[Side::Destination as usize].is_some() {
                    return None;
                }
                made.prepared = true;
                let (to, copy) = (made.hosts[1], Authority::incoming((*made.ticket).clone()));
                self.copies.insert((to, Some(attempt)), Arc::new(copy));
            }
            Action::Begin { attempt } => {
                let made = self.attempt(attempt);
                let begin = made.prepared.then(|| Order::Begin((*made.ticket).clone()))?;
                self.order(attempt, Side::Source, &begin)?;
            }
            Action::Seal { attempt } => {
                let id = self.attempt(attempt).ticket.attempt;
                let held = self.order(attempt, Side::Source, &Order::HoldForMigration(id))?;
                let Answer::Held { epoch: hold, .. } = held else { return None };
                self.order(attempt, Side::Source, &Order::Seal { attempt: id, hold })?;
                let parcel = self.party(attempt, Side::Source)?.parcel(0).ok()?;
                self.attempt(attempt).parcel = Some(Arc::new(parcel));
            }
            Action::Arrive { attempt } => {
                let parcel = self.attempt(attempt).parcel.take()?;
                let copy = Arc::make_mut(self.party(attempt, Side::Destination)?);
                copy.arrive((*parcel).clone()).ok()?;
                self.owner_died |= self.is_retired(attempt, Side::Destination);
                self.act(attempt, Side::Destination, Ruling::Undecided);
            }
            Action::Propose { attempt, verdict } => self.propose(attempt, verdict),
            Action::Claim { attempt } => {
                let mut is_granted = false;
                self.write(attempt, |record, current| is_granted = record.claim(current));
                is_granted.then(|| self.say(attempt, Message::Grant));
            }
            Action::UseGrant { attempt } => {
                let heeds = !self.in_the_air(attempt).any(|said| said == Message::Disclaimer);
                heeds.then(|| self.act(attempt, Side::Destination, Ruling::Committed))?;
            }
            Action::GiveUpClaim { attempt } => {
                let step = self.next_step(attempt, Side::Destination, Ruling::Undecided);
                matches!(step, Step::Propose(_)).then(|| self.say(attempt, Message::Disclaimer))?;
            }
            Action::Disclaim { attempt } => self.write(attempt, |record, _| record.disclaim()),
            Action::Decide { attempt, verdict } => self.decide(attempt, verdict)?,
            Action::Trim { attempt } => {
                self.left.trims = self.left.trims.checked_sub(1)?;
                self.ledger.records.remove(&attempt).filter(Decision::is_settled)?;
            }
            Action::Act { attempt, side, ruling } => self.act(attempt, side, ruling),
            Action::Answer { attempt, side, ruling } => drop(self.answer(attempt, side, ruling)?),
            Action::Hear { attempt, side, testimony } => {
                self.write(attempt, |record, _| record.hear(side, testimony));
            }
            Action::Backup => {
                self.left.backups -= 1;
                self.spare = Ledger { incarnation: None, ..self.ledger.clone() };
            }
            Action::Restart(disk) => self.restart(disk),
            Action::SwitchToRival => {
                self.spare.incarnation?;
                mem::swap(&mut self.ledger, &mut self.spare);
            }
            Action::PowerOff { host } => {
                self.declare_dead(host);
                self.copies.extract_if(.., |(on, _), _| *on == host).last()?;
            }
            Action::Wipe { host } => {
                self.left.host_faults -= 1;
                let sides =
                    self.attempts.iter_mut().flat_map(|a| a.hosts.iter().zip(&mut a.remembered));
                sides.filter(|(on, _)| **on == host).filter_map(|(_, word)| word.take()).last()?;
            }
            Action::Retire { host } => {
                self.declare_dead(host);
                self.ledger.retired.insert(host).then_some(())?;
                self.publish();
            }
        }
        self.forget_the_past();
        Some(())
    }

    /// Drops what can no longer matter, so that equal futures meet. Once both hosts have given
    /// their last word on an attempt, it cannot touch another. What may still happen to its record
    /// is checked on the last unruly attempt, which stays to the end.
    fn forget_the_past(&mut self) {
        for (attempt, made) in (0..).zip(&mut self.attempts) {
            if made.remembered[Side::Destination as usize].is_some() {
                made.parcel = None;
            }
            if made.remembered.iter().all(Option::is_some) && attempt + 1 != self.left.unruly {
                (made.is_over, made.prepared) = (true, false);
                (made.air, made.remembered) = Default::default();
                self.ledger.records.remove(&attempt);
                self.spare.records.remove(&attempt);
            }
        }
    }

    pub fn open_attempts(&self) -> impl Iterator<Item = u8> {
        (0..).zip(&self.attempts).filter(|(_, made)| !made.is_over).map(|(attempt, _)| attempt)
    }

    fn attempt(&mut self, attempt: u8) -> &mut Attempt {
        &mut self.attempts[attempt as usize]
    }

    fn say(&mut self, attempt: u8, message: Message) {
        let air = &mut self.attempt(attempt).air;
        if let Err(place) = air.binary_search_by_key(&message.rank(), |said| said.rank()) {
            air.insert(place, message);
        }
    }

    fn start(&mut self, to: u8) -> Option<()> {
        let (from, owner) = self.owners().next()?;
        let is_busy = self.ledger.records.values().any(|record| record.verdict().is_none());
        // Hosts that have had no part yet are all alike.
        let first_unused = self.attempts.iter().map(|made| made.hosts[1]).max().unwrap_or(0) + 1;
        if from == to || is_busy || to > first_unused {
            return None;
        }
        let attempt = self.attempts.len() as u8;
        let ticket = Ticket {
            attempt: AttemptId(attempt.into()),
            from: from.to_string(),
            to: to.to_string(),
            generation: owner.state().generation,
        };
        self.left.attempts -= 1;
        self.attempts.push(Attempt {
            ticket: Arc::new(ticket),
            hosts: [from, to],
            prepared: false,
            is_over: false,
            parcel: None,
            air: Vec::new(),
            remembered: [None; 2],
        });
        self.ledger.records.insert(attempt, Decision::pending(self.ledger.incarnation?));
        if attempt >= self.left.unruly {
            self.apply(Action::Prepare { attempt })?;
            return self.apply(Action::Begin { attempt });
        }
        Some(())
    }

    /// Decides an orderly attempt and tells its hosts. Only a source's kept copy may linger.
    fn decide(&mut self, attempt: u8, verdict: Verdict) -> Option<()> {
        let record = self.ledger.records.get(&attempt)?;
        (record.verdict().is_none() && !record.is_orphan(self.incarnation())).then_some(())?;
        if verdict == Verdict::Committed {
            self.apply(Action::Arrive { attempt })?;
        }
        self.propose(attempt, verdict);
        self.question(attempt, Side::Destination);
        if verdict == Verdict::Aborted {
            self.question(attempt, Side::Source);
        }
        Some(())
    }

    fn restart(&mut self, disk: Disk) {
        match disk {
            Disk::Same => {}
            Disk::Spare => mem::swap(&mut self.ledger, &mut self.spare),
            Disk::Empty => self.spare = mem::take(&mut self.ledger),
        }
        self.left.restarts -= 1;
        self.ledger.incarnation = Some(Incarnation(self.left.restarts.into()));
        if !self.left.rivals {
            self.spare.incarnation = None;
        }
        // Forgetting what can no longer matter lets equal futures meet.
        if self.left.restarts == 0 {
            self.left.backups = 0;
            if self.spare.incarnation.is_none() {
                self.spare = Ledger::default();
            }
        }
        self.publish();
    }

    fn declare_dead(&mut self, host: u8) {
        self.left.host_faults -= 1;
        self.owner_died |= self.copies.iter().any(|((on, _), copy)| {
            *on == host && !matches!(copy.state().tenure, Tenure::Incoming(_))
        });
    }

    fn party(&mut self, attempt: u8, side: Side) -> Option<&mut Arc<Authority>> {
        let Attempt { ticket, hosts, .. } = &self.attempts[attempt as usize];
        let on_host = self.copies.iter_mut().filter(|((on, _), _)| *on == hosts[side as usize]);
        on_host.map(|(_, copy)| copy).find(|copy| host::is_party(side, ticket, copy.state()))
    }

    fn order(&mut self, attempt: u8, side: Side, order: &Order) -> Option<Answer> {
        let answer = Arc::make_mut(self.party(attempt, side)?).order(order).ok()?;
        self.copies.retain(|_, copy| copy.state().tenure != Tenure::Ended);
        let generations = self.owners().map(|(_, copy)| copy.state().generation);
        self.newest = generations.fold(self.newest, u64::max);
        if let Some(testimony) = host::testimony_of_order(order) {
            self.testify(attempt, side, testimony);
        }
        Some(answer)
    }

    fn testify(&mut self, attempt: u8, side: Side, testimony: Testimony) -> Testimony {
        if testimony != Testimony::Sealed {
            self.attempt(attempt).remembered[side as usize] = Some(testimony);
        }
        self.say(attempt, Message::Testimony(side, testimony));
        testimony
    }

    fn next_step(&mut self, attempt: u8, side: Side, ruling: Ruling) -> Step {
        let ticket = self.attempt(attempt).ticket.clone();
        match self.party(attempt, side).map(|copy| &copy.state().tenure) {
            Some(tenure) if tenure.ticket() == Some(&ticket) => host::next_step(tenure, ruling),
            _ => Step::Done,
        }
    }

    fn act(&mut self, attempt: u8, side: Side, ruling: Ruling) {
        match self.next_step(attempt, side, ruling) {
            Step::Order(order) | Step::Salvage(order) => drop(self.order(attempt, side, &order)),
            Step::Propose(Verdict::Committed) => self.say(attempt, Message::Commit),
            // Anyone may propose an abort at any time.
            Step::Propose(Verdict::Aborted) | Step::Done => {}
        }
    }

    /// None if the host cannot say yet.
    fn answer(&mut self, attempt: u8, side: Side, ruling: Ruling) -> Option<Testimony> {
        let ticket = self.attempt(attempt).ticket.clone();
        if let Some(copy) = self.party(attempt, side)
            && let Some(order) = host::before_testifying(side, &ticket, copy.state(), ruling)
        {
            self.order(attempt, side, &order)?;
        }
        let testimony = match self.party(attempt, side) {
            Some(copy) => host::testimony(side, &ticket, copy.state())?,
            None => self.attempt(attempt).remembered[side as usize].unwrap_or(Testimony::Nothing),
        };
        Some(self.testify(attempt, side, testimony))
    }

    fn propose(&mut self, attempt: u8, verdict: Verdict) {
        self.write(attempt, |record, current| record.propose(verdict, current));
    }

    fn write(&mut self, attempt: u8, change: impl FnOnce(&mut Decision, Incarnation)) {
        let current = self.incarnation();
        change(self.ledger.records.entry(attempt).or_insert_with(Decision::rebuilt), current);
        self.publish();
    }

    fn incarnation(&self) -> Incarnation {
        self.ledger.incarnation.expect("the serving ledger is live")
    }

    fn is_retired(&self, attempt: u8, side: Side) -> bool {
        self.ledger.retired.contains(&self.attempts[attempt as usize].hosts[side as usize])
    }

    /// Puts into the air all that a controller may say from the ledger as it is now. Rulings reach
    /// retired hosts too, as they would if a call raced with the retirement.
    fn publish(&mut self) {
        for (attempt, record) in self.ledger.records.clone() {
            if record.verdict().is_some() {
                self.say(attempt, Message::Ruling(record.ruling()));
            }
            for side in SIDES {
                if !record.may_question(side, self.incarnation()) {
                    continue;
                }
                if self.is_retired(attempt, side) {
                    self.say(attempt, Message::Testimony(side, Testimony::Nothing));
                } else if side == Side::Destination && record.verdict().is_none() {
                    self.say(attempt, Message::Question);
                }
            }
        }
    }
}
