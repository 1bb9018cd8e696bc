//! What the daemon and a VM's supervisor leave for each other in the folder of notes, which is in
//! memory: the guest's labels one way, and why its cards are not active the other.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Labels;

use crate::files::Hook;

const LABELS: &str = "labels";
const FAULT: &str = "inactive";
/// Longer than any launch, during which a guest has labels here and no copy.
const KEPT_FOR: Duration = Duration::from_secs(600);

/// Keeps a sweep from labels that have just been written.
static LABELLING: Mutex<()> = Mutex::new(());

impl Hook {
    fn path_of(&self, guest: u128, kind: &str) -> Option<PathBuf> {
        Some(self.notes.as_ref()?.join(format!("{guest:032x}.{kind}")))
    }

    fn leave(&self, guest: u128, kind: &str, text: &str) -> io::Result<()> {
        let Some(path) = self.path_of(guest, kind) else { return Ok(()) };
        let draft = path.with_extension(format!("draft.{kind}"));
        fs::write(&draft, text).and_then(|()| fs::rename(draft, path))
    }

    /// The guest's next calls get these.
    pub fn set_labels(&self, guest: u128, labels: &Labels) -> io::Result<()> {
        let _alone = LABELLING.lock();
        self.leave(guest, LABELS, &serde_json::to_string(labels)?)
    }

    /// As JSON.
    pub(super) fn labels(&self, guest: u128) -> io::Result<String> {
        self.path_of(guest, LABELS).map_or(Ok("{}".into()), fs::read_to_string)
    }

    /// Why the guest's cards are not active, if they are due to be.
    pub fn fault(&self, guest: u128) -> Option<String> {
        fs::read_to_string(self.path_of(guest, FAULT)?).ok()
    }

    pub(super) fn report(&self, guest: u128, fault: Option<&str>) {
        // The next try reports again.
        match fault {
            Some(text) => _ = self.leave(guest, FAULT, text),
            None => _ = self.path_of(guest, FAULT).map(fs::remove_file),
        }
    }

    /// Removes what is left of the guests that have gone.
    pub fn sweep(&self, is_here: impl Fn(u128) -> bool) {
        let _alone = LABELLING.lock();
        for entry in self.notes.iter().flat_map(fs::read_dir).flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            let Some((guest, LABELS | FAULT)) = name.split_once('.') else { continue };
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if u128::from_str_radix(guest, 16).is_ok_and(|it| !is_here(it))
                && age() > Some(KEPT_FOR)
            {
                let _ = fs::remove_file(entry.path());
            }
        }
    }
}
