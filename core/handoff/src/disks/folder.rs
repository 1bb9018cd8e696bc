//! What a host does with its copy of one guest's disks.
//!
//! The daemon asks, does the one [`Step`] that it is given, and asks again, all under one lock for
//! the guest. A host has one copy at most.

use serde::{Deserialize, Serialize};

use super::Generation;
use crate::part::Action;
use crate::{AttemptId, Mark, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Plain,
    /// The guest has never run on this file.
    Incoming,
    /// The guest may have gone on elsewhere, or here.
    Leaving,
}

/// One small file beside the disks, which is replaced whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note {
    pub generation: Generation,
    /// The attempt that the names speak of.
    pub role: Option<(AttemptId, Side)>,
    /// The files are just as this attempt's final pause left them.
    pub sealed_by: Option<AttemptId>,
    /// The destination has yet to confirm that its files got their plain names.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_arriving: bool,
}

impl Note {
    /// Whether a file of this name is the guest's. `was_made_for_it` says that it is the very file
    /// which the host made in this attempt. Any other would pass for a disk that has arrived.
    pub fn owns(&self, name: Name, was_made_for_it: bool) -> bool {
        was_made_for_it || name != Name::Plain || !self.is_arriving
    }
}

/// What a host says of its files. Each stays true, so it may come late and by any path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// The guest's disks have reached this generation.
    Reached(Generation),
    /// The destination's files never got the guest, and never will by this attempt.
    Declined(AttemptId),
    /// The source has heard that, has its own files, and will not need to hear it again.
    Released(AttemptId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Write and sync a new file, and rename it over the note.
    Write(Note),
    RemoveNote,
    /// Make this disk's incoming file, which must not exist.
    Create(usize),
    /// It must replace nothing.
    Rename(usize, Name),
    Remove(usize),
    /// Sync every folder that has the note or a disk.
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Next {
    Do(Step),
    /// All that it takes is durable.
    Proceed,
    Refuse,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Folder {
    note: Option<Note>,
    names: Vec<Option<Name>>,
    is_note_synced: bool,
    are_names_synced: bool,
}

impl Folder {
    /// What a daemon finds, with an entry for each disk. Its predecessor may not have synced that.
    pub fn found(note: Option<Note>, names: Vec<Option<Name>>) -> Self {
        Self { note, names, is_note_synced: false, are_names_synced: false }
    }

    pub fn note(&self) -> Option<Note> {
        self.note
    }

    pub fn names(&self) -> &[Option<Name>] {
        &self.names
    }

    /// After a step that failed, read the folder anew instead.
    pub fn did(&mut self, step: Step) {
        match step {
            Step::Write(note) => (self.note, self.is_note_synced) = (Some(note), false),
            Step::RemoveNote => (self.note, self.is_note_synced) = (None, false),
            Step::Create(disk) => self.set(disk, Some(Name::Incoming)),
            Step::Rename(disk, name) => self.set(disk, Some(name)),
            Step::Remove(disk) => self.set(disk, None),
            Step::Sync => (self.is_note_synced, self.are_names_synced) = (true, true),
        }
    }

    /// Before anything is said that rests on what the folder shows.
    pub fn sync(&self) -> Next {
        self.step(None)
    }

    /// Before a new guest's first start, which may make the files that are missing.
    pub fn adopt(&self) -> Next {
        let is_new = self.note.is_none_or(|note| note == Note::default());
        let is_plain = !self.any(Name::Incoming) && !self.any(Name::Leaving);
        if is_new && is_plain { self.write(Note::default()) } else { Next::Refuse }
    }

    /// The guest has been deleted, or never started. These of its disks go with the note.
    pub fn disown(&self, disks: &[usize]) -> Next {
        let disk = disks.iter().copied().find(|disk| self.names[*disk].is_some());
        self.step(self.note.map(|_| disk.map_or(Step::RemoveNote, Step::Remove)))
    }

    /// Before a destination takes any data. Its source has claimed the generation `from`.
    pub fn receive(&self, attempt: AttemptId, from: Generation, heard: Option<Claim>) -> Next {
        let role = Some((attempt, Side::Destination));
        let note = Note { generation: from.next(), role, sealed_by: None, is_arriving: true };
        if self.note == Some(note) {
            return self.step(self.names.iter().position(Option::is_none).map(Step::Create));
        }
        let is_reusable = self.left_by().is_some() && self.is_released(heard);
        if is_reusable || self.is_empty() {
            return self.write(note);
        }
        match self.tidy(heard) {
            Next::Do(step) => Next::Do(step),
            _ => Next::Refuse,
        }
    }

    /// The attempt whose incoming files these are. Read it for the source's [`Debt`](super::Debt) just
    /// before [`receive`](Self::receive) has the note written.
    pub fn left_by(&self) -> Option<AttemptId> {
        self.note?.role.filter(|_| self.all(Name::Incoming)).map(|role| role.0)
    }

    /// After the destination has said that it has its files, and before the source asks for clearance.
    pub fn leave(&self, attempt: AttemptId) -> Next {
        let role = Some((attempt, Side::Source));
        match self.note {
            Some(note) if note.role == role => self.rename(Name::Leaving),
            Some(note) if self.all(Name::Plain) => {
                self.write(Note { role, is_arriving: false, ..note })
            }
            _ => Next::Refuse,
        }
    }

    /// Before each action that the attempt's [`Part`](crate::part::Part) gives at this mark.
    pub fn before(&self, attempt: AttemptId, mark: Mark, action: Action) -> Next {
        use Mark::*;
        let (Some(note), Some(side)) = (self.note, self.side_in(attempt)) else {
            return Next::Proceed;
        };
        let seal = || self.write(Note { sealed_by: Some(attempt), ..note });
        match (side, mark, action) {
            // Until its process has marked `Kept`, it may die and the other copy be revived.
            (Side::Source, Open | Kept, Action::Done) => self.rename(Name::Plain),
            // A save can be overtaken until it is marked, so its file alone proves nothing.
            (Side::Source, Saved, _) | (Side::Source, Frozen | Given | Recalled, Action::Done) => {
                seal()
            }
            (Side::Source, ..) => Next::Proceed,
            // An order to run that was sent at `Ready` is good again at `Revived`.
            (_, _, Action::Run(_) | Action::Mark(Revived)) => self.rename(Name::Plain),
            (_, Saved, _) if self.all(Name::Incoming) => seal(),
            (_, Renounced | Dropped | Saved, _) => self.rename(Name::Incoming),
            _ => Next::Proceed,
        }
    }

    /// False if [`before`](Self::before) lets this pass in every folder, so that no disk need answer.
    pub fn may_hold_up(side: Side, mark: Mark, action: Action) -> bool {
        let attempt = AttemptId::default();
        let note = Note { role: Some((attempt, side)), ..Note::default() };
        Self::found(Some(note), Vec::new()).before(attempt, mark, action) != Next::Proceed
    }

    /// The source acts on these three, so a power cut must not leave a copy here that boots.
    pub fn may_withhold(side: Side, mark: Mark) -> bool {
        side == Side::Destination && matches!(mark, Mark::Renounced | Mark::Dropped | Mark::Saved)
    }

    /// Whether anybody may be told this mark.
    pub fn may_say(&self, attempt: AttemptId, mark: Mark) -> bool {
        self.side_in(attempt).is_none_or(|side| !Self::may_withhold(side, mark))
            || self.are_names_synced && !self.any(Name::Plain)
    }

    /// While the host has no part in any attempt of the guest. It refuses a copy that an operator
    /// gave up, which may have writes that no other has. Only [`discard`](Self::discard) removes that.
    pub fn tidy(&self, heard: Option<Claim>) -> Next {
        let Some(note) = self.note else { return self.step(None) };
        let is_outdated = match heard {
            _ if self.is_empty() => true,
            Some(Claim::Reached(it)) if it.line > note.generation.line => return Next::Refuse,
            Some(Claim::Reached(it)) if self.has_declined() => it >= note.generation,
            Some(Claim::Reached(it)) => it > note.generation,
            _ => self.is_released(heard),
        };
        match note.role {
            _ if is_outdated => self.remove(),
            // Half renamed, it had either not asked for clearance or was taking its names back.
            Some((attempt, Side::Source))
                if self.any(Name::Plain) || heard == Some(Claim::Declined(attempt)) =>
            {
                self.rename(Name::Plain)
            }
            Some(_) if self.has_declined() && self.any(Name::Plain) => self.rename(Name::Incoming),
            // An earlier release has not noted that.
            Some(_) if self.has_declined() => self.write(Note { is_arriving: true, ..note }),
            Some(_) if self.all(Name::Plain) => self.write(Note { is_arriving: false, ..note }),
            Some(_) => self.step(None),
            None => self.rename(Name::Plain),
        }
    }

    /// What the host may say while it has no part in any attempt of the guest.
    pub fn claim(&self) -> Option<Claim> {
        let note = self.note.filter(|_| self.is_synced())?;
        match note.role {
            // A removal could otherwise take the only file whose name shows that.
            Some((attempt, _)) if self.has_declined() => {
                (!self.any(Name::Plain)).then_some(Claim::Declined(attempt))
            }
            _ => self.is_whole().then_some(Claim::Reached(note.generation)),
        }
    }

    /// A source's answer to [`Claim::Declined`], unless it still has a part in that attempt.
    pub fn release(&self, attempt: AttemptId) -> Option<Claim> {
        (self.is_synced() && self.all(Name::Plain)).then_some(Claim::Released(attempt))
    }

    /// Whether a source that makes this claim has older files than those which it sent here. Its
    /// folder has then gone back in time, and its release is void.
    pub fn has_outlived(&self, source: Option<Claim>) -> bool {
        let own = self.note.unwrap_or_default().generation;
        matches!(source, Some(Claim::Reached(it)) if it.next() < own)
    }

    /// What the host tells the guest's [`Lineage`](super::Lineage). None until it has synced.
    pub fn line(&self) -> Option<u64> {
        self.is_note_synced.then(|| self.note.map_or(0, |note| note.generation.line))
    }

    /// Whether memory that either host saved in this attempt goes with these files. Ask before
    /// [`start`](Self::start).
    pub fn fits(&self, attempt: AttemptId) -> bool {
        self.note.is_some_and(|note| note.sealed_by == Some(attempt))
    }

    /// Before a guest boots or resumes from a file, or anything else writes its disks. The host must
    /// have no part in any attempt of the guest, and the lineage must allow it.
    pub fn start(&self) -> Next {
        match self.note {
            Some(note) if self.all(Name::Plain) => {
                self.write(Note { sealed_by: None, is_arriving: false, ..note })
            }
            _ => Next::Refuse,
        }
    }

    /// An operator accepts this copy, and the loss of any later writes. [`tidy`](Self::tidy) then
    /// gives it its names.
    pub fn accept(&self, line: u64) -> Next {
        match self.note {
            Some(note) if note.generation.line >= line => self.step(None),
            Some(note) if self.is_whole() && (!self.has_declined() || note.sealed_by.is_some()) => {
                let generation = Generation { line, moves: 0 };
                self.write(Note { generation, role: None, is_arriving: false, ..note })
            }
            _ => Next::Refuse,
        }
    }

    /// An operator removes a copy that was given up.
    pub fn discard(&self, heard: Claim) -> Next {
        match self.tidy(Some(heard)) {
            Next::Refuse => self.remove(),
            next if self.is_empty() => next,
            _ => Next::Refuse,
        }
    }

    fn side_in(&self, attempt: AttemptId) -> Option<Side> {
        self.note?.role.filter(|role| role.0 == attempt).map(|role| role.1)
    }

    fn has_declined(&self) -> bool {
        self.any(Name::Incoming) && self.note.is_some_and(|note| note.role.is_some())
    }

    fn is_released(&self, heard: Option<Claim>) -> bool {
        matches!(heard, Some(Claim::Released(it)) if self.side_in(it) == Some(Side::Destination))
    }

    fn all(&self, name: Name) -> bool {
        self.names.iter().all(|it| *it == Some(name))
    }

    fn any(&self, name: Name) -> bool {
        self.names.contains(&Some(name))
    }

    fn is_whole(&self) -> bool {
        !self.names.contains(&None)
    }

    fn is_empty(&self) -> bool {
        self.names.iter().all(Option::is_none)
    }

    fn is_synced(&self) -> bool {
        self.is_note_synced && self.are_names_synced
    }

    fn set(&mut self, disk: usize, name: Option<Name>) {
        (self.names[disk], self.are_names_synced) = (name, false);
    }

    fn write(&self, note: Note) -> Next {
        self.step((self.note != Some(note)).then_some(Step::Write(note)))
    }

    fn rename(&self, name: Name) -> Next {
        let disk = self.names.iter().position(|it| it.is_some_and(|it| it != name));
        self.step(disk.map(|disk| Step::Rename(disk, name)))
    }

    fn remove(&self) -> Next {
        let disk = self.names.iter().position(Option::is_some);
        self.step(Some(disk.map_or(Step::RemoveNote, Step::Remove)))
    }

    /// Names may reach the disk in any order, but never pass a change of the note.
    fn step(&self, step: Option<Step>) -> Next {
        let is_due = match step {
            Some(Step::Create(_) | Step::Rename(..) | Step::Remove(_)) => self.is_note_synced,
            _ => self.is_synced(),
        };
        if is_due { step.map_or(Next::Proceed, Next::Do) } else { Next::Do(Step::Sync) }
    }
}
