//! The handoff, with the production parts, markers, decisions and authorities.
//!
//! The model adds only what carries their words and orders, and the faults.

mod guest;
mod host;
mod ledger;
mod released;
mod reopening;
mod rules;
mod world;

use stateright::{Model, Property};
use stillpoint_handoff::part::Part;
use stillpoint_handoff::{Decision, Mark, Side, Verdict, Word};
use stillpoint_runstate::Authority;

use self::ledger::Disk;
use self::world::{Attempt, Errand, HOSTS, Process, Role, Seat, World};
use super::marks::Words;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Bounds {
    /// The second may overlap the first, go back, or follow a recovery.
    #[arg(long, default_value_t = 1)]
    pub attempts: usize,
    /// Deaths of processes, daemons and machines, failed orders, forgotten marks and retirements.
    #[arg(long, default_value_t = 1)]
    pub faults: u8,
    /// Checks what the ledger records. Without this, it clears and calls off anything at any time.
    #[arg(long)]
    pub ledger: bool,
    /// Restarts on any disk, and writes that are lost unnoticed.
    #[arg(long, default_value_t = 0, requires = "ledger")]
    pub ledger_faults: u8,
    /// Leases, their resumes, and a deletion.
    #[arg(long, default_value_t = 0)]
    pub commands: u8,
    /// Seals that come too late, and are taken back for another final pause.
    #[arg(long, default_value_t = 0)]
    pub reopenings: u8,
    /// The guest is of the released build, and the upgrade may come in mid-attempt.
    #[arg(long)]
    pub released: bool,
}

/// Whatever is slow, hangs or keeps failing, such as a save, is an action that is not taken.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Record { to: usize },
    Start(Seat),
    Work(Seat),
    ReadInbox(usize),
    NoticeDeath(usize),
    Hear(Seat, Word),
    Ask(Seat),
    ReadStream(Seat),
    TimeOut(Seat),
    MissSource(usize),
    MissDaemon(usize),
    LedgerHears(Seat, Word),
    LedgerHearsNeverBegan(usize),
    LedgerHearsOfNote(usize),
    LedgerHearsOfRevival(usize),
    Carry(usize),
    Adopt(usize),
    CallOff(usize),
    Expire(usize),
    Appoint(Seat),
    Close(usize),
    Command(usize),
    LeasePasses,
    Delete,
    Recover(Seat, usize),
    LoseWrites { disk: Disk, is_noticed: bool },
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    ProcessDies(usize),
    OrderFails(usize),
    DaemonDies(usize),
    PowerFails(usize),
    Retire(usize),
    Forget(Seat),
}

impl World {
    /// None if it cannot happen now, and then the world must be dropped.
    fn apply(&mut self, action: Action, has_ledger: bool) -> Option<()> {
        match action {
            Action::Record { to } => self.record(to, has_ledger)?,
            Action::Start(seat) => self.start(seat)?,
            Action::Work(seat) => self.work(seat)?,
            Action::ReadInbox(process) => self.read_inbox(process, false)?,
            Action::NoticeDeath(process) => self.notice_death(process)?,
            Action::Hear(seat, word) => self.role_mut(seat).part.as_mut()?.rules.hear(word),
            Action::Ask(seat) => {
                let is_over = self.is_over(seat.0);
                let is_awaited = self.role(seat.other()).mark.is_some_and(Part::depends_on_peer);
                (is_over || is_awaited || self.keeps_ready_to_itself(seat))
                    .then(|| self.answer(seat, is_over))?;
            }
            Action::ReadStream(seat) => self.read_stream(seat)?,
            Action::TimeOut(seat) => self.time_out(seat)?,
            Action::MissDaemon(process) => self.miss_daemon(process)?,
            Action::LedgerHears(seat, word) => {
                let decision = self.attempts[seat.0].decision.as_mut()?;
                decision.hear(seat.1, word);
                // Controllers pass on what they have made of a host's words.
                let merged = decision.word(seat.1)?;
                self.role_mut(seat).said.insert(merged);
            }
            Action::LedgerHearsNeverBegan(attempt) => self.hear_never_began(attempt)?,
            Action::LedgerHearsOfNote(attempt) => self.hear_of_note(attempt)?,
            Action::LedgerHearsOfRevival(attempt) => self.hear_of_revival(attempt)?,
            Action::MissSource(attempt) => self.miss_source(attempt)?,
            Action::Carry(attempt) => self.carry(attempt)?,
            Action::Adopt(attempt) => self.adopt_copy(attempt)?,
            Action::CallOff(attempt) => self.call_off(attempt)?,
            Action::Expire(attempt) => self.expire(attempt)?,
            Action::Appoint(seat) => self.appoint(seat)?,
            Action::Close(attempt) => self.close(attempt)?,
            Action::Command(process) => self.command(process)?,
            Action::LeasePasses => self.let_lease_pass()?,
            Action::Delete => self.delete()?,
            Action::Recover(seat, host) => self.recover(seat, host)?,
            Action::LoseWrites { disk, is_noticed } => self.lose_writes(disk, is_noticed)?,
            Action::Fault(fault) => self.suffer(fault)?,
        }
        self.catch_up();
        Some(())
    }

    fn suffer(&mut self, fault: Fault) -> Option<()> {
        self.faults_left = self.faults_left.checked_sub(1)?;
        match fault {
            Fault::ProcessDies(at) => {
                self.processes[at].image.map(|_| self.processes[at].kill())?
            }
            Fault::OrderFails(at) => {
                // A refusal comes before the mark, so the daemon cannot have made that already.
                let (seat, errand, _) = self.processes[at].inbox?;
                let is_open = !self.role(seat).mark?.is_final();
                (is_open && !matches!(errand, Errand::Hold | Errand::Seal)).then_some(())?;
                self.read_inbox(at, true)?;
            }
            Fault::DaemonDies(host) => self.restart(host, false),
            Fault::PowerFails(host) => self.restart(host, true),
            Fault::Retire(host) => self.retire(host),
            Fault::Forget(seat) => self.forget(seat)?,
        }
        Some(())
    }

    /// A later attempt's source can do nothing before this.
    fn has_gone_on(&self) -> bool {
        let last = self.attempts.last();
        self.was_recovered || last.is_some_and(|it| it.roles.iter().any(|role| role.went_on))
    }

    /// Makes one state of those that differ only in what nothing will read again.
    fn drop_what_is_unread(&mut self, seat: Seat) {
        let is_over = |role: &Role| role.mark.is_some_and(Mark::is_final);
        let is_deaf = |role: &Role| is_over(role) || role.mark.is_some() && role.part.is_none();
        let is_unheard =
            is_deaf(self.role(seat.other())) && self.attempts[seat.0].decision.is_none();
        let (word, role) = (self.word(seat), self.role_mut(seat));
        if is_over(role)
            && let Some(part) = &mut role.part
        {
            (part.rules, part.is_own, part.is_cleared) = (Part::new(seat.1), false, false);
        }
        if is_unheard {
            role.said = Words::default();
            word.inspect(|word| role.said.insert(*word));
        }
        if seat.1 == Side::Destination && is_over(role) && self.role(seat).part.is_none() {
            (self.attempts[seat.0].parcel, self.attempts[seat.0].stream) = (None, None);
        }
    }

    /// The daemons make the marks that are due, and a copy that may run outdates every other.
    fn catch_up(&mut self) {
        self.seats().for_each(|seat| self.follow_rules(seat));
        for Attempt { decision, facts, .. } in &mut self.attempts {
            let verdict = decision.as_ref().and_then(Decision::verdict);
            facts.was_committed |= verdict == Some(Verdict::Committed);
            facts.was_aborted |= verdict == Some(Verdict::Aborted);
        }
        if self.owner().is_some() {
            let others = self.processes.iter_mut().filter(|process| !process.has_right());
            let parcels = self.attempts.iter_mut().flat_map(|attempt| &mut attempt.parcel);
            others.flat_map(|it| &mut it.image).chain(parcels).for_each(|it| it.is_stale = true);
        }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let guest = Process { is_released: self.released, ..Process::new(0, Authority::owner()) };
        let world = World {
            hosts: Default::default(),
            processes: vec![guest],
            attempts: Vec::new(),
            incarnation: 0,
            lost_writes_unnoticed: false,
            pause: None,
            deleted_on: None,
            was_recovered: false,
            faults_left: self.faults,
            ledger_faults_left: self.ledger_faults,
            commands_left: self.commands,
            reopenings_left: self.reopenings,
            ended_last_copy: false,
        };
        let mut worlds = if self.released { world.upgrades(self.ledger) } else { Vec::new() };
        worlds.iter_mut().for_each(World::catch_up);
        worlds.push(world);
        worlds
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        match world.attempts.len() {
            0 => return actions.push(Record { to: 1 }),
            made if made < self.attempts && world.has_gone_on() => {
                actions.extend((0..HOSTS.len()).map(|to| Record { to }));
            }
            _ => {}
        }
        let mut faults = Vec::new();
        for seat in world.seats() {
            let (role, host) = (world.role(seat), world.host_of(seat));
            actions.extend([Start(seat), Ask(seat)]);
            if role.part.is_some() {
                actions.extend([Work(seat), TimeOut(seat), ReadStream(seat)]);
                actions.extend(world.role(seat.other()).said.iter().map(|word| Hear(seat, word)));
            }
            if role.file.is_some() {
                actions.push(Recover(seat, host));
            }
            if self.ledger {
                actions.extend(role.said.iter().map(|word| LedgerHears(seat, word)));
                actions.push(Appoint(seat));
            }
            if self.ledger && seat.1 == Side::Source {
                let news = [LedgerHearsNeverBegan, LedgerHearsOfNote, LedgerHearsOfRevival];
                actions.extend(
                    news.into_iter()
                        .chain([Carry, Adopt, CallOff, Expire, Close])
                        .map(|it| it(seat.0)),
                );
            }
            if seat.1 == Side::Destination {
                actions.push(MissSource(seat.0));
            }
            faults.extend([self::Fault::DaemonDies(host), self::Fault::PowerFails(host)]);
            faults.extend([self::Fault::Retire(host), self::Fault::Forget(seat)]);
        }
        for (at, _) in world.processes.iter().enumerate().filter(|(_, it)| it.is_listed) {
            actions.extend([ReadInbox(at), NoticeDeath(at), MissDaemon(at), Command(at)]);
            faults.extend([self::Fault::ProcessDies(at), self::Fault::OrderFails(at)]);
        }
        actions.extend([LeasePasses, Delete]);
        if world.faults_left > 0 {
            actions.extend(faults.into_iter().map(Fault));
        }
        if world.ledger_faults_left > 0 {
            actions.push(LoseWrites { disk: Disk::Whole, is_noticed: true });
            for disk in [Disk::Empty, Disk::Recorded, Disk::Cleared] {
                actions.extend([true, false].map(|is_noticed| LoseWrites { disk, is_noticed }));
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action, self.ledger)?;
        next.seats().for_each(|seat| next.drop_what_is_unread(seat));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        rules::all(self)
    }
}
