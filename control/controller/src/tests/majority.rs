//! Which hosts that carry the ledger's members are safe to reboot together.

use stillpoint_api::HostProblem;
use stillpoint_ledger::Member;
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::guests::life::Evidence;

use super::*;
use crate::hosts::{majority, safety};

/// Each host's one address is its name.
fn fleet() -> Fleet {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("c", 8), ("d", 8)]);
    for name in ["a", "b", "c", "d"] {
        fleet.change_record(name, |record| {
            (record.facts.machine.boot, record.facts.machine.addresses) = (1, [name.into()].into())
        });
    }
    fleet.edit(|edit| set_stage(edit, Stage::Gathered));
    fleet
}

/// One on each of these machines. The name of one on `?` cannot be looked up.
fn members(machines: [&str; 3]) -> Vec<Member> {
    let member = |(number, machine): (usize, &str)| Member {
        name: format!("m{number}"),
        addresses: vec![machine.into()],
        local_addresses: Vec::new(),
        is_unresolved: machine == "?",
        is_voter: true,
        unreached: Vec::new(),
        is_serving: true,
        is_unlisted: false,
    };
    machines.into_iter().enumerate().map(member).collect()
}

impl Fleet {
    fn change_record(&mut self, name: &str, change: impl FnOnce(&mut HostRecord)) {
        let mut record = self.host(name).record.as_ref().unwrap().record.clone();
        change(&mut record);
        self.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }

    /// Drains the host if need be, audits it twice, and says whether it is safe then.
    fn spares(&mut self, name: &str, machines: [&str; 3]) -> bool {
        if !self.host(name).is_cordoned() {
            self.drain(&[name], DrainRecord::default());
        }
        for _ in 0..2 {
            let evidence = Evidence {
                attempts: &[],
                arrived: &[],
                host: name,
                inventory: &repair::holding(Vec::new()),
                incarnation: NOW,
                revision: self.view.revision,
                asked: Instant::now(),
                barred: &[],
            };
            let told = Some(self.host(name).intent.stamp);
            self.edit(|edit| safety::judge(edit, &evidence, told, &Ok(members(machines)), 0));
        }
        self.host(name).is_safe_to_reboot(NOW)
    }
}

#[test]
fn a_member_whose_name_cannot_be_looked_up_may_be_on_any_host() {
    assert_eq!(["a", "b"].map(|name| fleet().spares(name, ["?"; 3])), [false; 2]);
    let mut fleet = fleet();
    let spared = ["a", "c", "d"].map(|name| fleet.spares(name, ["a", "b", "?"]));
    assert_eq!(spared, [false, true, true]);
}

#[test]
fn a_host_that_was_called_safe_counts_with_the_member_that_it_has_got_since() {
    let mut fleet = fleet();
    assert!(fleet.spares("d", ["a", "b", "c"]));
    assert!(!fleet.spares("a", ["a", "b", "d"]));
    assert!(fleet.spares("d", ["a", "b", "d"]));
}

#[test]
fn a_safe_host_that_gets_a_member_is_judged_again() {
    let mut fleet = fleet();
    assert!(fleet.spares("a", ["a", "b", "c"]) && fleet.spares("d", ["a", "b", "c"]));
    assert!(!fleet.spares("d", ["a", "b", "d"]));
}

#[test]
fn a_member_counts_as_down_while_a_shutdown_of_its_machine_is_due() {
    let mut fleet = fleet();
    let due = HostProblem::new("shutdown_due", "a reboot is scheduled");
    fleet.change_record("b", |record| record.facts.problems.push(due));
    assert!(!fleet.spares("a", ["a", "b", "c"]));
    assert!(fleet.spares("b", ["a", "b", "c"]));
}

#[test]
fn a_bridges_address_does_not_put_the_member_of_the_controllers_machine_on_every_host() {
    let carriers = |cards: [&str; 4], local: &[&str]| {
        let (mut fleet, mut members) = (fleet(), members(["m0", "m1", "m2"]));
        for (name, card) in ["a", "b", "c", "d"].into_iter().zip(cards) {
            let own = [card, "172.17.0.1"].map(String::from);
            fleet.change_record(name, |record| record.facts.machine.addresses.extend(own));
        }
        members[0].local_addresses = local.iter().map(|it| it.to_string()).collect();
        let hosts = fleet.view.hosts.values();
        let carriers = hosts.filter(|it| !majority::carried(&fleet.view, it, &members).is_empty());
        carriers.map(|host| host.name.clone()).collect::<String>()
    };
    let cards = ["10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.4"];
    assert_eq!(carriers(cards, &["10.0.0.1", "172.17.0.1"]), "a");
    assert_eq!(carriers(cards, &["10.0.0.9", "172.17.0.1"]), "");
    // Two daemons on the controller's machine, which has got another address since they started.
    let cards = ["10.0.0.1", "10.0.0.1", "10.0.0.3", "10.0.0.4"];
    assert_eq!(carriers(cards, &["10.0.0.1", "10.0.1.1", "172.17.0.1"]), "ab");
}

#[test]
fn a_member_that_was_replaced_on_another_machine_is_no_longer_on_its_silent_host() {
    let spares_another = |successor| {
        let mut fleet = fleet();
        assert!(fleet.spares("c", ["a", "b", "c"]));
        fleet.spares("a", ["a", "b", successor])
    };
    assert_eq!(["d", "192.0.2.9"].map(spares_another), [true; 2]);
    // Another controller may take such a name for the old machine's.
    assert_eq!(["c", "?", "alias"].map(spares_another), [false; 3]);
}

#[test]
fn members_that_the_controller_does_not_use_vote_but_are_not_enough() {
    let (fleet, mut members) = (fleet(), members(["a", "b", "c"]));
    let obstacle = |name, members: &[Member]| {
        majority::blocker(&fleet.view, fleet.host(name), members).map(|it| it.reason)
    };
    members[2].is_unlisted = true;
    assert_eq!(["a", "b", "c"].map(|name| obstacle(name, &members)), [None, None, None]);
    members[1].is_unlisted = true;
    assert_eq!(["b", "c"].map(|name| obstacle(name, &members)), [None, None]);
    assert!(obstacle("a", &members).unwrap().ends_with("its `ledger` leaves out m1 and m2"));
}
