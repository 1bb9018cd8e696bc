//! A member's data folder.
//!
//! | Name | Holds |
//! | --- | --- |
//! | `etcd` | all that etcd writes |
//! | `served-as` | the member's id, and the term and the point at which it last served |
//! | `marks`, `birth` | those of the store in which it last served |
//! | `replaced` | the member whose seat this one took, and where the ledger then stood |
//! | `set-aside-TIME` | an earlier `etcd`, of a voter that had to rejoin |
//! | `empty` | for a moment, an etcd that is run without the member's disk |

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use stillpoint_transport::pki::write_private;

use crate::lineage::{Lineage, Past, Point};

const NOTE_FILE: &str = "served-as";
const MARKS_FILE: &str = "marks";
const BIRTH_FILE: &str = "birth";
const PREDECESSOR_FILE: &str = "replaced";

pub(crate) struct Disk<'a>(pub &'a Path);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Note {
    pub id: u64,
    pub term: u64,
    pub point: Point,
}

pub(crate) struct Predecessor {
    pub id: u64,
    pub peer_urls: Vec<String>,
    /// Of the ledger, when it was replaced.
    pub term: u64,
    pub point: Point,
}

impl Predecessor {
    pub fn parse(line: &str) -> Option<Self> {
        let words = Vec::from_iter(line.split_whitespace());
        let ([id, term, revision, marks], urls) = words.split_first_chunk()?;
        Some(Self {
            id: id.parse().ok()?,
            peer_urls: urls.iter().map(|url| url.to_string()).collect(),
            term: term.parse().ok()?,
            point: Point { revision: revision.parse().ok()?, marks: marks.parse().ok()? },
        })
    }

    pub fn line(&self) -> String {
        let Self { id, peer_urls, term, point: Point { revision, marks } } = self;
        format!("{id} {term} {revision} {marks} {}\n", peer_urls.join(" "))
    }
}

impl Disk<'_> {
    pub fn store(&self) -> PathBuf {
        self.0.join("etcd")
    }

    pub fn has_log(&self) -> Result<bool> {
        let files = self.files()?;
        Ok(files.iter().any(|file| file.parent().is_some_and(|dir| dir.ends_with("member/wal"))))
    }

    /// Fails if etcd could not open one of its files, which says nothing against their contents.
    pub fn check_access(&self) -> Result<()> {
        self.files()?.into_iter().try_for_each(|file| {
            let opened = File::options().read(true).write(true).open(&file).map(drop);
            unless_missing(opened).with_context(|| format!("cannot open {}", file.display()))
        })
    }

    pub fn last_written(&self) -> Option<SystemTime> {
        self.files().ok()?.iter().filter_map(|file| file.metadata().ok()?.modified().ok()).max()
    }

    pub fn note(&self) -> Option<Note> {
        let text = fs::read_to_string(self.0.join(NOTE_FILE)).ok()?;
        let numbers = text.split_whitespace().map(|word| word.parse().ok());
        let [id, term, revision, marks] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Note { id, term, point: Point { revision, marks } })
    }

    pub fn write_note(&self, Note { id, term, point }: Note) -> Result<()> {
        let Point { revision, marks } = point;
        Ok(write_private(self.0, NOTE_FILE, format!("{id} {term} {revision} {marks}\n"))?)
    }

    /// As of the note.
    pub fn past(&self) -> Past {
        let Some(note) = self.note() else { return Past::default() };
        Past { tip: note.point, marks: self.marks() }
    }

    fn marks(&self) -> Vec<(u64, u64)> {
        let text = fs::read_to_string(self.0.join(MARKS_FILE)).unwrap_or_default();
        Past::parse(&text).unwrap_or_default().marks
    }

    pub fn birth(&self) -> Vec<u8> {
        fs::read(self.0.join(BIRTH_FILE)).unwrap_or_default()
    }

    /// Comes before the note.
    pub fn write_lineage(&self, lineage: &Lineage) -> Result<()> {
        let past = lineage.past();
        if past.marks != self.marks() {
            write_private(self.0, MARKS_FILE, past.to_string())?;
        }
        if lineage.birth != self.birth() {
            write_private(self.0, BIRTH_FILE, &lineage.birth)?;
        }
        Ok(())
    }

    /// The member that this one replaced, and those that were replaced before.
    pub fn predecessors(&self) -> Vec<Predecessor> {
        let text = fs::read_to_string(self.0.join(PREDECESSOR_FILE)).unwrap_or_default();
        text.lines().filter_map(Predecessor::parse).collect()
    }

    pub fn add_predecessors(&self, new: impl Iterator<Item = Predecessor>) -> Result<()> {
        let all = self.predecessors().into_iter().chain(new);
        let by_id = BTreeMap::from_iter(all.map(|it| (it.id, it.line())));
        Ok(write_private(self.0, PREDECESSOR_FILE, String::from_iter(by_id.into_values()))?)
    }

    pub fn forget_predecessors(&self) -> Result<()> {
        Ok(unless_missing(fs::remove_file(self.0.join(PREDECESSOR_FILE)))?)
    }

    /// Leaves no store. Only a learner's is deleted, since it had nothing but what the voters have.
    pub fn clear(&self, is_learners: bool) -> Result<()> {
        let store = self.store();
        if self.has_log()? && !is_learners {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let aside = self.0.join(format!("set-aside-{}", now.as_millis()));
            fs::rename(&store, &aside).context("cannot set its disk aside")?;
            tracing::warn!("its old disk is in {}; delete that when it votes", aside.display());
        }
        unless_missing(fs::remove_dir_all(store)).context("cannot empty its disk")?;
        Ok(unless_missing(fs::remove_file(self.0.join(NOTE_FILE)))?)
    }

    /// A folder that cannot be read is an error, and not an empty disk.
    fn files(&self) -> Result<Vec<PathBuf>> {
        let (mut folders, mut files) = (vec![self.store()], Vec::new());
        while let Some(folder) = folders.pop() {
            let mut list = || {
                for entry in folder.read_dir()? {
                    let path = entry?.path();
                    if path.is_dir() { folders.push(path) } else { files.push(path) }
                }
                Ok(())
            };
            unless_missing(list()).with_context(|| format!("cannot read {}", folder.display()))?;
        }
        Ok(files)
    }
}

pub(crate) fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
