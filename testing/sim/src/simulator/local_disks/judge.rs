//! Follows each flushed write to a local disk, whatever the names say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use stillpoint_api::INCOMING_SUFFIX;
use stillpoint_handoff::AttemptId;
use stillpoint_machine::{MachineError, Origin, Shape};
use stillpoint_protocol::{DiskSet, LocalDisks};
use stillpoint_runstate::Tenure;

use super::folder::{File, Folder};
use crate::simulator::fleet::{Fleet, Node};
use crate::simulator::guest::{Computer, Copy};
use crate::simulator::truth::Truth;

#[derive(Default)]
pub struct Judge(Mutex<BTreeMap<DiskSet, Story>>);

#[derive(Default)]
struct Story {
    name: String,
    paths: Vec<String>,
    /// The last write that counts, and the last that was ever made.
    latest: u64,
    writes: u64,
    /// The last write before each attempt's latest seal.
    sealed: BTreeMap<AttemptId, u64>,
    /// Of the last copy that ran.
    line: u64,
    /// The hosts whose copy the operator has tried to accept.
    accepted: BTreeSet<String>,
    may_be_deleted: bool,
}

/// A process's descriptors.
pub struct OpenDisks {
    disks: LocalDisks,
    files: Vec<Arc<File>>,
    folder: Arc<Folder>,
    truth: Arc<Truth>,
    /// At the last change, so a seal that follows is a new one.
    was_leaving: AtomicBool,
}

fn line_in(folder: &Folder, set: DiskSet) -> u64 {
    let note = folder.open(&format!(".notes/{set}.json"));
    let note = note.and_then(|file| serde_json::from_slice::<serde_json::Value>(&file.text).ok());
    note.and_then(|file| file["note"]["generation"]["line"].as_u64()).unwrap_or(0)
}

impl Story {
    fn is_current_in(&self, folder: &Folder) -> bool {
        let is_current =
            |path| folder.find(path).is_some_and(|it| it.1.write.load(Relaxed) == self.latest);
        self.paths.iter().map(String::as_str).all(is_current)
    }
}

impl OpenDisks {
    pub fn open(
        on: &Computer,
        shape: &Shape,
        origin: &Origin,
    ) -> Result<Option<Self>, MachineError> {
        let Some(disks) = LocalDisks::of(&shape.machine) else { return Ok(None) };
        let (folder, truth) = (on.local_folder.clone(), on.truth.clone());
        let is_new = matches!(origin, Origin::New { is_successor: false, .. });
        let suffix = if matches!(origin, Origin::Incoming(_)) { INCOMING_SUFFIX } else { "" };
        for path in disks.paths.iter().filter(|path| is_new && folder.find(path).is_none()) {
            folder.put_durably(path, Arc::default());
        }
        let files = disks.paths.iter().map(|path| folder.open(&format!("{path}{suffix}")));
        let files =
            files.collect::<Option<_>>().ok_or(MachineError::NoRoom("a disk is missing".into()))?;
        let open = Self { disks, files, folder, truth, was_leaving: false.into() };
        open.with_story(|story| match origin {
            Origin::Incoming(_) => open.fill(0),
            _ if is_new => {
                (story.name, story.paths) = (shape.name.clone(), open.disks.paths.clone());
                open.write_in(story);
            }
            _ => {}
        });
        Ok(Some(open))
    }

    /// The host has said that the memory which this attempt saved goes with the disks.
    pub fn judge_resumption(&self, attempt: AttemptId) {
        self.truth.stage.mark("local disks: saved memory goes on");
        if !self.with_story(|story| self.has(story.sealed[&attempt])) {
            self.truth.stage.fail("P3: saved memory goes on over disks that have changed");
        }
    }

    /// Called after every change of `copy`.
    pub fn observe(&self, copy: &Copy) {
        let tenure = &copy.state().tenure;
        let was_leaving = self.was_leaving.swap(matches!(tenure, Tenure::Leaving(_)), Relaxed);
        self.with_story(|story| match tenure {
            Tenure::Sealed(ticket) if was_leaving => {
                if story.sealed.insert(ticket.attempt, story.latest).is_some() {
                    self.truth.stage.mark("local disks: their guest is sealed again");
                }
            }
            Tenure::Sealed(ticket) => {
                _ = story.sealed.entry(ticket.attempt).or_insert(story.latest)
            }
            Tenure::Arrived(ticket) => self.fill(story.sealed[&ticket.attempt]),
            Tenure::Owner | Tenure::Leaving(_) => self.judge_run(story, copy),
            Tenure::Incoming(_) | Tenure::Ended => {}
        });
    }

    pub fn write(&self) {
        self.with_story(|story| self.write_in(story));
    }

    fn judge_run(&self, story: &mut Story, copy: &Copy) {
        let (stage, first) = (&self.truth.stage, self.files[0].write.load(Relaxed));
        if story.accepted.contains(&copy.host) && line_in(&self.folder, self.disks.set) > story.line
        {
            stage.mark("local disks: an accepted copy runs");
            (story.line, story.latest) = (line_in(&self.folder, self.disks.set), first);
        }
        if first == 0 || !self.has(story.latest) {
            stage.fail(format_args!("P3: {copy} runs on disks that lack a flushed write"));
        }
        if self.disks.paths.iter().any(|it| self.folder.may_keep(&format!("{it}{INCOMING_SUFFIX}")))
        {
            stage.fail(format_args!("P3: {copy} runs on a file that may be left incoming"));
        }
    }

    fn with_story<T>(&self, act: impl FnOnce(&mut Story) -> T) -> T {
        act(self.truth.disks.0.lock().entry(self.disks.set).or_default())
    }

    fn write_in(&self, story: &mut Story) {
        story.writes += 1;
        story.latest = story.writes;
        self.fill(story.latest);
    }

    fn fill(&self, write: u64) {
        self.files.iter().for_each(|file| file.write.store(write, Relaxed));
    }

    fn has(&self, write: u64) -> bool {
        self.files.iter().all(|file| file.write.load(Relaxed) == write)
    }
}

impl Judge {
    pub fn allow_acceptance(&self, name: &str, host: &str) {
        let mut stories = self.0.lock();
        stories
            .values_mut()
            .filter(|it| it.name == name)
            .for_each(|it| _ = it.accepted.insert(host.into()));
    }

    pub fn allow_deletion(&self, name: &str) {
        self.0
            .lock()
            .values_mut()
            .filter(|it| it.name == name)
            .for_each(|it| it.may_be_deleted = true);
    }

    pub fn may_be_deleted(&self, name: &str) -> bool {
        self.0.lock().values().any(|it| it.name == name && it.may_be_deleted)
    }

    pub fn may_be_rolled_back(&self, name: &str) -> bool {
        self.0.lock().values().any(|it| it.name == name && !it.accepted.is_empty())
    }

    /// The hosts that have every flushed write of that VM.
    pub fn holders<'f>(&self, fleet: &'f Fleet, name: &str) -> Vec<&'f Arc<Node>> {
        let stories = self.0.lock();
        let story = stories.values().find(|story| story.name == name);
        let has_it = |host: &&Arc<Node>| {
            story.is_some_and(|it| it.is_current_in(&host.computer.local_folder))
        };
        fleet.hosts.iter().filter(has_it).collect()
    }

    pub(super) fn judge_removal(&self, fleet: &Fleet, host: &Node, path: &str) {
        let (stories, own) = (self.0.lock(), &host.computer.local_folder);
        let is_its =
            |story: &Story| !story.may_be_deleted && story.paths.iter().any(|it| it == path);
        for (set, story) in
            stories.iter().filter(|(_, story)| is_its(story) && story.is_current_in(own))
        {
            let mut others = fleet
                .hosts
                .iter()
                .filter(|it| it.name != host.name)
                .map(|it| &it.computer.local_folder);
            if !others.any(|it| story.is_current_in(it) || line_in(it, *set) > line_in(own, *set)) {
                fleet.stage.fail(format_args!("P6: {} removes the last copy of {path}", host.name));
            }
        }
    }
}
