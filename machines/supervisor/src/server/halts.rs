//! Keeps a VM's own power-off, panic or sleep on the host's disk, unless a daemon has seen it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use stillpoint_handoff::GuestId;
use stillpoint_machine::{HaltNote, lines};
use stillpoint_runstate::{Epoch, State};

use super::thread;

/// A daemon that works looks twice in this time.
const SEEN_WITHIN: Duration = Duration::from_millis(500);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Halts {
    folder: PathBuf,
    guest: GuestId,
    /// The epoch of the state that the disk has.
    written: Epoch,
    unseen_since: Option<Instant>,
    /// The disk may hang.
    writer: Option<JoinHandle<io::Result<Epoch>>>,
}

impl Halts {
    pub fn new(folder: PathBuf, guest: GuestId) -> Self {
        Self { folder, guest, written: 0, unseen_since: None, writer: None }
    }

    /// `seen` is the last epoch that the daemon has read, if there is one. Returns how soon to call
    /// it again.
    pub fn follow(&mut self, state: &State, seen: Option<Epoch>) -> Option<Duration> {
        if let Some(Ok(Ok(epoch))) = self.writer.take_if(|it| it.is_finished()).map(|it| it.join())
        {
            self.written = epoch;
        }
        let halts = state.holds.iter().filter(|it| it.kind.is_halt()).map(|it| it.epoch);
        let latest = halts.chain(state.suspended_at).max().filter(|_| state.tenure.has_right());
        if latest <= seen.max(Some(self.written)) {
            self.unseen_since = None;
            return None;
        }
        let unseen_for = self.unseen_since.get_or_insert_with(Instant::now).elapsed();
        if seen.is_some() && unseen_for < SEEN_WITHIN {
            return Some(SEEN_WITHIN - unseen_for);
        }
        if self.writer.is_none() {
            let note = HaltNote { generation: state.generation, stops: state.stops() };
            let (folder, name) = (self.folder.clone(), HaltNote::file_of(self.guest));
            self.writer = thread("halt").spawn(move || write(&folder, &name, &note)).ok();
        }
        Some(TRY_AGAIN_AFTER)
    }
}

fn write(folder: &Path, name: &str, note: &HaltNote) -> io::Result<Epoch> {
    let draft = folder.join(format!("{name}.draft"));
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&lines::to_file(note)?)?;
    file.sync_all()?;
    fs::rename(draft, folder.join(name))?;
    File::open(folder)?.sync_all().map(|()| note.stops.epoch)
}
