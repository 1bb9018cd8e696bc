//! Remembers each cleanup that is owed, in case its keeper is killed together with its VM.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_supervisor::server::thread;

use super::Call;
use super::turns::Turns;
use crate::files::Hook;

const EXTENSION: &str = "cleanup";
const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Note {
    pub guest: (u128, String),
    pub(super) call: Call,
}

pub fn new_path(folder: &Path) -> PathBuf {
    folder.join(format!("{:016x}.{EXTENSION}", RandomState::new().hash_one(())))
}

impl Note {
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let draft = path.with_extension("draft");
        fs::write(&draft, serde_json::to_vec(self)?).and_then(|()| fs::rename(draft, path))
    }
}

impl Hook {
    /// For the daemon, which from now on makes up for the keepers that are killed.
    pub fn keep_notes_in(&mut self, folder: &Path) -> io::Result<()> {
        self.notes = Some(folder.into());
        let hook = self.clone();
        let look = move || {
            loop {
                hook.replace_killed_keepers();
                std::thread::sleep(LOOK_EVERY);
            }
        };
        thread("hook").spawn(look).map(drop)
    }

    /// Also before a VM's first `prepare`, which a later cleanup could undo.
    pub(super) fn replace_killed_keepers(&self) {
        let entries = self.notes.iter().flat_map(fs::read_dir).flatten().flatten();
        for path in entries.map(|entry| entry.path()) {
            if path.extension().is_some_and(|it| it == EXTENSION) {
                // The next look tries again.
                let _ = replace_keeper_of(&path);
            }
        }
    }
}

fn replace_keeper_of(path: &Path) -> io::Result<()> {
    let Note { guest: (id, name), call } = serde_json::from_slice(&fs::read(path)?)?;
    if Turns::open(&call.hook, id)?.is_kept(path)? {
        return Ok(());
    }
    let (mut keeper, mut child) = call.hook.start_keeper(id, &name)?;
    thread("helper").spawn(move || child.wait())?;
    keeper.turns.take(&call.vm, &call.taps)?;
    // Only one of those who have found it gets it.
    keeper.note.iter().try_for_each(|own| fs::rename(path, own))?;
    keeper.owe(call)
}
