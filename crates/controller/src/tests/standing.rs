use stillpoint_wire::Standing;

use super::*;
use crate::hosts::standing::{Memo, archivists, is_current, successor};

const HOSTS: [(&str, u64); 8] =
    [("a", 8), ("b", 8), ("c", 8), ("d", 8), ("e", 8), ("f", 8), ("g", 8), ("h", 8)];

impl Fleet {
    fn standing_of(&self, name: &str) -> Standing {
        successor(&self.view, name, &Standing::default()).unwrap()
    }

    fn archive(&self) -> Standing {
        self.standing_of(archivists(&self.view).next().unwrap())
    }

    fn restore(&mut self, standing: &Standing, host: &str, everything: bool) {
        while self.edit(|edit| {
            Memo::of(standing).restore(edit, host, everything);
            edit.is_full()
        }) {}
    }
}

#[test]
fn one_archivist_brings_back_a_whole_drain() {
    let mut old = Fleet::new(&HOSTS);
    let id = old
        .drain(&["a", "b", "c"], DrainRecord { max_in_flight: Some(7), ..DrainRecord::default() });
    old.uncordon("c");
    let mut fleet = Fleet::new(&[]);
    fleet.restore(&old.archive(), "x", true);
    assert_eq!(fleet.view.drains[&id].record, old.view.drains[&id].record);
    assert_eq!(["a", "b", "c"].map(|name| fleet.host(name).drain()), [Some(id), Some(id), None]);
}

#[test]
fn an_old_memo_undoes_nothing_and_a_host_otherwise_speaks_only_for_itself() {
    let mut fleet = Fleet::new(&HOSTS);
    fleet.drain(&["a", "b"], DrainRecord::default());
    let archive = fleet.archive();
    fleet.uncordon("a");
    fleet.restore(&archive, "x", true);
    assert!(!fleet.host("a").is_cordoned());

    let mut empty = Fleet::new(&HOSTS);
    empty.restore(&archive, "a", false);
    assert!(empty.host("a").is_cordoned() && !empty.host("b").is_cordoned());
    assert!(empty.view.drains.is_empty());
}

#[test]
fn a_trimmed_drain_stays_away() {
    let mut fleet = Fleet::new(&HOSTS);
    let id = fleet.drain(&["a"], DrainRecord::default());
    let archive = fleet.archive();
    let ended = DrainRecord {
        ended: Some(Ending::Cancelled),
        version: 9,
        ..fleet.view.drains[&id].record.clone()
    };
    fleet.edit(|edit| edit.put(Key::Drain(id), &ended));
    fleet.edit(|edit| crate::trim::trim(edit, std::time::Duration::ZERO, Instant::now()));
    fleet.restore(&archive, "x", true);
    assert!(fleet.view.drains.is_empty());
}

#[test]
fn a_version_shows_whether_its_host_is_up_to_date_and_only_rises() {
    let mut fleet = Fleet::new(&HOSTS);
    let plain = HOSTS
        .iter()
        .map(|(name, _)| *name)
        .filter(|name| archivists(&fleet.view).all(|a| a != *name));
    let [drained, bystander, _] = plain.collect::<Vec<_>>()[..] else {
        panic!("five are archivists")
    };
    let [first, aside] = [drained, bystander].map(|name| fleet.standing_of(name));
    assert!(successor(&fleet.view, drained, &first).is_none());

    fleet.drain(&[drained], DrainRecord::default());
    assert!(is_current(&fleet.view, bystander, aside.version));
    let second = successor(&fleet.view, drained, &first).unwrap();
    assert!(second.cordoned && second.version > first.version);
    assert!(is_current(&fleet.view, drained, second.version));
}
