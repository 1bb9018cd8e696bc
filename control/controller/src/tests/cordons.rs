use std::time::Duration;

use stillpoint_api::{Code, DrainState, NewCordon, Uncordon};
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::placement::Selector;

use super::*;
use crate::drains::overlap::must_follow;
use crate::drains::tend::tend;
use crate::hosts::cordons;
use crate::trim;

impl Fleet {
    fn cordon(&mut self, name: &str, hash: u64, reason: &str) -> stillpoint_api::Result<()> {
        let new = NewCordon { reason: Some(reason.into()), request_id: None };
        let request = Request { caller: &"o".repeat(63), hash, wall_ms: 0, keep: KEEP };
        self.edit(|edit| cordons::take(edit, &edit.view.hosts[name], &new, request).map(drop))
    }

    fn end(&mut self, name: &str, which: Uncordon) {
        let request = Request { caller: "ops", hash: !self.view.revision, wall_ms: 0, keep: KEEP };
        self.edit(|edit| cordons::end(edit, &edit.view.hosts[name], &which, request)).unwrap();
    }

    fn tend(&mut self, id: DrainId) {
        self.edit(|edit| tend(edit, id, &edit.view.drains[&id], 0));
    }

    fn is_safe(&self, name: &str) -> bool {
        self.host(name).is_safe_to_reboot(NOW)
    }
}

fn of_drain(id: DrainId) -> Uncordon {
    Uncordon { drain: Some(id.to_string()), ..Uncordon::default() }
}

#[test]
fn a_host_that_knows_only_an_earlier_cordon_is_not_safe() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    fleet.drain(&["a"], DrainRecord::default());
    let earlier = fleet.host("a").intent.stamp;
    fleet.find_empty("a");
    fleet.uncordon("a");
    fleet.drain(&["a"], DrainRecord::default());
    fleet.judge("a", Some(earlier));
    assert!(!fleet.is_safe("a"), "the uncordon may yet reach it, and a guest after that");
    fleet.find_empty("a");
    assert!(fleet.is_safe("a"));
}

#[test]
fn a_drains_cordon_holds_before_it_is_written_and_stays_ended_afterwards() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let id = DrainId(7);
    let order =
        DrainRecord { hosts: vec!["a".into()], owner: Some("ops".into()), ..Default::default() };
    fleet.edit(|edit| edit.put(Key::Drain(id), &order));
    assert_eq!(cordons::describe(&fleet.view, fleet.host("a")).len(), 1);
    fleet.end("a", of_drain(id));
    for _ in 0..40 {
        let other = fleet.drain(&["a"], DrainRecord::default());
        fleet.end("a", of_drain(other));
        fleet.tend(other);
    }
    fleet.tend(id);
    assert!(!fleet.host("a").is_cordoned());
    assert_eq!(fleet.report(id).state, DrainState::Cancelled);
    assert!(fleet.host("a").intent.ended.len() < 20, "the intent stays small");
}

#[test]
fn the_most_cordons_with_the_longest_reasons_fit_a_transaction() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let reason = "\u{1}".repeat(200);
    (0..512).try_for_each(|hash| fleet.cordon("a", hash, &reason)).unwrap();
    assert!(serde_json::to_vec(&fleet.host("a").intent).unwrap().len() < 900 << 10);
    assert_eq!(fleet.cordon("a", 512, "").unwrap_err().code, Code::Overloaded);
    fleet.end("a", Uncordon { force: true, ..Uncordon::default() });
    assert!(!fleet.host("a").is_cordoned());
}

#[test]
fn nothing_that_a_repeat_needs_is_trimmed_early_and_all_of_it_in_time() {
    let (mut fleet, keep) = (Fleet::new(&[("a", 8)]), Duration::from_secs(12 * 3600));
    for hash in 0..300 {
        let id = fleet.drain(&["a"], DrainRecord::default());
        fleet.cordon("a", hash, "").unwrap();
        fleet.end("a", Uncordon { force: true, ..Uncordon::default() });
        fleet.tend(id);
    }
    let trim_after = |fleet: &mut Fleet, time: Duration| {
        while fleet.edit(|edit| (trim::trim(edit, keep, Instant::now() + time), edit.is_full()).1) {
        }
        (fleet.view.drains.len(), fleet.view.receipts.len())
    };
    // One receipt is the witness of the digests.
    assert_eq!(trim_after(&mut fleet, keep - Duration::from_secs(600)), (300, 301));
    fleet.cordon("a", 0, "").unwrap();
    assert!(!fleet.host("a").is_cordoned());
    assert_eq!(trim_after(&mut fleet, keep), (0, 0));
}

#[test]
fn a_cordon_and_a_drain_of_format_1_open_and_end() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("c", 8)]);
    let id = DrainId(7);
    let drain = r#"{"stamp":50,"version":50,"ended":null,"hosts":["a","b","c"],"deadline":null,
        "max_blackout":null,"max_in_flight":2,"per_host":null,"per_destination":null,
        "max_hosts_at_once":null,"prefer":{"names":[],"labels":[]},"avoid":{"names":[],"labels":[]}}"#;
    let cordoned = r#"{"stamp":50,"cordoned":true,"retired":false,"lifted":0,"emptied":0}"#;
    let returned = r#"{"stamp":60,"cordoned":false,"retired":false,"lifted":60,"emptied":50}"#;
    let intents = [("a", cordoned), ("b", cordoned), ("c", returned)];
    let intents = intents.map(|(name, json)| (Key::Intent(name.into()), json));
    for (key, json) in intents.into_iter().chain([(Key::Drain(id), drain)]) {
        fleet.edit(|edit| edit.put(key, &serde_json::from_str::<serde_json::Value>(json).unwrap()));
    }
    fleet.tend(id);
    let shown = ["a", "b", "c"].map(|name| cordons::describe(&fleet.view, fleet.host(name)));
    assert_eq!(shown.each_ref().map(Vec::len), [1, 1, 0]);
    assert_eq!((&shown[0][0].owner, &shown[0][0].drain), (&None, &Some(id.to_string())));

    fleet.find_empty("a");
    fleet.find_empty("b");
    assert_eq!(fleet.report(id).hosts.iter().filter(|host| host.safe_to_reboot).count(), 2);
    fleet.uncordon("a");
    fleet.end("b", of_drain(id));
    fleet.tend(id);
    assert_eq!(fleet.report(id).state, DrainState::Done);
    assert!(fleet.view.hosts.values().all(HostEntry::takes_guests));
}

#[test]
fn a_missing_guest_blocks_until_it_is_known_lost_and_stays_named_after_it_is_deleted() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let guest = fleet.add_guest("a", 1);
    let id =
        fleet.drain(&["a"], DrainRecord { lost_before: Some([].into()), ..Default::default() });
    let set_life = |fleet: &mut Fleet, life| {
        let record = GuestRecord { life, ..fleet.view.guests[&guest].record.clone() };
        fleet.edit(|edit| edit.put(Key::Guest(guest), &record));
    };
    set_life(&mut fleet, Life::Lost);
    fleet.find_empty("a");
    fleet.tend(id);
    let doubting = fleet.report(id);
    assert_eq!((doubting.state, doubting.lost.len()), (DrainState::Blocked, 0));
    assert!(doubting.hosts[0].safe_to_reboot && doubting.blockers[0].guest == "g1");

    fleet.edit(|edit| set_stage(edit, Stage::Gathered));
    fleet.tend(id);
    set_life(&mut fleet, Life::Deleted);
    let done = fleet.report(id);
    assert_eq!((done.state, done.lost.len()), (DrainState::Done, 1));
}

#[test]
fn no_intent_is_written_over_one_that_only_silent_hosts_have() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    fleet.cordon("a", 1, "").unwrap();
    let mut set_audited = |name: &str, audited| {
        let record = fleet.host(name).record.as_ref().unwrap().record.clone();
        fleet.edit(|edit| edit.put(Key::Host(name.into()), &HostRecord { audited, ..record }));
        fleet.cordon("a", fleet.view.revision, "").map_err(|problem| problem.code)
    };
    assert_eq!(set_audited("a", Incarnation(0)), Ok(()));
    assert_eq!(set_audited("b", Incarnation(0)), Err(Code::Unreachable));
    assert_eq!(set_audited("a", NOW), Ok(()));
}

#[test]
fn of_two_drains_the_one_that_keeps_the_limits_of_both_moves_the_guests() {
    let plain = DrainRecord::default;
    let avoiding = || DrainRecord { avoid: Selector::new(&["x".into()]), ..plain() };
    let within = |seconds| DrainRecord { deadline: Some(Duration::from_secs(seconds)), ..plain() };
    let paced = |hosts| DrainRecord { max_hosts_at_once: Some(hosts), ..plain() };
    let (leads, follows, is_refused) = (Some(false), Some(true), None);
    let cases: [(_, _, &[&str], _); 12] = [
        (plain(), plain(), &["a"], leads),
        (plain(), within(60), &["a"], leads),
        (plain(), within(600), &["a"], follows),
        (plain(), avoiding(), &["a", "c"], leads),
        (avoiding(), plain(), &["a", "c"], follows),
        (within(5), within(600), &["a"], follows),
        (avoiding(), within(5), &["a"], is_refused),
        (plain(), paced(1), &["a"], is_refused),
        (paced(1), plain(), &["a", "c"], follows),
        (paced(2), paced(2), &["a", "b"], follows),
        (paced(2), paced(2), &["a", "c"], is_refused),
        (paced(2), paced(1), &["a", "b"], is_refused),
    ];
    for (number, (first, second, hosts, expected)) in cases.into_iter().enumerate() {
        let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("c", 8)]);
        fleet.add_guest("a", 1);
        let first = fleet.drain(&["a", "b"], first);
        let second =
            DrainRecord { hosts: hosts.iter().map(|it| it.to_string()).collect(), ..second };
        assert_eq!(must_follow(&fleet.view, &second).ok(), expected, "case {number}");
        if let Some(follows) = expected {
            let second = fleet.drain(hosts, DrainRecord { follows, ..second });
            assert_eq!(fleet.host("a").drain(), Some(if follows { first } else { second }));
        }
    }
}
