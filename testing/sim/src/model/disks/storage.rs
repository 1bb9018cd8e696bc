//! A host's file system, which a power cut leaves with any of its unsynced changes.

use stillpoint_handoff::disks::{Folder, Name, Next, Note, Step};

const DISKS: usize = 2;

/// How much of the guest's writes a copy has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Has {
    /// The guest never saw its disks so.
    #[default]
    Pieces,
    Older,
    Flushed,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Content {
    pub has: Has,
    /// A bit for each attempt whose final pause left the disks just so.
    pub as_of: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Entries {
    pub note: Option<Note>,
    pub names: [Option<Name>; DISKS],
    /// Another's file has that disk's plain name.
    pub namesakes: [bool; DISKS],
}

impl Entries {
    pub fn folder(self) -> Folder {
        let passes = self.note.is_some_and(|note| note.owns(Name::Plain, false));
        let name = |disk: usize| {
            self.names[disk].or((self.namesakes[disk] && passes).then_some(Name::Plain))
        };
        Folder::found(self.note, (0..DISKS).map(name).collect())
    }

    fn after(mut self, step: Step) -> Self {
        match step {
            Step::Write(note) => self.note = Some(note),
            Step::RemoveNote => self.note = None,
            Step::Create(disk) => self.names[disk] = Some(Name::Incoming),
            Step::Rename(disk, name) => self.names[disk] = Some(name),
            Step::Remove(disk) => self.names[disk] = None,
            Step::Sync => {}
        }
        self
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Storage {
    /// The daemon's.
    pub folder: Folder,
    pub seen: Entries,
    /// A power cut leaves any one of these.
    pub outcomes: Vec<Entries>,
    pub cached: Content,
    pub durable: Content,
}

impl Storage {
    pub fn new(has_guest: bool) -> Self {
        let (mut seen, mut content) = (Entries::default(), Content::default());
        if has_guest {
            (seen.note, seen.names) = (Some(Note::default()), [Some(Name::Plain); DISKS]);
            content.has = Has::All;
        }
        let mut folder = seen.folder();
        folder.did(Step::Sync);
        Self { folder, seen, outcomes: vec![seen], cached: content, durable: content }
    }

    /// Does the step, if there is one.
    pub fn follow(&mut self, next: Next) -> Option<()> {
        let Next::Do(step) = next else { return None };
        if let Step::Create(disk) | Step::Rename(disk, Name::Plain) = step {
            (!self.seen.namesakes[disk]).then_some(())?;
        }
        self.folder.did(step);
        self.seen = self.seen.after(step);
        match step {
            Step::Sync => self.outcomes = vec![self.seen],
            Step::Create(_) => self.fill(Content::default()),
            _ => {}
        }
        for at in 0..self.outcomes.len() {
            let outcome = self.outcomes[at].after(step);
            if !self.outcomes.contains(&outcome) {
                self.outcomes.push(outcome);
            }
        }
        if self.outcomes == [Entries::default()] {
            self.fill(Content::default());
        }
        Some(())
    }

    /// Somebody clears the incoming files away, and stores files of their own under the disks' names.
    pub fn replace_incoming(&mut self) -> Option<()> {
        (self.outcomes.len() == 1 && self.seen.names == [Some(Name::Incoming); DISKS])
            .then_some(())?;
        (self.seen.names, self.seen.namesakes) = ([None; DISKS], [true; DISKS]);
        self.outcomes = vec![self.seen];
        self.fill(Content::default());
        Some(())
    }

    pub fn fill(&mut self, content: Content) {
        (self.cached, self.durable) = (content, content);
    }

    pub fn contents(&mut self) -> [&mut Content; 2] {
        [&mut self.cached, &mut self.durable]
    }

    /// Whether any power cut leaves every disk, with every flushed write.
    pub fn is_safe(&self) -> bool {
        let is_whole = |it: &Entries| it.note.is_some() && !it.names.contains(&None);
        self.durable.has >= Has::Flushed && self.outcomes.iter().all(is_whole)
    }
}
