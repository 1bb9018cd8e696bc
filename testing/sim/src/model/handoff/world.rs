//! Everything that exists in one state of the handoff's model.

use std::collections::HashSet;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use parking_lot::RwLock;
use stillpoint_handoff::part::{Condition, Part};
use stillpoint_handoff::{AttemptId, Decision, Mark, MarkCell, Marker, Side, Ticket};
use stillpoint_runstate::{Authority, Epoch};

use crate::model::marks::{Cell, Words};

pub const HOSTS: [&str; 3] = ["a", "b", "c"];

/// An authority that is stored once, however many states have it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shared(&'static Authority);

impl Shared {
    pub fn new(authority: Authority) -> Self {
        static ALL: LazyLock<RwLock<HashSet<&'static Authority>>> = LazyLock::new(RwLock::default);
        if let Some(known) = ALL.read().get(&authority) {
            return Self(known);
        }
        let mut all = ALL.write();
        let known = all.get(&authority).copied().unwrap_or_else(|| Box::leak(authority.into()));
        all.insert(known);
        Self(known)
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut Authority) -> T) -> T {
        let mut authority = self.0.clone();
        let result = change(&mut authority);
        *self = Self::new(authority);
        result
    }
}

impl Deref for Shared {
    type Target = Authority;

    fn deref(&self) -> &Authority {
        self.0
    }
}

impl Hash for Shared {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::ptr::hash(self.0, hasher);
    }
}

/// A guest's whole state, in a process, a message or a file.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Image {
    pub authority: Shared,
    /// Another copy has had the right to run since this one was made.
    pub is_stale: bool,
}

/// One side of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Seat(pub usize, pub Side);

/// What a daemon tells a process.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Errand {
    Hold,
    Seal,
    Arrive,
    Resume,
    Reopen,
    Run,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Process {
    pub host: usize,
    /// None once it is dead.
    pub image: Option<Image>,
    /// Its daemon has not seen it die.
    pub is_listed: bool,
    /// It knows no marks.
    pub is_released: bool,
    pub follows: Option<Seat>,
    /// Sent and not yet read, and whether the daemon that sent it still lives.
    pub inbox: Option<(Seat, Errand, bool)>,
}

/// What only a daemon's memory has of a part.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Playing {
    pub rules: Part,
    pub condition: Condition,
    /// This daemon began the part, and so has its page stream.
    pub is_own: bool,
    pub is_cleared: bool,
    pub hold: Option<Epoch>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Role {
    pub mark: Option<Mark>,
    pub process: usize,
    pub part: Option<Playing>,
    pub is_barred: bool,
    pub is_pledged: bool,
    /// These three are kept beside a source's mark.
    pub has_given: bool,
    pub has_heard_revival: bool,
    pub bears_no_witness: bool,
    /// That takes 1,024 later attempts on its host, which no prepare or send outlasts.
    pub is_forgotten: bool,
    pub file: Option<Image>,
    /// Any of these may reach the other host or the ledger at any time, again and again, or never.
    pub said: Words,
    /// The guest went on here. Only the checks read it.
    pub went_on: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Attempt {
    pub hosts: [usize; 2],
    pub generation: u64,
    /// The run of the destination's daemon that its prepare names.
    pub boot: u8,
    /// The run of the source's daemon that sends the pages.
    pub source_boot: u8,
    pub is_prepared: bool,
    /// The destination's daemon had run since the recording, and had no trace.
    pub has_said_never_began: bool,
    /// A host has lost power, and its disk shows an abort, or a copy that had no clearance.
    pub is_noted_aborted: bool,
    /// The ledger has lost writes unnoticed since the record was made, or carried into a new term.
    pub is_of_an_old_term: bool,
    /// The source has asked for clearance. It is kept only while a record may have to be carried.
    pub has_asked: bool,
    /// A controller has waited for the deadline to abort it, and no clearance comes after that.
    pub is_overdue: bool,
    /// A question that asks this side for its pledge may be on its way.
    pub may_pledge: [bool; 2],
    /// The process that has the source's pages.
    pub stream: Option<usize>,
    /// The sealed state, once it is on its way.
    pub parcel: Option<Image>,
    /// Whether the page stream has the destination's ready for that, and the source's reopening.
    pub says_ready: bool,
    pub says_reopening: bool,
    pub roles: [Role; 2],
    /// None if the bounds leave the ledger out.
    pub decision: Option<Decision>,
    pub facts: Facts,
}

/// What has happened in an attempt. Only the checks read it, but for a deletion, which is noted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Facts {
    pub was_verified: bool,
    pub was_ready: bool,
    pub was_saved: bool,
    pub was_revived: bool,
    pub was_reopened: bool,
    /// The guest has gone on from its seal, and the destination has yet to forget that state.
    pub is_seal_void: bool,
    pub was_deleted_on_source: bool,
    /// The outcomes that any incarnation of the ledger has shown.
    pub was_committed: bool,
    pub was_aborted: bool,
    /// It began under the released build.
    pub is_released: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Host {
    pub boot: u8,
    /// It may be alive all the same.
    pub is_retired: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub hosts: [Host; 3],
    pub processes: Vec<Process>,
    pub attempts: Vec<Attempt>,
    pub incarnation: u8,
    pub lost_writes_unnoticed: bool,
    /// The pause that its caller was promised, until it is resumed or its time has passed.
    pub pause: Option<Epoch>,
    pub deleted_on: Option<usize>,
    pub was_recovered: bool,
    pub faults_left: u8,
    pub ledger_faults_left: u8,
    pub commands_left: u8,
    pub reopenings_left: u8,
    /// A whole copy was ended although the guest had not gone on, and was in no file.
    pub ended_last_copy: bool,
}

impl Seat {
    pub fn other(self) -> Self {
        Self(self.0, self.1.other())
    }

    pub fn id(self) -> AttemptId {
        AttemptId(self.0 as u128 + 1)
    }
}

impl Process {
    pub fn new(host: usize, authority: Authority) -> Self {
        let image = Some(Image { authority: Shared::new(authority), is_stale: false });
        Self { host, image, is_listed: true, is_released: false, follows: None, inbox: None }
    }

    pub fn has_right(&self) -> bool {
        self.image.is_some_and(|image| image.authority.state().tenure.has_right())
    }

    pub fn kill(&mut self) {
        (self.image, self.inbox) = (None, None);
    }
}

impl World {
    pub fn role(&self, Seat(attempt, side): Seat) -> &Role {
        &self.attempts[attempt].roles[side as usize]
    }

    pub fn role_mut(&mut self, Seat(attempt, side): Seat) -> &mut Role {
        &mut self.attempts[attempt].roles[side as usize]
    }

    pub fn host_of(&self, Seat(attempt, side): Seat) -> usize {
        self.attempts[attempt].hosts[side as usize]
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.attempts.len()).flat_map(|attempt| Side::BOTH.map(|side| Seat(attempt, side)))
    }

    pub fn owner(&self) -> Option<usize> {
        self.processes.iter().position(Process::has_right)
    }

    pub fn ticket(&self, seat: Seat) -> Ticket {
        let Attempt { hosts, generation, .. } = self.attempts[seat.0];
        let [from, to] = hosts.map(|host| HOSTS[host].to_owned());
        Ticket { attempt: seat.id(), from, to, generation }
    }

    /// Lends a real marker the mark that this process follows.
    pub fn with_marker<T>(&mut self, process: usize, act: impl FnOnce(&Marker) -> T) -> T {
        let follows = self.processes[process].follows;
        let Some((seat, mark)) = follows.and_then(|seat| Some((seat, self.role(seat).mark?)))
        else {
            return act(&Marker::default());
        };
        let cell = Arc::new(Cell(mark.into()));
        let result = act(&Marker::new(seat.id(), cell.clone()));
        self.role_mut(seat).mark = Some(cell.get());
        result
    }
}
