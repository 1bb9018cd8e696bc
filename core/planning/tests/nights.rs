//! What makes a night short: racks, links of one's own, and guests that move once.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_planning::links::{Admission, Copy, Link, admit, default_deadline};
use stillpoint_planning::{Fleet, Guest, Host, Outcome, Standing, Terms, Why};

const GIB: u64 = 1 << 30;
const USUAL: [u64; 15] = [64, 32, 16, 16, 16, 16, 8, 8, 8, 8, 8, 4, 4, 2, 2];

/// Each host's memory and guests in GiB, on links of 1 GiB/s. The first `closed` take no guests.
fn fleet(shapes: &[(u64, &[u64])], closed: usize, rack: impl Fn(usize) -> usize) -> Fleet {
    let hosts = shapes.iter().enumerate().map(|(index, (memory, guests))| Host {
        name: format!("host-{index}"),
        labels: [("rack".to_owned(), rack(index).to_string())].into(),
        standing: if index < closed { Standing::Closed } else { Standing::Open },
        memory_bytes: memory * GIB,
        free_bytes: (memory - guests.iter().sum::<u64>()) * GIB,
        link_bytes_s: Some(GIB),
        ..Host::default()
    });
    let mut fleet = Fleet::new(hosts.collect(), |_| None);
    for (host, (_, guests)) in shapes.iter().enumerate() {
        for size in *guests {
            let id = fleet.guests().len() as u128;
            fleet.add_guest(Guest { id, host, bytes: size * GIB, ..Guest::default() });
        }
    }
    fleet
}

fn drain(fleet: &mut Fleet, hosts: usize) -> Vec<Outcome> {
    let terms = Terms::default();
    fleet.evacuate(&Vec::from_iter((0..hosts).map(|host| (host, &terms))))
}

#[test]
fn each_source_gets_a_destination_of_its_own_in_its_rack() {
    let rack = |host: usize| (host * 7 + host / 12) % 3;
    let outcomes = drain(&mut fleet(&[(424, &USUAL[..]); 24], 12, rack), 12);
    let mut destinations = BTreeSet::new();
    for plan in outcomes.into_iter().map(Result::unwrap) {
        let to = plan.steps[0].to;
        assert!(plan.steps.iter().all(|step| step.to == to) && rack(to) == rack(plan.host));
        assert!(destinations.insert(to));
        assert_eq!(plan.time, Duration::from_secs(212));
    }
}

#[test]
fn room_for_three_hosts_of_six_empties_three() {
    let shapes = [vec![(256, &USUAL[..]); 6], vec![(236, &[][..]); 3]].concat();
    let outcomes = drain(&mut fleet(&shapes, 6, |_| 0), 6);
    assert!(outcomes[..3].iter().all(Result::is_ok));
    for refusals in outcomes.into_iter().skip(3).map(Result::unwrap_err) {
        assert!(refusals.iter().all(|refusal| refusal.why == Why::NoRoom));
    }
}

#[test]
fn the_smallest_guest_that_opens_a_hole_is_moved_aside_first() {
    let mut fleet = fleet(&[(8, &[8]), (16, &[1, 3, 6]), (16, &[12])], 1, |_| 0);
    let plan = drain(&mut fleet, 1).remove(0).unwrap();
    let moves = plan.steps.iter().map(|step| (fleet.guests()[step.guest].bytes / GIB, step.to));
    assert_eq!(Vec::from_iter(moves), [(3, 2), (8, 1)]);
}

#[test]
fn a_large_fleet_that_is_not_searched_is_not_said_to_lack_room() {
    let shapes = [vec![(8, &[8][..])], vec![(9, &[5][..]); 20]].concat();
    let refusals = drain(&mut fleet(&shapes, 1, |_| 0), 1).remove(0).unwrap_err();
    assert!(matches!(refusals[0].why, Why::NoPlanFound(_)), "{refusals:?}");
}

/// The guest fits only on host 1, once a guest of the same size has left that.
fn drain_beside(hosts: usize) -> Outcome {
    let shapes = [vec![(8, &[][..]), (8, &[8][..])], vec![(8, &[][..]); hosts]].concat();
    let mut fleet = fleet(&shapes, 1, |host| usize::from(host == 1));
    let requires = [("rack".to_owned(), "1".to_owned())].into();
    fleet.add_guest(Guest { id: 9, bytes: 8 * GIB, requires, ..Guest::default() });
    drain(&mut fleet, 1).remove(0)
}

#[test]
fn a_small_fleet_is_searched_for_a_plan() {
    assert_eq!(drain_beside(1).unwrap().steps.len(), 2);
}

// Known issue: elsewhere only smaller guests are moved aside.
#[test]
#[should_panic(expected = "a plan is missed")]
fn a_larger_fleet_is_searched_for_a_plan() {
    assert!(drain_beside(20).is_ok(), "a plan is missed");
}

#[test]
fn a_rollout_through_a_full_fleet_moves_few_guests_twice() {
    let hosts = Vec::from_iter(0..40);
    let fleet = fleet(&[(252, &USUAL[..]); 40], 0, |_| 0);
    let rehearsal = fleet.rehearse(&hosts, &Terms::default(), 4, Duration::from_secs(60));
    assert_eq!((rehearsal.turns.len(), rehearsal.refused.len()), (40, 0));
    assert!(rehearsal.moves as f64 <= 600.0 * 1.13, "{} moves", rehearsal.moves);
    assert!(rehearsal.time.as_secs_f64() <= 2720.0 * 1.17, "{:?}", rehearsal.time);
}

#[test]
fn a_rollout_of_3000_hosts_in_40000_moves_each_guest_about_once() {
    let hosts = Vec::from_iter(0..3000);
    let fleet = fleet(&vec![(252, &USUAL[..]); 40_000], 0, |host| host % 1000);
    let rehearsal = fleet.rehearse(&hosts, &Terms::default(), 150, Duration::from_secs(300));
    assert_eq!((rehearsal.turns.len(), rehearsal.refused.len()), (3000, 0));
    assert!(rehearsal.moves as f64 <= 45_000.0 * 1.01, "{} moves", rehearsal.moves);
}

#[test]
fn a_link_is_filled_then_shared_and_never_at_the_cost_of_a_deadline() {
    let copy = |source, seconds| Copy {
        source,
        bytes: 10 * GIB,
        bytes_s: GIB,
        time_left: Duration::from_secs(seconds),
    };
    let beside = |gibibytes_s: u64, copies: &[Copy], seconds| {
        admit(&copy("new", seconds), &[Link { bytes_s: gibibytes_s * GIB, copies: copies.into() }])
    };
    assert_eq!(beside(1, &[], 1), Admission::Free);
    assert_eq!(beside(1, &[copy("new", 1)], 1), Admission::Free);
    assert_eq!(beside(2, &[copy("a", 11)], 11), Admission::Free);
    assert_eq!(beside(1, &[copy("a", 99)], 99), Admission::Shared);
    assert_eq!(beside(1, &[copy("a", 99), copy("b", 99)], 99), Admission::Crowded);
    assert_eq!(beside(1, &[copy("a", 15)], 99), Admission::Late);
    assert_eq!(beside(1, &[copy("a", 99)], 15), Admission::Late);
}

#[test]
fn the_default_deadline_grows_on_a_slow_path() {
    let deadline = |rate| default_deadline(Duration::from_secs(80), GIB, rate).as_secs();
    assert_eq!([None, Some(GIB), Some(GIB / 128)].map(deadline), [80, 80, 512]);
}
