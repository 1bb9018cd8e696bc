//! The rules for local disks that the model cannot judge.

use stillpoint_handoff::disks::{
    Claim, DiskSet, Folder, Generation, Name, Next, Note, Step, Tenant, Tenants,
};
use stillpoint_handoff::{AttemptId, GuestId, Side};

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

fn tenant(guest: u128, generation: u64) -> Tenant {
    Tenant::new(GuestId(guest), generation)
}

#[test]
fn a_copy_predates_later_generations_and_later_guests() {
    let predates = |noted, known| Tenants::only(noted).predate(DiskSet(1), known);
    assert!(predates(tenant(1, 2), tenant(1, 3)) && predates(tenant(1, 2), tenant(2, 0)));
    for known in [tenant(2, 2), tenant(2, 1), tenant(1, 5)] {
        assert!(!predates(tenant(2, 2), known));
    }
}

#[test]
fn no_number_of_boots_that_fail_or_succeed_makes_the_current_copy_look_old() {
    let mut tenants = Tenants::only(tenant(1, 0));
    for lost in (2..30).map(|guest| tenant(guest, 0)) {
        assert!(tenants.enter(lost) && !tenants.enter(lost));
        tenants.note_start();
        for failed in 100..130 {
            tenants.enter(tenant(failed * lost.guest.0, 0));
            assert!(!tenants.predate(DiskSet(1), lost));
        }
    }
}

#[test]
fn a_source_that_has_gone_back_to_an_earlier_stay_releases_nothing() {
    let note = Note { generation: Generation { line: 0, moves: 3 }, ..Note::default() };
    let folder = synced(Some(note), &[Some(Name::Incoming)]);
    let is_void =
        |line, moves| folder.has_outlived(Some(Claim::Reached(Generation { line, moves })));
    assert!(is_void(0, 0) && !is_void(0, 2) && !is_void(0, 4) && !is_void(1, 0));
}

#[test]
fn a_copy_that_lacks_a_tick_is_old_and_never_catches_up() {
    let mut old = Tenants::only(tenant(1, 2));
    let mut current = old.clone();
    let known = current.tick(tenant(1, 2), None).unwrap();
    assert!(!current.enter(tenant(1, 2)) && !current.predate(DiskSet(1), known));
    assert_eq!(old.tick(known, None), None);
    assert!(old.predate(DiskSet(1), known));
}

#[test]
fn a_tick_that_never_counted_is_not_given_again() {
    let mut put_back = Tenants::only(tenant(1, 2));
    let mut abandoned = put_back.clone();
    let unused = abandoned.tick(tenant(1, 2), None);
    let known = put_back.tick(tenant(1, 2), unused).unwrap();
    assert!(abandoned.predate(DiskSet(1), known));
}

#[test]
fn only_a_copy_from_within_a_rest_takes_its_last_date() {
    let (from, until) = (Tenant { ticks: 3, ..tenant(1, 2) }, tenant(1, 5));
    let after = |noted| {
        let mut tenants = Tenants::only(noted);
        tenants.pass_over(from, until).then(|| tenants.of(noted.guest).unwrap())
    };
    assert_eq!([from, tenant(1, 4)].map(after), [Some(until); 2]);
    assert_eq!([tenant(1, 2), until, tenant(1, 6), tenant(2, 4)].map(after), [None; 4]);
}

#[test]
fn no_number_of_half_ticks_makes_up_for_a_tick() {
    let mut old = Tenants::only(tenant(1, 2));
    let (older, mut current) = (old.clone(), old.clone());
    let known = current.tick(tenant(1, 2), None).unwrap();
    let half = old.half_tick(tenant(1, 2)).and_then(|it| old.half_tick(it)).unwrap();
    assert!(old.predate(DiskSet(1), known) && older.predate(DiskSet(1), half));
}
