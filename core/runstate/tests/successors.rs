//! What a process inherits from the one whose place it takes.

mod common;

use common::*;
use stillpoint_runstate::*;

const OFF: Command = Command::Shutdown { timeout: SECOND, force: true };

fn restart(guest: &mut Guest) {
    let first_epoch = guest.state().epoch + (1 << 32);
    guest.authority = Authority::owner_from(first_epoch).inheriting(guest.state().stops());
}

fn is_too_old(outcome: Result<Answer, Refusal>) -> bool {
    matches!(outcome, Err(Refusal::TooOld(_)))
}

#[test]
fn a_shutdowns_id_outlasts_many_pauses_moves_and_restarts() {
    let (mut guest, off) = (Guest::new(), Request::new("off", OFF));
    guest.submit(&off).unwrap();
    guest.send(Command::Start { after: None }).unwrap();
    for _ in 0..3 {
        for _ in 0..100 {
            let epoch = guest.pause();
            guest.resume(epoch).unwrap();
        }
        restart(&mut guest);
        guest.migrate();
        assert!(is_too_old(guest.submit(&off)));
    }
}

#[test]
fn a_request_that_was_first_sent_before_a_restart_only_ends_what_it_names() {
    let mut guest = Guest::new();
    let epoch = stamp(guest.send(Command::Suspend));
    restart(&mut guest);
    let old = |id, command| Request { seen_epoch: Some(epoch), ..Request::new(id, command) };
    assert!(is_too_old(guest.submit(&old("forgotten", Command::Reboot))));
    guest.submit(&old("wake", Command::Wake { epoch })).unwrap();
    let seen_epoch = Some(guest.state().epoch);
    guest.submit(&Request { seen_epoch, ..Request::new("new", Command::Reboot) }).unwrap();
}

#[test]
fn a_start_names_its_shutdown_after_a_restart_too() {
    let mut guest = Guest::new();
    let epoch = stamp(guest.send(OFF));
    guest.authority.halted(HoldKind::PowerOff).unwrap();
    restart(&mut guest);
    guest.send(Command::Start { after: Some(epoch) }).unwrap();
    assert!(guest.state().stops().is_empty());
}

#[test]
fn the_holder_learns_that_the_guest_has_died_under_its_hold_which_ends_all_the_same() {
    let by = |name: &str, request| Request { caller: Some(name.into()), ..request };
    let group = DeliveryId(1 << 64);
    let pause = Request { needs_hold: true, ..delivered("p", group.trip(1).0, pause(None)) };
    for end in [
        Request::new("r", Command::Resume { epoch: 1 }),
        Request::new("r", Command::CancelPause { request_id: "p".into() }),
        delivered("p", group.0, Command::Withdraw),
    ] {
        let mut guest = Guest::new();
        guest.submit(&by("job", pause.clone())).unwrap();
        restart(&mut guest);
        guest.migrate();
        for _ in 0..2 {
            assert_eq!(guest.submit(&by("job", end.clone())), Err(Refusal::HoldLapsed(1)));
            assert!(guest.runs());
        }
    }
}

#[test]
fn an_heir_that_counts_from_a_lower_epoch_does_not_deny_that_an_old_wake_has_acted() {
    let mut heir = Authority::owner_from(1 << 40);
    heir.replace_lost_guest();
    assert!(is_too_old(heir.submit(&Request::new("wake", Command::Wake { epoch: 1 << 41 }))));
}

/// As a daemon sends it for a caller who has given no `seen_epoch`.
fn undated(guest: &Guest, id: &str, command: Command) -> Request {
    Request { seen_epoch: Some(guest.state().epoch), is_undated: true, ..Request::new(id, command) }
}

fn pause_and_resume(guest: &mut Guest, id: &str) -> Result<Answer, Refusal> {
    let epoch = stamp(Ok(guest.submit(&undated(guest, id, pause(None)))?));
    guest.resume(epoch)
}

#[test]
fn no_repeat_acts_after_restarts_and_few_new_requests_are_refused() {
    let mut guest = Guest::new();
    for number in 0..2000 {
        pause_and_resume(&mut guest, &format!("old-{number}")).unwrap();
        guest.authority.advance(20 * SECOND);
    }
    for _ in 0..2 {
        restart(&mut guest);
        guest.migrate();
    }
    let mut refused = |name: &str| {
        (0..2000)
            .filter(|n| is_too_old(pause_and_resume(&mut guest, &format!("{name}-{n}"))))
            .count()
    };
    assert_eq!(refused("old"), 2000);
    assert!(refused("new") <= 2);
}

#[test]
fn without_an_archive_of_a_flood_a_successor_takes_only_requests_that_it_can_date_for_12_hours() {
    let mut guest = Guest::new();
    let reboot = |guest: &mut Guest, id: &str| guest.submit(&undated(guest, id, Command::Reboot));
    for number in 0..20_000 {
        reboot(&mut guest, &format!("old-{number}")).unwrap();
    }
    restart(&mut guest);
    guest.authority.advance(11 * 3600 * SECOND);
    assert!(is_too_old(reboot(&mut guest, "old-0")) && is_too_old(reboot(&mut guest, "new")));
    reboot(&mut guest, &automatic_id(1)).unwrap();
    let dated = Request { is_undated: false, ..undated(&guest, "dated", Command::Reboot) };
    guest.submit(&dated).unwrap();
    guest.authority.advance(3600 * SECOND);
    reboot(&mut guest, "new").unwrap();
}

#[test]
fn a_pause_whose_hold_has_outlived_a_restart_gets_its_first_answer() {
    let (mut guest, pause) = (Guest::new(), Request::new("pause", pause(None)));
    let first = guest.submit(&pause);
    restart(&mut guest);
    assert_eq!(guest.submit(&pause), first);
}

#[test]
fn a_name_that_is_used_anew_every_hour_remembers_for_12_hours_and_does_not_fill_up() {
    let (mut guest, mut refused) = (Guest::new(), 0);
    for hour in 0..400_u64 {
        let mut reboot = |id: String| guest.submit(&undated(&guest, &id, Command::Reboot));
        refused += (0..20).filter(|n| reboot(format!("{hour}-{n}")).is_err()).count();
        assert!(hour < 12 || is_too_old(reboot(format!("{}-0", hour - 12))));
        guest.authority.advance(3600 * SECOND);
        let requests = guest.state().stops().for_namesake().unwrap();
        guest.authority = Authority::owner_from(1 << 40).inheriting(requests);
    }
    assert!(refused < 8, "{refused}");
}

#[test]
fn a_flood_of_pauses_before_a_restart_neither_frees_a_snapshots_id_nor_bars_a_new_one() {
    let snapshot = |id: &str| Request::new(id, Command::Snapshot { host: "a".into() });
    let mut guest = Guest::new();
    for number in 0..40 {
        let hold = stamp(guest.submit(&snapshot(&format!("old-{number}"))));
        guest.order(Order::Release(hold)).unwrap();
    }
    for number in 0..40_000 {
        pause_and_resume(&mut guest, &format!("pause-{number}")).unwrap();
    }
    restart(&mut guest);
    assert!(is_too_old(guest.submit(&snapshot("old-0"))));
    guest.submit(&snapshot("new")).unwrap();
}

/// The guest's stops, with these `records` of its archive.
fn archived(guest: &Guest, records: Vec<u8>) -> Stops {
    let archive = Archive { generation: guest.state().generation, records, ..Archive::default() };
    Stops { archive: Some(archive.into()), ..guest.state().stops() }
}

fn restart_with(guest: &mut Guest, records: Vec<u8>) {
    let first_epoch = guest.state().epoch + (1 << 32);
    guest.authority = Authority::owner_from(first_epoch).inheriting(archived(guest, records));
}

fn whole_archive(guest: &Guest) -> Vec<u8> {
    guest.authority.archive_since(0).records
}

/// How many of these ids are refused.
fn pause_under(guest: &mut Guest, name: &str, numbers: impl Iterator<Item = usize>) -> usize {
    numbers.filter(|n| is_too_old(pause_and_resume(guest, &format!("{name}-{n}")))).count()
}

#[test]
fn with_its_archive_a_flood_bars_no_new_id_and_every_old_one() {
    let (mut guest, mut records, mut next) = (Guest::remembering(100), Vec::new(), 0);
    // The daemon has fallen behind by a few entries, by some runs, and by more than all runs.
    for numbers in [0..10, 10..20, 20..1000, 1000..6000] {
        pause_under(&mut guest, "old", numbers);
        let part = guest.authority.archive_since(next);
        records.extend(part.records);
        next = part.next;
    }
    pause_under(&mut guest, "old", 6000..6256);
    restart_with(&mut guest, records);
    assert_eq!(pause_under(&mut guest, "more", 0..50_000), 0);
    for life in ["second", "third"] {
        let records = whole_archive(&guest);
        restart_with(&mut guest, records);
        assert_eq!(pause_under(&mut guest, "old", 0..6256), 6256);
        assert_eq!(pause_under(&mut guest, "more", 0..50_000), 50_000);
        assert_eq!(pause_under(&mut guest, life, 0..1000), 0);
    }
}

#[test]
fn no_repeat_acts_after_an_archive_that_lags_is_torn_or_is_anothers_or_missing() {
    let harms: [fn(&mut Guest, &mut Vec<u8>); 5] = [
        |guest, _| _ = pause_under(guest, "old", 600..857),
        |_, records| records.truncate(records.len() - 8),
        |_, records| records[100] ^= 1,
        |guest, _| guest.migrate(),
        |guest, records| {
            restart_with(guest, std::mem::take(records));
        },
    ];
    for (harm, served) in harms.into_iter().zip([857, 600, 600, 600, 600]) {
        let mut guest = Guest::new();
        pause_under(&mut guest, "old", 0..600);
        let mut records = whole_archive(&guest);
        harm(&mut guest, &mut records);
        restart_with(&mut guest, records);
        assert_eq!(pause_under(&mut guest, "old", 0..served), served);
    }
}

#[test]
fn a_busy_name_that_is_used_anew_every_hour_refuses_only_the_ids_of_its_last_12_hours() {
    let mut guest = Guest::new();
    for hour in 0..30_usize {
        assert_eq!(pause_under(&mut guest, &hour.to_string(), 0..1000), 0);
        guest.authority.advance(3600 * SECOND);
        let stops = archived(&guest, whole_archive(&guest)).for_namesake().unwrap();
        guest.authority = Authority::owner_from(1 << 40).inheriting(stops);
        if let Some(earlier) = hour.checked_sub(11) {
            assert_eq!(pause_under(&mut guest, &earlier.to_string(), 0..1000), 1000);
        }
        assert!(whole_archive(&guest).len() < 14 * 1000 * 8);
    }
    guest.migrate();
    guest.submit(&Request { seen_epoch: Some(0), ..Request::new("new", Command::Reboot) }).unwrap();
}

#[test]
fn no_repeat_under_an_automatic_id_acts_on_a_later_guest_of_the_name() {
    let reboot =
        |id| Request { seen_epoch: Some(0), ..Request::new(automatic_id(id), Command::Reboot) };
    for (served, takes_others) in [(32, true), (33, false)] {
        let mut guest = Guest::new();
        (0..served).for_each(|id| _ = guest.submit(&reboot(id)).unwrap());
        for _ in 0..2 {
            let requests = guest.state().stops().for_namesake().unwrap();
            guest.authority = Authority::owner_from(1 << 40).inheriting(requests);
        }
        assert!((0..served).all(|id| is_too_old(guest.submit(&reboot(id)))));
        assert_eq!(guest.submit(&reboot(100)).is_ok(), takes_others);
        guest.submit(&undated(&guest, &automatic_id(101), Command::Reboot)).unwrap();
    }
}

/// The guest that follows this one under its name.
fn namesake(guest: &Guest, first: Authority) -> Authority {
    first.inheriting(guest.state().stops().for_namesake().unwrap())
}

#[test]
fn a_namesake_that_is_made_paused_has_a_new_hold_and_history() {
    let (mut guest, mut first) = (Guest::new(), Authority::owner_from(1 << 40));
    pause_and_resume(&mut guest, "old").unwrap();
    guest.authority.advance(3600 * SECOND);
    let pause = Command::Pause { ttl: None, holder: "creator".into() };
    first.submit(&Request::new("create", pause)).unwrap();
    let later = namesake(&guest, first);
    let now = later.state().clock;
    assert_eq!((later.state().holds[0].since, later.history()[0].at), (now, now));
}

#[test]
fn a_dated_repeat_acts_on_no_namesake_however_near_their_epochs_are() {
    let suspend = Request { seen_epoch: Some(1 << 40), ..Request::new("stop", Command::Suspend) };
    for first_epoch in [(1 << 40) - 1000, (1 << 40) + 1000] {
        let mut guest = Guest::new();
        guest.authority = Authority::owner_from(1 << 40);
        guest.submit(&suspend).unwrap();
        let mut later = namesake(&guest, Authority::owner_from(first_epoch));
        assert!(is_too_old(later.submit(&suspend)));
    }
}

#[test]
fn a_restart_does_not_hide_from_a_namesake_that_automatic_ids_have_left_the_list() {
    let reboot =
        |id| Request { seen_epoch: Some(0), ..Request::new(automatic_id(id), Command::Reboot) };
    let mut guest = Guest::new();
    (0..40).for_each(|id| _ = guest.submit(&reboot(id)).unwrap());
    restart_with(&mut guest, Vec::new());
    assert!(is_too_old(namesake(&guest, Authority::owner_from(1 << 40)).submit(&reboot(0))));
}

#[test]
fn stops_know_the_request_of_a_suspension_however_many_have_followed_it() {
    for id in ["stop".into(), automatic_id(1000)] {
        let mut guest = Guest::new();
        guest.submit(&Request::new(&id, Command::Suspend)).unwrap();
        for other in (0..40).flat_map(|it| [it.to_string(), automatic_id(it)]) {
            guest.submit(&Request::new(other, Command::Reboot)).unwrap();
        }
        let stops = guest.state().stops();
        assert!(stops.may_have_served(&id, &Command::Suspend));
        assert!(!stops.may_have_served("new", &Command::Suspend));
    }
}
