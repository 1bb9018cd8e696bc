//! The rules for local disks that the model cannot judge.

use stillpoint_handoff::disks::{Claim, Folder, Generation, Name, Next, Note, Step};
use stillpoint_handoff::{AttemptId, Side};

fn synced(note: Option<Note>, names: &[Option<Name>]) -> Folder {
    let mut folder = Folder::found(note, names.into());
    folder.did(Step::Sync);
    folder
}

#[test]
fn only_an_operator_removes_a_copy_that_was_given_up() {
    let folder = synced(Some(Note::default()), &[Some(Name::Plain)]);
    let later = Claim::Reached(Generation { line: 1, moves: 0 });
    assert_eq!(folder.tidy(Some(later)), Next::Refuse);
    assert_eq!(folder.discard(later), Next::Do(Step::Remove(0)));
    assert_eq!(folder.discard(Claim::Reached(Generation::default())), Next::Refuse);
}

#[test]
fn a_file_without_a_note_is_neither_replaced_removed_nor_booted() {
    let folder = synced(None, &[Some(Name::Plain)]);
    let from = Generation { line: 0, moves: 3 };
    assert_eq!(folder.receive(AttemptId(1), from, Some(Claim::Reached(from))), Next::Refuse);
    assert_eq!(folder.tidy(Some(Claim::Reached(from))), Next::Proceed);
    assert_eq!(folder.start(), Next::Refuse);
}

#[test]
fn a_host_that_has_lost_a_disk_lets_no_other_copy_be_removed() {
    for side in Side::BOTH {
        let note = Note { role: Some((AttemptId(1), side)), ..Note::default() };
        let folder = synced(Some(note), &[Some(Name::Plain), None]);
        assert_eq!((folder.claim(), folder.release(AttemptId(1))), (None, None));
    }
}
