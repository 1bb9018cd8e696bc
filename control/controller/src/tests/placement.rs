use std::collections::BTreeSet;

use stillpoint_api::{Rules, Spread};
use stillpoint_state::gathering::Account;
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::key;
use stillpoint_state::placement::{Demand, Place, Wish};
use stillpoint_state::records::RulesRecord;

use super::*;

fn name(place: Place<'_>) -> &str {
    match place {
        Place::At(host) => &host.name,
        Place::Busy => "busy",
        Place::NoRoom => "no room",
    }
}

#[test]
fn a_host_that_is_full_cordoned_or_silent_is_never_chosen() {
    let mut fleet = Fleet::new(&[("full", 3), ("cordoned", 8), ("silent", 8), ("right", 4)]);
    fleet.drain(&["cordoned"], DrainRecord::default());
    fleet.silence("silent");
    for dice in [0, u64::MAX / 2, u64::MAX] {
        let place = |gibibytes| name(Wish::new(gibibytes * GIB, dice).place(&fleet.view));
        assert_eq!([place(4), place(5)], ["right", "no room"]);
    }
}

#[test]
fn a_shunned_host_is_the_last_resort() {
    let mut fleet = Fleet::new(&[("a", 8), ("large", 64), ("small", 4)]);
    fleet.add_guest("a", 2);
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
    let dice = (0..100).map(|number| key::hash_with(number, ""));
    let chosen: BTreeSet<_> =
        dice.map(|dice| name(Wish::new(GIB, dice).place(&fleet.view))).collect();
    assert!(chosen.len() >= 75, "100 choices fell on {} hosts", chosen.len());
}

#[test]
fn a_refusal_is_final_only_if_no_silent_host_could_take_the_guest() {
    let mut fleet = Fleet::new(&[("full", 1), ("cordoned", 16), ("silent", 8)]);
    fleet.drain(&["cordoned"], DrainRecord::default());
    fleet.silence("cordoned");
    fleet.silence("silent");
    let [fits, too_large] = [8, 9].map(|gibibytes| {
        let guest = fleet.new_guest(gibibytes);
        Demand::of(&fleet.view, &guest).unwrap().fits_nowhere(&fleet.view)
    });
    assert!(fits.retryable && fits.unsent && fits.detail.contains("silent may take it"), "{fits}");
    assert_eq!(too_large.code, stillpoint_api::Code::NoCapacity);
}

#[test]
fn a_group_waits_while_an_unplaced_member_may_be_a_process_that_has_not_answered() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    fleet.edit(|edit| edit.put(Key::Intent("a".into()), &Intent::default()));
    let spread = Some(Spread { group: "db".into(), by: "host".into() });
    let rules = Rules { spread, ..Rules::default() };
    let record = RulesRecord {
        stamp: 1,
        rules: rules.clone(),
        served: Default::default(),
        digests: Default::default(),
        terms: Default::default(),
    };
    let (unplaced, guest) = (fleet.new_guest(1), fleet.new_guest(1));
    fleet.edit(|edit| edit.put(Key::Rules(unplaced.id), &record));
    assert!(Demand::new(&fleet.view, &guest, &rules).is_ok());

    let unsure = Account { incarnation: NOW, is_unsure: true, ..Account::default() };
    fleet.edit(|edit| edit.put(Key::Account("a".into()), &unsure));
    assert!(Demand::new(&fleet.view, &guest, &rules).is_err_and(|problem| problem.retryable));
}

#[test]
fn labels_that_were_stored_with_spaces_count_as_they_were_meant() {
    let mut fleet = Fleet::new(&[("own", 4), ("set", 4), ("both", 4)]);
    for (name, labels) in
        [("own", &[("rack ", " r1")][..]), ("both", &[(" rack", "r2"), ("rack", "r1")])]
    {
        let mut record = fleet.host(name).record.as_ref().unwrap().record.clone();
        record.facts.labels.extend(labels.iter().map(|&(key, value)| (key.into(), value.into())));
        fleet.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }
    fleet.edit(|edit| {
        stillpoint_state::hosts::intent::amend(edit, &edit.view.hosts["set"], 0, |intent| {
            intent.settings.labels.insert(" rack".into(), Some("r1 ".into()));
        })
    });
    assert_eq!(Vec::from_iter(&fleet.view.racks["r1"]), ["both", "own", "set"]);
    assert_eq!(Vec::from_iter(fleet.host("set").intent.settings.set_at.keys()), ["=rack"]);

    let guest = fleet.add_guest("own", 1);
    let spread = Some(Spread { group: "db".into(), by: "rack ".into() });
    let rules =
        Rules { requires: [("rack ".into(), " r1".into())].into(), spread, ..Rules::default() };
    let (served, terms, digests) = Default::default();
    let record = RulesRecord { stamp: 1, rules, served, terms, digests };
    fleet.edit(|edit| edit.put(Key::Rules(guest), &record));
    assert_eq!(fleet.view.broken_rule(&fleet.view.guests[&guest]), None);

    type Selector = stillpoint_state::placement::Selector;
    let stored = serde_json::json!({"names": [], "labels": [["rack ", " r1"]]});
    for selector in [Selector::new(&[" rack = r1".into()]), serde_json::from_value(stored).unwrap()]
    {
        assert!(selector.matches(fleet.host("own")));
    }
}
