//! Which lost guests a drain names, and for how long a rollout names a failed host.

use stillpoint_handoff::fence::Status;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::fencing::record::FenceRecord;
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::guests::life::set_life;
use stillpoint_state::hosts::intent;

use super::*;
use crate::drains::losses::{doubts, losses, note_earlier};
use crate::rollouts::turns;

/// A drain of `a` that runs, and the guest that it has put on `x`.
fn moved() -> (Fleet, DrainId, GuestId, Attempt) {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8), ("y", 8)]);
    let guest = fleet.add_guest("a", 1);
    let id = fleet.drain_of_a();
    let attempt = fleet.start(guest, "x");
    fleet.complete(&attempt);
    (fleet, id, guest, attempt)
}

impl Fleet {
    fn drain_of_a(&mut self) -> DrainId {
        self.edit(|edit| set_stage(edit, Stage::Gathered));
        let mut order = DrainRecord { hosts: vec!["a".into()], ..DrainRecord::default() };
        note_earlier(&self.view, &mut order);
        self.drain(&["a"], order)
    }

    fn lose(&mut self, guest: GuestId) {
        self.edit(|edit| set_life(edit, &edit.view.guests[&guest], Life::Lost));
    }

    fn named_by(&self, id: DrainId) -> Vec<GuestId> {
        losses(&self.view, id, &self.view.drains[&id]).iter().map(|loss| loss.id).collect()
    }
}

#[test]
fn a_guest_that_the_drain_has_placed_is_named_after_a_move_that_was_called_off() {
    let (mut fleet, id, guest, _) = moved();
    let later = fleet.start(guest, "y");
    fleet.hear(&later, Side::Source, Mark::Kept);
    fleet.hear(&later, Side::Destination, Mark::Dropped);
    fleet.lose(guest);
    assert_eq!(fleet.named_by(id), [guest]);
    assert_eq!(fleet.report(id).moved_guests, 0);
}

#[test]
fn a_guest_that_the_drain_has_placed_is_named_after_its_moves_are_trimmed() {
    let (mut fleet, id, guest, first) = moved();
    let later = fleet.start(guest, "y");
    fleet.complete(&later);
    for attempt in [first, later] {
        fleet.edit(|edit| edit.delete(Key::Attempt(attempt.ticket.attempt)));
    }
    fleet.lose(guest);
    assert_eq!(fleet.named_by(id), [guest]);
}

#[test]
fn only_the_loss_that_came_before_the_drain_is_not_its_own() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let guest = fleet.add_guest("a", 1);
    fleet.lose(guest);
    let id = fleet.drain_of_a();
    assert_eq!(fleet.named_by(id), []);
    let recovered =
        GuestRecord::new(fleet.view.guests[&guest].facts.clone(), "a".into(), 2, Life::Live);
    fleet.edit(|edit| edit.put(Key::Guest(guest), &recovered));
    fleet.lose(guest);
    assert_eq!(fleet.named_by(id), [guest]);
}

#[test]
fn a_guest_that_was_on_its_way_is_named_however_far_the_stamps_are_from_the_clock() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    fleet.edit(|edit| intent::amend(edit, &edit.view.hosts["x"], 86_400_000, |_| {}));
    let guest = fleet.add_guest("a", 1);
    let attempt = fleet.start(guest, "x");
    let id = fleet.drain_of_a();
    fleet.complete(&attempt);
    fleet.lose(guest);
    assert_eq!(fleet.named_by(id), [guest]);
}

#[test]
fn a_guest_that_the_drain_has_placed_is_named_although_an_earlier_move_has_a_later_time() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    let guest = fleet.add_guest("a", 1);
    let earlier = fleet.start(guest, "x");
    fleet.hear(&earlier, Side::Source, Mark::Kept);
    fleet.hear(&earlier, Side::Destination, Mark::Dropped);
    fleet.edit(|edit| amend(edit, &earlier, 0, |it| it.recorded_ms = 30_000)).unwrap();
    fleet.change_intent("x", 60_000, |_| {});
    let id = fleet.drain_of_a();
    let attempt = fleet.start(guest, "x");
    fleet.complete(&attempt);
    fleet.lose(guest);
    assert_eq!((fleet.named_by(id), fleet.report(id).moved_guests), (vec![guest], 0));
}

#[test]
fn a_loss_is_named_although_it_has_ended_before_the_drain_was_tended() {
    for life in [Life::Live, Life::Deleted] {
        let (mut fleet, id, guest, _) = moved();
        fleet.lose(guest);
        let generation = stillpoint_runstate::recovered_generation(1, 0);
        let facts = fleet.view.guests[&guest].facts.clone();
        let next = GuestRecord::new(facts, "y".into(), generation, life);
        fleet.edit_with_history(|edit| edit.put(Key::Guest(guest), &next));
        assert_eq!(fleet.named_by(id), [guest], "{life:?}");
    }
}

impl Fleet {
    /// Restarts the lost guest in an edit that `also` does more. The drain must name it from then on.
    fn assert_loss_is_kept(&mut self, id: DrainId, guest: GuestId, also: fn(&mut Edit)) {
        let generation = stillpoint_runstate::recovered_generation(1, 0);
        let facts = self.view.guests[&guest].facts.clone();
        let put = |life| GuestRecord::new(facts.clone(), "y".into(), generation, life);
        let version = self.view.drains[&id].version;
        self.edit_with_history(|edit| {
            edit.put(Key::Guest(guest), &put(Life::Live));
            also(edit);
        });
        assert_eq!(self.view.drains[&id].version, version, "the order could be written");
        assert_eq!(self.named_by(id), [guest]);
        self.edit_with_history(|edit| edit.put(Key::Guest(guest), &put(Life::Deleted)));
        assert_eq!(self.named_by(id), [guest]);

        self.edit(|edit| set_stage(edit, Stage::Gathered));
        self.update_drain(id, None);
        self.edit(|edit| edit.delete(Key::Guest(guest)));
        assert_eq!(self.named_by(id), [guest]);
    }
}

#[test]
fn a_loss_is_named_although_it_has_ended_while_the_ledger_gathered() {
    let (mut fleet, id, guest, _) = moved();
    fleet.lose(guest);
    fleet.edit(|edit| set_stage(edit, Stage::Gathering));
    fleet.assert_loss_is_kept(id, guest, |_| {});
}

#[test]
fn a_loss_is_named_although_it_has_ended_in_a_full_transaction() {
    let (mut fleet, id, guest, _) = moved();
    fleet.lose(guest);
    fleet.assert_loss_is_kept(id, guest, |edit| {
        for guard in 1..stillpoint_ledger::MAX_OPERATIONS as u64 - 1 {
            edit.touch(Key::name_guard(guard));
        }
    });
}

#[test]
fn a_rollout_is_kept_while_a_failed_host_awaits_its_repair() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let id = fleet.roll(&["a"]);
    fleet.give_turn(id, "a");
    fleet.edit(|edit| turns::fail(edit, id, &edit.view.hosts["a"], "no boot", 0));
    let ended = DrainRecord { ended: Some(Ending::Done), ..fleet.view.drains[&id].record.clone() };
    fleet.edit(|edit| edit.put(Key::Drain(id), &ended));
    let outlasts_a_trim = |fleet: &mut Fleet| {
        fleet.edit(|edit| crate::trim::trim(edit, KEEP, Instant::now() + 2 * KEEP));
        fleet.view.drains.contains_key(&id)
    };
    assert!(outlasts_a_trim(&mut fleet));
    fleet.edit(|edit| turns::complete(edit, id, &edit.view.hosts["a"], 0));
    assert!(!outlasts_a_trim(&mut fleet));
}

/// A drain of `a`, whose VM has just been found missing.
fn with_missing_vm() -> (Fleet, DrainId, GuestId) {
    let mut fleet = Fleet::with_folders(&[("a", 8)]);
    let vm = fleet.add_local_vm("a", 1, "root.raw").id;
    let id = fleet.drain_of_a();
    fleet.lose(vm);
    (fleet, id, vm)
}

impl Fleet {
    fn update_drain(&mut self, id: DrainId, ended: Option<Ending>) {
        self.edit(|edit| tend::update(edit, id, &edit.view.drains[&id], ended, 0));
    }

    fn note_prospect(&mut self, vm: GuestId, was_off: bool) {
        let record = self.view.guests[&vm].record.clone();
        let judged = GuestRecord { may_return_off: Some(was_off), ..record };
        self.edit(|edit| edit.put(Key::Guest(vm), &judged));
    }

    fn is_in_doubt(&self, id: DrainId) -> bool {
        !doubts(&self.view, id, &self.view.drains[&id]).is_empty()
    }
}

#[test]
fn a_cancelled_drain_names_a_lost_vm_that_it_was_still_waiting_for() {
    let (mut fleet, id, vm) = with_missing_vm();
    assert!(fleet.named_by(id).is_empty() && fleet.is_in_doubt(id));
    fleet.update_drain(id, Some(Ending::Cancelled));
    fleet.note_prospect(vm, false);
    assert!(fleet.named_by(id) == [vm] && !fleet.is_in_doubt(id));
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_drain_names_a_lost_vm_in_the_end_if_no_verdict_ever_comes() {
    let (mut fleet, id, vm) = with_missing_vm();
    fleet.update_drain(id, Some(Ending::Cancelled));
    assert!(fleet.named_by(id).is_empty() && fleet.is_in_doubt(id));
    tokio::time::sleep(std::time::Duration::from_secs(121)).await;
    assert!(fleet.named_by(id) == [vm] && !fleet.is_in_doubt(id));
}

#[test]
fn a_cancelled_drain_calls_no_vm_lost_that_comes_back_stopped() {
    let (mut fleet, id, vm) = with_missing_vm();
    fleet.note_prospect(vm, true);
    fleet.update_drain(id, Some(Ending::Cancelled));
    let waiting = fleet.report(id);
    assert_eq!((waiting.lost, waiting.blockers.len()), (vec![], 1));

    let mut lost = fleet.view.guests[&vm].record.clone();
    lost.trail.get_or_insert_default().was_off = true;
    fleet.edit(|edit| edit.put(Key::Guest(vm), &lost));
    let generation = stillpoint_runstate::recovered_generation(lost.generation, 0);
    let back = GuestRecord::new(lost.facts, "a".into(), generation, Life::Live);
    fleet.edit_with_history(|edit| edit.put(Key::Guest(vm), &back));
    assert!(fleet.named_by(id).is_empty() && !fleet.is_in_doubt(id));
}

#[test]
fn a_cancelled_drain_names_a_lost_vm_that_is_deleted_before_it_comes_back() {
    let (mut fleet, id, vm) = with_missing_vm();
    fleet.note_prospect(vm, true);
    fleet.update_drain(id, Some(Ending::Cancelled));
    fleet.edit_with_history(|edit| set_life(edit, &edit.view.guests[&vm], Life::Deleted));
    assert_eq!(fleet.named_by(id), [vm]);
}

#[test]
fn a_drain_says_that_a_stopped_vm_waits_for_its_fenced_host() {
    let (mut fleet, id, vm) = with_missing_vm();
    fleet.note_prospect(vm, true);
    fleet.silence("a");
    let (mut off, era) = (FenceRecord::default(), Default::default());
    off.fence.answer(off.fence.question(era), Status::Off, era);
    fleet.edit(|edit| edit.put(Key::Fence("a".into()), &off));
    assert_eq!(fleet.named_by(id), [], "the VM may yet return");
    let reason = &doubts(&fleet.view, id, &fleet.view.drains[&id])[0].reason;
    assert!(reason.contains("only once its host is up"), "{reason}");
}

#[test]
fn a_vm_that_was_stopped_is_not_named_because_its_host_falls_silent() {
    let (mut fleet, id, vm) = with_missing_vm();
    fleet.note_prospect(vm, true);
    fleet.silence("a");
    assert!(fleet.named_by(id).is_empty() && fleet.is_in_doubt(id));
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_a_vm_that_it_has_named_once_its_host_is_back() {
    let (mut fleet, id, vm) = with_missing_vm();
    let up = fleet.host("a").record.as_ref().unwrap().record.clone();
    fleet.silence("a");
    fleet.update_drain(id, None);
    assert!(fleet.named_by(id) == [vm] && !fleet.is_in_doubt(id));
    tokio::time::sleep(10 * KEEP).await;
    fleet.edit(|edit| edit.put(Key::Host("a".into()), &up));
    assert!(fleet.is_in_doubt(id), "the drain may end just before the VM is back");
}
