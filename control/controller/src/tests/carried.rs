use std::collections::BTreeSet;

use stillpoint_api::Code;
use stillpoint_protocol::record::{Entry, Sector};
use stillpoint_state::carried::{Subject, raise_floor};
use stillpoint_state::drains::record::Ending;
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::hosts::intent::{Intent, amend};
use stillpoint_state::records::Stamp;

use super::*;
use crate::carried::restore::restore;

const HOSTS: [(&str, u64); 3] = [("a", 8), ("b", 8), ("c", 8)];

impl Fleet {
    fn of_size(hosts: usize) -> Self {
        let names: Vec<_> = (0..hosts).map(|number| format!("host-{number}")).collect();
        Self::new(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 8))))
    }

    pub fn share(&self, host: &str) -> Vec<Entry> {
        self.view.share(host).map(|item| item.entry.clone()).collect()
    }

    pub fn restore(&mut self, entries: &[Entry]) {
        while self.edit(|edit| {
            restore(edit, entries);
            let is_full = edit.is_full();
            stillpoint_state::events::narrate(edit, || 0);
            is_full
        }) {}
    }

    pub fn change_intent(&mut self, host: &str, wall_ms: u64, change: impl FnOnce(&mut Intent)) {
        self.edit(|edit| amend(edit, &edit.view.hosts[host], wall_ms, change));
    }

    fn end_drain(&mut self, id: DrainId) -> Stamp {
        let (version, ended) = (self.view.next_stamp(0), Some(Ending::Cancelled));
        let record = DrainRecord { ended, version, ..self.view.drains[&id].record.clone() };
        self.edit(|edit| edit.put(Key::Drain(id), &record));
        version
    }
}

#[test]
fn any_host_of_a_small_cluster_brings_back_everything() {
    let mut old = Fleet::new(&HOSTS);
    let id = old.drain(&["a"], DrainRecord { max_in_flight: Some(7), ..DrainRecord::default() });
    old.change_intent("b", 0, |intent| intent.retired = true);
    let mut fleet = Fleet::new(&[]);
    fleet.restore(&old.share("c"));
    assert_eq!(fleet.view.drains[&id].record, old.view.drains[&id].record);
    assert!(fleet.host("a").is_cordoned() && fleet.host("b").intent.retired);
    assert_eq!(Vec::from_iter(fleet.view.unanswered()), ["a", "c"]);
    assert_eq!(fleet.view.digests("c").share, old.view.digests("c").share);
}

#[test]
fn a_drain_that_comes_back_first_does_not_outrank_its_hosts_intent() {
    let mut old = Fleet::new(&HOSTS);
    old.change_intent("a", 10, |intent| intent.settings.vcpus = Some(8));
    let id = old.drain(&["a"], DrainRecord::default());
    let (drains, others): (Vec<_>, Vec<_>) =
        old.share("c").into_iter().partition(|entry| entry.subject.starts_with("drain/"));
    let mut fleet = Fleet::new(&[]);
    fleet.restore(&drains);
    fleet.edit(|edit| tend::tend(edit, id, &edit.view.drains[&id], 1000));
    fleet.restore(&others);
    assert_eq!(fleet.host("a").vcpus(), Some(8));
}

#[test]
fn the_higher_version_wins_in_either_order_and_a_retirement_beats_a_later_cordon() {
    let mut first = Fleet::new(&HOSTS);
    first.change_intent("a", 10, |intent| intent.retired = true);
    let retired = first.share("c");
    let mut unaware = Fleet::new(&HOSTS);
    unaware.change_intent("a", 20, |_| {});
    first.change_intent("a", 0, Intent::reinstate);
    for (versions, is_retired) in
        [([&retired, &unaware.share("c")], true), ([&retired, &first.share("c")], false)]
    {
        for order in [[0, 1], [1, 0]] {
            let mut fleet = Fleet::new(&[]);
            order.into_iter().for_each(|index| fleet.restore(versions[index]));
            assert_eq!(fleet.host("a").intent.retired, is_retired);
        }
    }
}

#[test]
fn a_drain_below_the_floor_stays_away_and_an_older_one_that_still_runs_comes_back() {
    let mut old = Fleet::new(&HOSTS);
    let [slow, quick] = ["a", "b"].map(|host| old.drain(&[host], DrainRecord::default()));
    let stale = old.share("c");
    let version = old.end_drain(quick);
    old.edit(|edit| {
        raise_floor(edit, version);
        edit.delete(Key::Drain(quick));
    });
    let fresh = old.share("a");
    for order in [[&stale, &fresh], [&fresh, &stale]] {
        let mut fleet = Fleet::new(&[]);
        order.into_iter().for_each(|entries| fleet.restore(entries));
        assert_eq!(Vec::from_iter(fleet.view.drains.keys()), [&slow]);
    }
}

#[test]
fn hosts_carry_a_bounded_number_of_ended_drains() {
    let mut fleet = Fleet::new(&HOSTS);
    for _ in 0..1100 {
        let id = fleet.drain(&[], DrainRecord::default());
        fleet.end_drain(id);
        fleet.edit(|edit| raise_floor(edit, 0));
        assert!(fleet.view.share("a").count() <= 1024 + HOSTS.len() + 1);
    }
    assert_eq!(fleet.view.drains.len(), 1100);
}

#[test]
fn in_a_fleet_of_40000_each_host_carries_six_and_one_host_leads_to_all() {
    let old = Fleet::of_size(40_000);
    let mut known = BTreeSet::from(["host-0".to_owned()]);
    let mut unanswered = vec!["host-0".to_owned()];
    while let Some(host) = unanswered.pop() {
        let share = old.share(&host);
        assert_eq!(share.len(), 6);
        for name in share.iter().map(|entry| entry.subject["host/".len()..].to_owned()) {
            assert!(
                old.view.carried.carriers_of(&Subject::Host(name.clone())).any(|it| it == host)
            );
            unanswered.extend(known.insert(name.clone()).then_some(name));
        }
    }
    assert_eq!(known.len(), 40_000);
}

#[test]
fn a_silent_carrier_is_replaced() {
    let mut fleet = Fleet::of_size(50);
    let subject = Subject::Host("host-7".into());
    let carriers = |fleet: &Fleet| -> Vec<String> {
        fleet.view.carried.carriers_of(&subject).map(str::to_owned).collect()
    };
    let before = carriers(&fleet);
    before.iter().for_each(|host| fleet.silence(host));
    let after = carriers(&fleet);
    assert!(after.len() == 6 && after.iter().all(|host| !before.contains(host)));
    for host in after {
        assert!(fleet.share(&host).iter().any(|entry| entry.subject == "host/host-7"));
    }
}

#[test]
fn a_sector_may_wrap_around() {
    let sector = Sector { first: u64::MAX - 1, last: 1 };
    let inside = [u64::MAX - 2, u64::MAX - 1, 0, 1, 2].map(|hash| sector.contains(hash));
    assert_eq!(inside, [false, true, true, true, false]);
}

#[test]
fn absence_waits_for_gathering_and_for_each_host_by_name() {
    let doubt = |fleet: &Fleet| fleet.view.all_answered("x").err().map(|it| (it.code, it.detail));
    let mut fleet = Fleet::new(&[("a", 8)]);
    assert!(doubt(&fleet).is_some());
    fleet.edit(|edit| set_stage(edit, Stage::Gathered));
    assert_eq!(doubt(&fleet), None);

    fleet.restore(&Fleet::new(&HOSTS).share("a"));
    let (code, detail) = doubt(&fleet).unwrap();
    assert!(code == Code::Unreachable && detail.contains("from b, c."), "{detail}");
    fleet.change_intent("b", 0, |intent| intent.retired = true);
    assert!(doubt(&fleet).unwrap().1.contains("from c."));
}

#[test]
fn a_list_that_fits_no_value_comes_back_whole_or_not_at_all_and_is_trimmed() {
    use stillpoint_state::drains::parts;

    let (mut old, id) = (Fleet::new(&HOSTS), DrainId(7));
    let hosts = Vec::from_iter((0..20_000).map(|number| format!("{number:063}")));
    let parts = parts::split(&hosts).len() as u32;
    let order = DrainRecord { stamp: 1, version: 1, hosts, parts, ..DrainRecord::default() };
    while !old.edit(|edit| parts::write_next(edit, id, &order)) {
        assert!(old.view.drains.is_empty());
    }
    assert_eq!(old.view.drains[&id].record, order);
    let entries = old.share("c");
    assert!(entries.iter().all(|entry| entry.value.len() < 300 << 10));

    let (mut fleet, last) = (Fleet::new(&[]), Subject::DrainPart(id, 2).to_string());
    let (last, rest): (Vec<_>, Vec<_>) = entries.iter().cloned().partition(|it| it.subject == last);
    fleet.restore(&rest);
    assert!(fleet.view.drains.is_empty());
    fleet.restore(&last);
    assert_eq!(fleet.view.drains[&id].record, order);
    assert_eq!(fleet.view.digests("c").share, old.view.digests("c").share);

    let ended = DrainRecord { ended: Some(Ending::Done), version: 2, ..order.header() };
    fleet.edit(|edit| edit.put(Key::Drain(id), &ended));
    for _ in 0..2 {
        fleet.edit(|edit| crate::trim::trim(edit, KEEP, Instant::now() + KEEP * 10));
    }
    fleet.restore(&entries);
    assert!(fleet.view.any_order(id).is_none() && fleet.view.parts.of(id).next().is_none());
}

#[test]
fn rules_that_a_failed_create_has_left_with_hosts_are_no_sign_of_lost_writes() {
    let has_gap_after = |entries: &[Entry]| {
        let mut fleet = Fleet::new(&HOSTS).with_log();
        fleet.edit_with_history(|edit| restore(edit, entries));
        fleet.logged().iter().any(|event| event.kind == stillpoint_api::GAP)
    };
    let mut earlier = Fleet::new(&HOSTS);
    let rules = serde_json::json!({"stamp": 1, "rules": {"pinned": true}});
    earlier.edit(|edit| edit.put(Key::Rules(GuestId(7)), &rules));
    let left = earlier.view.carried.get(&Subject::Rules(GuestId(7))).unwrap().entry.clone();
    assert!(!has_gap_after(&[left]));
    earlier.change_intent("a", 10, |intent| intent.settings.vcpus = Some(8));
    assert!(has_gap_after(&earlier.share("c")));
}

#[test]
fn rules_that_were_asked_for_before_their_guests_deletion_are_not_taken_back() {
    let mut fleet = Fleet::new(&HOSTS).with_log();
    let id = fleet.add_guest("a", 1);
    let rules = serde_json::json!({"stamp": 1, "rules": {"pinned": true}});
    fleet.edit(|edit| edit.put(Key::Rules(id), &rules));
    let given = [fleet.view.carried.get(&Subject::Rules(id)).unwrap().entry.clone()];
    fleet.edit(|edit| {
        stillpoint_state::guests::life::set_deleted(edit, &edit.view.guests[&id]);
        edit.forget_rules(id);
    });
    fleet.edit_with_history(|edit| restore(edit, &given));
    assert!(!stillpoint_state::request::has_lately_lost_writes(&fleet.view), "it sees a loss");
    assert!(fleet.view.rules.record(id).is_none());
}

#[test]
fn a_blank_intent_is_no_sign_of_lost_writes() {
    let blank = Fleet::new(&HOSTS).view.carried.own("a").entry.clone();
    let mut fleet = Fleet::new(&[]).with_log();
    fleet.edit_with_history(|edit| restore(edit, std::slice::from_ref(&blank)));
    assert!(fleet.logged().iter().all(|event| event.kind != stillpoint_api::GAP), "it logs a gap");
}

#[test]
fn an_intent_from_before_all_listed_ancestors_is_no_sign_of_lost_writes() {
    let mut fleet = Fleet::new(&HOSTS).with_log();
    fleet.change_intent("a", 10, |intent| intent.settings.vcpus = Some(1));
    let on_old_disk = fleet.view.carried.own("a").entry.clone();
    for vcpus in 2.. {
        fleet.change_intent("a", 10, |intent| intent.settings.vcpus = Some(vcpus));
        if !fleet.host("a").intent.ancestors.contains(&on_old_disk.version.stamp) {
            break;
        }
    }
    fleet.edit_with_history(|edit| restore(edit, &[on_old_disk]));
    assert_eq!(fleet.logged(), []);
}
