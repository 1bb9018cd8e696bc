//! What a host's intent keeps when the ledger forgets, and what keeps a rollout's record.

use std::time::Duration;

use stillpoint_api::NewCordon;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::hosts::intent::Cordon;
use stillpoint_state::request::{Change, Digests, Served, Window};
use stillpoint_state::rollouts::record::{Stage, Turn};

use super::*;
use crate::hosts::cordons::take;
use crate::trim;

const HOSTS: [(&str, u64); 2] = [("a", 8), ("b", 8)];

impl Fleet {
    fn cordon_a(&mut self, hash: u64, wall_ms: u64) -> Cordon {
        let request = Request { caller: "ops", hash, wall_ms, keep: KEEP };
        let new = NewCordon::default();
        self.edit(|edit| take(edit, &edit.view.hosts["a"], &new, request)).unwrap()
    }

    fn change_a_often(&mut self, wall_ms: u64) {
        (0..40).for_each(|vcpus| {
            self.change_intent("a", wall_ms, |it| it.settings.vcpus = Some(vcpus))
        });
    }

    /// Takes in the entry that host a has from `other`. Returns whether the host then takes this one's.
    fn meet(&mut self, other: &Fleet) -> bool {
        let held = other.view.carried.own("a").entry.clone();
        self.restore(std::slice::from_ref(&held));
        let own = self.view.carried.own("a");
        own.entry.version >= held.version && !own.entry.forks_from(held.label())
    }
}

#[test]
fn no_number_of_changes_on_a_ledger_that_went_back_ends_a_cordon() {
    let (mut forgotten, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
    let cordon = forgotten.cordon_a(1, 100);
    fleet.change_a_often(200);
    assert!(fleet.meet(&forgotten));
    assert_eq!(fleet.host("a").intent.cordons, [cordon]);
    assert_eq!(fleet.host("a").vcpus(), Some(39));
}

#[test]
fn a_cordon_of_a_ledger_that_went_back_outlasts_a_forgotten_intent_with_a_higher_stamp() {
    let (mut forgotten, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
    forgotten.change_intent("a", 200, |intent| intent.settings.vcpus = Some(4));
    let cordon = fleet.cordon_a(1, 100);
    assert!(fleet.meet(&forgotten));
    assert_eq!(fleet.host("a").intent.cordons, [cordon]);
    assert_eq!(fleet.host("a").vcpus(), Some(4));
}

#[test]
fn a_cordon_that_was_ended_stays_ended_however_many_changes_its_host_has_missed() {
    let (mut heard, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
    heard.cordon_a(1, 100);
    fleet.cordon_a(1, 100);
    fleet.uncordon("a");
    fleet.change_a_often(200);
    // Without the uncordon's receipt.
    let mut later = Fleet::new(&HOSTS);
    later.restore(&fleet.share("b"));
    assert!(later.meet(&heard) && !later.host("a").is_cordoned());
}

#[test]
fn a_repeat_after_a_lost_ledger_names_the_cordon_that_it_took() {
    let mut old = Fleet::new(&HOSTS);
    let first = old.cordon_a(1 << 40, 100);
    old.uncordon("a");
    let mut fleet = Fleet::new(&HOSTS);
    fleet.restore(&old.share("b"));
    assert_eq!(fleet.cordon_a(1 << 40, 500), first);
    assert!(!fleet.host("a").is_cordoned());
}

#[test]
fn a_cancelled_rollout_is_kept_until_its_last_patch_has_ended() {
    let (mut fleet, keep) = (Fleet::new(&HOSTS), Duration::from_secs(60));
    let id =
        fleet.drain(&["a"], DrainRecord { ended: Some(Ending::Cancelled), ..Default::default() });
    let mut is_kept_in = |stage| {
        let turn = Turn { stage, patching_ms: Some(0), ..Turn::new(id, 0) };
        fleet.change_intent("a", 0, |intent| intent.turns = vec![turn]);
        let next = fleet.edit(|edit| trim::trim(edit, keep, Instant::now() + 2 * keep));
        assert_eq!(next.is_some(), fleet.view.drains.contains_key(&id));
        next.is_some()
    };
    assert!(is_kept_in(Stage::Patching) && is_kept_in(Stage::Returning));
    assert!(!is_kept_in(Stage::Done));
}

#[test]
fn a_cordon_under_a_slow_clock_outlasts_a_forgotten_intent_of_many_changes_or_of_a_new_machine() {
    for lives in [0, 1] {
        let (mut forgotten, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
        forgotten.change_a_often(200);
        forgotten.change_intent("a", 0, |intent| intent.lives = lives);
        let cordon = fleet.cordon_a(1, 100);
        assert!(fleet.meet(&forgotten));
        assert_eq!(fleet.host("a").intent.cordons, [cordon]);
    }
}

#[test]
fn a_ledger_that_gives_out_forgotten_stamps_again_ends_no_cordon() {
    for changes in [1, 4] {
        let (mut forgotten, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
        for it in [&mut forgotten, &mut fleet] {
            it.change_intent("a", 86_400_000, |_| {});
        }
        let cordon = forgotten.cordon_a(1, 100);
        (0..changes).for_each(|_| fleet.change_intent("a", 200, |_| {}));
        assert!(fleet.meet(&forgotten));
        assert_eq!(fleet.host("a").intent.cordons, [cordon]);
    }
}

#[test]
fn each_setting_comes_from_the_intent_that_has_changed_it_whatever_the_clock_says() {
    let set = |fleet: &mut Fleet, wall_ms, labels: &[(&str, &str)]| {
        let labels = labels.iter().map(|(key, value)| (key.to_string(), Some(value.to_string())));
        fleet.change_intent("a", wall_ms, |intent| intent.settings.labels.extend(labels));
    };
    for wall_ms in [150, 300] {
        let (mut forgotten, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
        for it in [&mut forgotten, &mut fleet] {
            set(it, 100, &[("zone", "open"), ("disk", "hdd")]);
        }
        set(&mut forgotten, 200, &[("zone", "pci"), ("wave", "1")]);
        forgotten.change_intent("a", 200, |intent| intent.settings.vcpus = Some(2));
        set(&mut fleet, wall_ms, &[("disk", "ssd"), ("wave", "2")]);
        assert!(fleet.meet(&forgotten));
        let host = fleet.host("a");
        let labels = ["zone", "disk", "wave"].map(|key| host.label(key).unwrap());
        assert_eq!((labels, host.vcpus()), (["pci", "ssd", "2"], Some(2)));
    }
}

#[test]
fn a_cordon_that_was_ended_while_its_host_was_off_stays_ended_however_many_followed() {
    let (mut heard, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
    heard.cordon_a(1 << 40, 100);
    fleet.cordon_a(1 << 40, 100);
    fleet.silence("a");
    fleet.uncordon("a");
    for job in 2..42 {
        fleet.cordon_a(job << 40, 200);
        fleet.uncordon("a");
    }
    // Without the uncordons' receipts.
    let mut later = Fleet::new(&HOSTS);
    later.restore(&fleet.share("b"));
    // The host is heard, and its intent written, before its own is merged.
    later.change_intent("a", 300, |_| {});
    assert!(later.meet(&heard));
    assert!(!later.host("a").is_cordoned(), "the ended cordon is back");
}

#[test]
fn a_turn_that_was_taken_back_while_its_host_was_off_stays_so_unless_it_had_got_further() {
    use crate::rollouts::turns;
    for (was_handed_out, began_ms, stands) in [(false, 0, false), (true, 0, true), (false, 9, true)]
    {
        let (mut heard, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
        let [id, _] = [&mut heard, &mut fleet].map(|it| it.roll(&["a"]));
        [&mut heard, &mut fleet].into_iter().for_each(|it| it.give_turn(id, "a"));
        heard.change_intent("a", 0, |intent| intent.cordons[0].since = began_ms);
        if was_handed_out {
            heard.edit(|edit| turns::hand_out(edit, id, &edit.view.hosts["a"], 1, 0));
        }
        fleet.silence("a");
        fleet.edit(|edit| turns::take_back(edit, id, &edit.view.hosts["a"], 100));
        (0..40).for_each(|_| fleet.change_intent("a", 200, |_| {}));
        assert!(fleet.meet(&heard));
        let intent = &fleet.host("a").intent;
        assert_eq!([intent.is_cordoned(), intent.turn(id).is_some()], [stands; 2], "{intent:?}");
    }
}

#[test]
fn a_merge_forgets_none_of_the_last_requests_of_either_intent() {
    let uncordon = |fleet: &mut Fleet, hash| {
        let request = Request { caller: "ops", hash, wall_ms: 0, keep: KEEP };
        fleet.edit(|edit| end(edit, &edit.view.hosts["a"], &Default::default(), request)).unwrap();
    };
    let (mut forgotten, mut fleet) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
    for (it, jobs) in [(&mut forgotten, 60), (&mut fleet, 20)] {
        for job in 1..=jobs {
            it.cordon_a(job << 40, job);
            uncordon(it, job);
        }
    }
    assert!(fleet.meet(&forgotten));
    let later = fleet.cordon_a(61 << 40, 100);
    (57..=60).for_each(|job| uncordon(&mut fleet, job));
    assert_eq!(fleet.host("a").intent.cordons, [later], "a repeat has ended it");
    assert_eq!(fleet.cordon_a(60 << 40, 200), forgotten.cordon_a(60 << 40, 200));
}

#[test]
fn a_ledger_that_has_all_its_receipts_refuses_no_new_request() {
    let (mut fleet, mut digests) = (Fleet::new(&HOSTS), Digests::default());
    let window = Window { wall_ms: 0, keep: KEEP };
    (0..50_000).for_each(|request| fleet.edit(|edit| digests.note(edit, "it", request, window)));
    digests.merge(digests.clone());
    let refused = |fleet: &Fleet| {
        (50_000..50_100)
            .filter(|new| digests.check_new(&fleet.view, "it", *new, 0).is_err())
            .count()
    };
    assert_eq!(refused(&fleet), 0);
    assert!(refused(&Fleet::new(&HOSTS)) > 50, "the filter is not full");
}

#[test]
fn a_cordon_is_not_repeated_after_a_lost_ledger_although_0_4_has_rewritten_its_record() {
    for is_rewritten_since in [false, true] {
        let (mut fleet, mut later) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
        for job in 1..=100 {
            fleet.cordon_a(job << 40, job);
            fleet.uncordon("a");
        }
        // That release drops the fields that it does not know.
        fleet.change_intent("a", 200, |intent| intent.digests = Digests::default());
        if is_rewritten_since {
            fleet.cordon_a(101 << 40, 250);
            fleet.uncordon("a");
        }
        later.restore(&fleet.share("b"));
        let standing = Cordon::new(stillpoint_state::hosts::intent::CordonId(7), 0);
        let id = Some(standing.id.to_string());
        later.change_intent("a", 300, |intent| intent.cordons.push(standing));
        let which = stillpoint_api::Uncordon { id, ..Default::default() };
        let new = Request { caller: "ops", hash: 1 << 60, wall_ms: 300, keep: KEEP };
        later.edit(|edit| end(edit, &edit.view.hosts["a"], &which, new)).unwrap();
        let repeat = Request { caller: "ops", hash: 1 << 40, wall_ms: 300, keep: KEEP };
        let _ = later.edit(|edit| take(edit, &edit.view.hosts["a"], &NewCordon::default(), repeat));
        assert!(!later.host("a").is_cordoned(), "it has acted again");
        later.cordon_a(102 << 40, KEEP.as_millis() as u64 + 1000);
    }
}

#[test]
fn a_change_is_not_repeated_after_a_lost_ledger_although_0_4_has_rewritten_its_record() {
    let (mut fleet, mut later) = (Fleet::new(&HOSTS), Fleet::new(&HOSTS));
    let entropy = stillpoint_protocol::Entropy::seeded(1);
    let serve = |fleet: &mut Fleet, served: &Served, number: u32, wall_ms| {
        let change = Change::new(Some(&number.to_string()), &number, &entropy);
        let known = Some((served, &Default::default(), &Digests::default(), 100));
        fleet.edit(|edit| change.serve(edit, "it", known, Window { wall_ms, keep: KEEP }))
    };
    let mut served = Served::default();
    for number in 0..20 {
        served = serve(&mut fleet, &served, number, 100).unwrap().unwrap().0;
    }
    fleet.cordon_a(1 << 40, 100);
    later.restore(&fleet.share("b"));
    assert!(serve(&mut later, &served, 0, 300).is_err(), "it has acted again");
    assert!(serve(&mut later, &served, 20, KEEP.as_millis() as u64 + 100).is_ok());
}
