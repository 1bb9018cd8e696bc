//! Tells the files that a move has made from others that have taken their names.
//!
//! A destination's note beside a plain file reads as a disk that has arrived. So until the note confirms
//! that, it says which files are meant. Afterwards their `identity` does, while the VM runs.

use std::io;
use std::sync::Arc;

use stillpoint_handoff::Side;
use stillpoint_handoff::disks::{Folder, Name, Next, Note, Step};

use super::Birth;
use super::files::{Files, Hindrance, Known, file_name};

impl Files {
    async fn births(&self, name: Name) -> io::Result<Vec<Option<Birth>>> {
        let paths = self.known.lock().label.paths.iter().map(|it| file_name(it, name)).collect();
        self.storage.births(paths).await
    }

    /// Notes which the incoming files are. Returns whether they are those of the last attempt.
    pub(super) async fn note_births(self: &Arc<Self>) -> Result<bool, Hindrance> {
        let births = self.births(Name::Incoming).await;
        let (births, mut are_same) =
            (births.map_err(|it| Hindrance::Failed(it.to_string()))?, true);
        let found = self.identify(&vec![Some(Name::Incoming); births.len()]).await;
        self.known.lock().found = found.map_err(|it| Hindrance::Failed(it.to_string()))?;
        let note = |folder: &Folder, known: &mut Known| {
            are_same &= known.label.births == births;
            // The VM runs on them at once, and its blackout has no time for a note.
            let is_news = known.set_in_use(true) || known.label.births != births;
            known.label.births.clone_from(&births);
            folder.note().filter(|_| is_news).map_or(folder.sync(), |it| Next::Do(Step::Write(it)))
        };
        self.follow(note).await.map(|()| are_same)
    }

    /// Whether the incoming files could get their plain names now. It is no step, so a folder that
    /// fails or hangs in it does not keep the host from giving them up.
    pub async fn check_can_take_names(&self) -> io::Result<()> {
        let label = self.known.lock().label.clone();
        self.storage.touch(label.paths.clone()).await?;
        let (names, births) =
            tokio::try_join!(biased; self.measure(), self.births(Name::Incoming))?;
        for (disk, path) in label.paths.iter().enumerate() {
            if label.births.get(disk) != Some(&births[disk]) {
                let name = file_name(path, Name::Incoming);
                return Err(io::Error::other(format!("{name} is gone, or has been replaced")));
            } else if names[disk].len() > 1 {
                let cause = format!("it has another file for {path}, and replaces none");
                return Err(io::Error::other(cause));
            }
        }
        Ok(())
    }

    /// The names that each disk has. Whoever uses the files needs a namesake's, and is refused.
    pub(super) async fn own_names(&self, note: Option<Note>) -> io::Result<Vec<Vec<Name>>> {
        let mut all = self.measure().await?;
        let note = note.filter(|it| matches!(it.role, Some((_, Side::Destination))));
        let Some(note) = note else { return Ok(all) };
        let births = self.births(Name::Plain).await?;
        let known = self.known.lock();
        for (disk, (path, names)) in known.label.paths.iter().zip(&mut all).enumerate() {
            let is_own = note.owns(Name::Plain, known.label.births.get(disk) == births.get(disk))
                && !names.contains(&Name::Incoming);
            if !is_own && names.contains(&Name::Plain) {
                if known.is_in_use() {
                    return Err(io::Error::other(format!("{path} is not the VM's; move it away")));
                }
                names.retain(|name| *name != Name::Plain);
            }
        }
        Ok(all)
    }
}
