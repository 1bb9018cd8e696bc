//! Others' files under the plain names of disks whose move was given up.
//!
//! A destination's note and a plain file read as a disk that has arrived. So once the incoming file is
//! gone, a namesake would pass for the VM's latest disk, unless the note says otherwise.

use std::io;
use std::sync::Arc;

use stillpoint_handoff::Side;
use stillpoint_handoff::disks::{Claim, Folder, Name, Next, Note, Step};

use super::files::{Files, Hindrance, Known};

impl Files {
    pub(super) async fn note_namesakes(
        self: &Arc<Self>,
        names: &[Vec<Name>],
    ) -> Result<(), Hindrance> {
        if !names.iter().any(|names| names.contains(&Name::Plain)) {
            return Ok(());
        }
        let note = |folder: &Folder, known: &mut Known| match (folder.claim(), folder.note()) {
            (Some(Claim::Declined(attempt)), Some(note))
                if known.parts == 0 && known.label.declined != Some(attempt) =>
            {
                known.label.declined = Some(attempt);
                Next::Do(Step::Write(note))
            }
            (None, Some(_)) if folder.line().is_none() => Next::Do(Step::Sync),
            _ => Next::Proceed,
        };
        self.follow(note).await
    }
}

impl Known {
    /// Whoever wants to use the files needs those names, and is refused.
    pub(super) fn leave_out_namesakes(
        &self,
        note: Option<Note>,
        names: &mut [Vec<Name>],
    ) -> io::Result<()> {
        let Some((attempt, Side::Destination)) = note.and_then(|it| it.role) else { return Ok(()) };
        for (path, names) in self.label.paths.iter().zip(names) {
            let is_anothers =
                self.label.declined == Some(attempt) || names.contains(&Name::Incoming);
            if is_anothers && names.contains(&Name::Plain) {
                if self.is_in_use() {
                    return Err(io::Error::other(format!("{path} is not the VM's; move it away")));
                }
                names.retain(|name| *name != Name::Plain);
            }
        }
        Ok(())
    }
}
