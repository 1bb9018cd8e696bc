//! Older evidence of a guest never replaces newer.

use stillpoint_api::Vm;
use stillpoint_protocol::{Inventory, KeptStops, RescueReport, Role, StopsCopy, Traces};
use stillpoint_runstate::{Stops, recovered_generation};
use stillpoint_state::fencing::trail::Trail;
use stillpoint_state::guests::life::set_life;
use stillpoint_state::guests::rescues::corrections;

use super::repair::holding;
use super::*;
use crate::guests::survey::Survey;
use crate::hosts::strays::strays;

const HOSTS: [(&str, u64); 4] = [("a", 8), ("b", 8), ("c", 8), ("d", 8)];

impl Fleet {
    /// With a guest on "a".
    fn that_keeps_stops() -> (Self, GuestId) {
        let mut fleet = Self::new(&HOSTS);
        HOSTS.iter().for_each(|(name, _)| fleet.set_keeps_stops(name, true));
        let id = fleet.add_guest("a", 1);
        (fleet, id)
    }

    fn set_keeps_stops(&mut self, name: &str, keeps_stops: bool) {
        let mut record = self.host(name).record.as_ref().unwrap().record.clone();
        record.facts.keeps_stops = keeps_stops;
        self.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }

    fn alter_guest(&mut self, id: GuestId, change: impl FnOnce(&mut GuestRecord)) {
        let mut record = self.view.guests[&id].record.clone();
        change(&mut record);
        self.edit(|edit| edit.put(Key::Guest(id), &record));
    }

    fn give_edition(&mut self, id: GuestId, edition: u32) {
        self.alter_guest(id, |it| {
            it.facts.machine = Some(Vm { edition, ..Vm::default() }.describe())
        });
    }

    fn call_lost(&mut self, id: GuestId) {
        self.edit(|edit| set_life(edit, &edit.view.guests[&id], Life::Lost));
    }

    /// "c" and "d" vouch that the guest ran unstopped on "a", which is off.
    fn doubts_stops(&self, id: GuestId, is_b_off: bool) -> bool {
        let (host, kept_by) = ("a".into(), ["a", "c", "d"].map(String::from).into());
        let stops = Stops::default();
        let copy = StopsCopy {
            guest: id,
            generation: 0,
            host,
            kept_by,
            edition: 0,
            stops,
            may_lack_leases: false,
        };
        let kept = Traces {
            stops: Some(KeptStops { copy, is_fresh: true, may_have_halted: false }),
            ..Traces::default()
        };
        let traces = ["c", "d"].map(|it| (it.into(), kept.clone())).into();
        let off = ["a"].into_iter().chain(is_b_off.then_some("b")).map(String::from).collect();
        let survey = Survey { traces, off, ..Survey::default() };
        survey.last_stops(&self.view, &self.view.guests[&id]).is_in_doubt
    }

    /// The guest moves to "b". Returns the copy that "a" saves, since it never heard of that.
    fn move_unheard(&mut self, id: GuestId) -> RescueReport {
        let guest = self.view.guests[&id].facts.clone();
        self.alter_guest(id, |it| (it.host, it.generation) = ("b".into(), 1));
        let (snapshot, lost_with) = (format!("a.{id}.3"), Some("b".into()));
        RescueReport { snapshot, guest, generation: 0, epoch: 3, lost_with }
    }
}

#[test]
fn stops_are_in_doubt_after_a_cleared_move_until_its_destination_answers() {
    let (mut fleet, id) = Fleet::that_keeps_stops();
    let attempt = fleet.start(id, "b");
    fleet.call_lost(id);
    assert!(!fleet.doubts_stops(id, true));
    fleet.decide(&attempt, |it| it.hear(Side::Source, Mark::Given.into()));
    assert!(fleet.doubts_stops(id, true) && !fleet.doubts_stops(id, false));
}

#[test]
fn stops_are_in_doubt_after_an_order_to_restart_until_that_host_answers() {
    let (mut fleet, id) = Fleet::that_keeps_stops();
    fleet.call_lost(id);
    let (tried, generation) = (["b".into()].into(), recovered_generation(0, 0));
    let trail = Trail { tried, generation, orders: 1, ..Trail::default() };
    fleet.alter_guest(id, |it| it.trail = Some(trail.into()));
    assert!(fleet.doubts_stops(id, true) && !fleet.doubts_stops(id, false));
}

#[test]
fn stops_stay_in_doubt_if_a_host_of_0_4_is_upgraded_after_the_loss() {
    let (mut fleet, id) = Fleet::that_keeps_stops();
    fleet.set_keeps_stops("a", false);
    fleet.call_lost(id);
    fleet.set_keeps_stops("a", true);
    assert!(fleet.doubts_stops(id, false));
}

#[test]
fn an_old_ledger_takes_a_lost_vms_later_definition_from_its_carriers() {
    for life in [Life::Live, Life::Lost] {
        let [(mut old, id), (mut new, _)] = [(); 2].map(|()| Fleet::that_keeps_stops());
        old.give_edition(id, 0);
        old.alter_guest(id, |it| it.life = life);
        new.give_edition(id, 1);
        new.call_lost(id);
        old.restore(&new.share("b"));
        assert_eq!(old.view.guests[&id].facts.edition(), 1);
    }
}

#[test]
fn a_saved_copy_of_an_earlier_definition_is_outdated() {
    let (mut fleet, id) = Fleet::that_keeps_stops();
    fleet.give_edition(id, 0);
    let rescues = vec![fleet.move_unheard(id)];
    fleet.give_edition(id, 1);
    fleet.call_lost(id);
    assert_eq!(corrections(&fleet.view, "a", &rescues), []);
    let traces = [("a".into(), Traces { rescues, ..Traces::default() })].into();
    let choice = Survey { traces, ..Survey::default() }.choose(&fleet.view.guests[&id], &[]);
    assert!(choice.is_err_and(|it| it.code == stillpoint_api::Code::TooLate));
}

#[test]
fn a_saved_copy_leaves_a_guest_the_home_to_which_it_has_moved() {
    let (mut fleet, id) = Fleet::that_keeps_stops();
    let rescues = [fleet.move_unheard(id)];
    fleet.call_lost(id);
    let corrected = corrections(&fleet.view, "a", &rescues).remove(0);
    assert_eq!((&*corrected.host, corrected.rescued.is_some()), ("b", true));
    fleet.alter_guest(id, |it| *it = corrected);
    assert_eq!(corrections(&fleet.view, "a", &rescues), []);
}

#[test]
fn an_old_copy_that_reports_first_yields_to_the_restarted_guest() {
    for is_paused_as_a_stray in [false, true] {
        let ((mut fleet, id), restarted) = (Fleet::that_keeps_stops(), recovered_generation(0, 0));
        let real = holding(vec![fleet.copy_of(id, restarted, Role::Owner(None))]);
        let strays = Vec::from_iter(is_paused_as_a_stray.then_some(id));
        let old = Inventory { strays, ..holding(vec![fleet.copy_of(id, 0, Role::Owner(None))]) };
        for (host, inventory) in [("b", &real), ("a", &old), ("a", &old)] {
            fleet.audit_as_of(fleet.view.revision, host, inventory, true);
        }
        let guest = &fleet.view.guests[&id];
        let expected = if is_paused_as_a_stray { ("b", "a") } else { ("a", "b") };
        assert_eq!((&*guest.host, &*guest.dispute.as_ref().unwrap().host), expected);
    }
}

#[test]
fn a_copy_from_before_a_restart_is_a_stray_whatever_has_become_of_the_guest() {
    for life in [Life::Live, Life::Lost, Life::Deleted] {
        let ((mut fleet, id), restarted) = (Fleet::that_keeps_stops(), recovered_generation(0, 0));
        fleet.alter_guest(id, |it| {
            (it.host, it.generation, it.life) = ("b".into(), restarted, life)
        });
        let old = fleet.copy_of(id, 0, Role::Owner(None));
        assert_eq!(strays(&fleet.view, "a", false, &[old]).len(), 1, "{life:?}");
    }
}

#[test]
fn a_report_from_before_a_restart_on_the_same_host_pauses_nothing() {
    let (mut fleet, id) = Fleet::that_keeps_stops();
    fleet.alter_guest(id, |it| it.generation = recovered_generation(0, 0));
    assert!(strays(&fleet.view, "a", false, &[fleet.copy_of(id, 0, Role::Owner(None))]).is_empty());
}
