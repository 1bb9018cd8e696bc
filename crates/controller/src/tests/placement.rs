use std::collections::BTreeSet;

use super::*;
use crate::placement::packing::{is_scarce, pack};
use crate::placement::{Place, Selector, Wish};

fn name(place: Place<'_>) -> &str {
    match place {
        Place::At(host) => &host.name,
        Place::Busy => "busy",
        Place::NoRoom => "no room",
    }
}

#[test]
fn a_host_that_is_full_cordoned_silent_or_avoided_is_never_chosen() {
    let mut fleet =
        Fleet::new(&[("full", 3), ("cordoned", 8), ("silent", 8), ("avoided", 8), ("right", 4)]);
    fleet.drain(&["cordoned"], DrainRecord::default());
    fleet.silence("silent");
    let avoid = Selector::new(&["initial=a".into()]);
    for dice in [0, u64::MAX / 2, u64::MAX] {
        let place = |gibibytes| {
            name(Wish::new(gibibytes * GIB, dice).choosing(&[], &avoid).place(&fleet.view))
        };
        assert_eq!([place(4), place(5)], ["right", "no room"]);
    }
}

#[test]
fn a_preferred_host_is_waited_for_and_a_shunned_one_is_the_last_resort() {
    let mut fleet = Fleet::new(&[("a", 8), ("large", 64), ("small", 4)]);
    let (preferred, nobody) = (["small".to_owned()], Selector::default());
    let place = |fleet: &Fleet, gibibytes: u64| {
        let wish = Wish::new(gibibytes * GIB, 0).leaving(fleet.host("a"), 1);
        name(wish.choosing(&preferred, &nobody).place(&fleet.view)).to_owned()
    };
    assert_eq!([place(&fleet, 2), place(&fleet, 5)], ["small", "large"]);
    let guest = fleet.add_guest("a", 2);
    fleet.start(guest, "small");
    assert_eq!([place(&fleet, 2), place(&fleet, 3)], ["busy", "large"]);

    let is_large = |name: &str| name == "large";
    let shunning =
        |gibibytes| name(Wish::new(gibibytes * GIB, 0).shunning(&is_large).place(&fleet.view));
    assert_eq!([shunning(6), shunning(7)], ["a", "large"]);
}

#[test]
fn controllers_that_choose_from_one_view_do_not_herd() {
    let names: Vec<String> = (0..1000).map(|number| format!("host-{number}")).collect();
    let hosts: Vec<_> =
        names.iter().zip(0..).map(|(name, number)| (name.as_str(), 520 + number % 400)).collect();
    let fleet = Fleet::new(&hosts);
    let dice = (0..100).map(|number| crate::key::hash_with(number, ""));
    let chosen: BTreeSet<_> =
        dice.map(|dice| name(Wish::new(GIB, dice).place(&fleet.view))).collect();
    assert!(chosen.len() >= 75, "100 choices fell on {} hosts", chosen.len());
}

#[test]
fn packing_keeps_the_large_holes_for_the_large_guests() {
    assert_eq!(pack(&[1, 4, 4], &[4, 5], |_, _| true), [Some(1), Some(1), Some(0)]);
    assert_eq!(pack(&[2, 2, 3], &[3, 4], |_, _| true), [Some(1), Some(1), Some(0)]);
    assert_eq!(pack(&[1, 1], &[4, 4], |_, _| true), [Some(1), Some(0)], "spread if they can be");
    assert_eq!(pack(&[4, 4], &[4, 5], |_, room| room == 1), [Some(1), None]);
}

#[test]
fn room_is_scarce_only_if_a_small_guest_could_strand_a_larger_one() {
    let is_scarce = |sizes: &[u64], rooms: &[u64]| {
        is_scarce(
            sizes.iter().map(|size| size * GIB),
            &Vec::from_iter(rooms.iter().map(|room| room * GIB)),
        )
    };
    assert!(is_scarce(&[1, 4, 4], &[4, 5]));
    assert!(is_scarce(&[1, 16], &[16, 15, 15, 15]), "much room, in holes that are too small");
    assert!(!is_scarce(&[1, 4, 4], &[8, 9]));
    assert!(!is_scarce(&[4, 4], &[4, 5]));
}
