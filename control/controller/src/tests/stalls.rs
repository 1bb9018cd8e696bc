//! Plans that the fleet changes under, and drains and rollouts that wait for something.

use std::time::Duration;

use stillpoint_api::{RolloutOrder, Rules, Spread, TurnState};
use stillpoint_state::drains::record::Ending;
use stillpoint_state::gathering;
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::placement::Selector;
use stillpoint_state::records::{RulesRecord, Status};
use stillpoint_state::request::Window;
use stillpoint_state::rollouts::record::{Rollout, Stage, Turn};
use stillpoint_state::rollouts::standing::Standing;
use tokio::time::advance;

use super::*;
use crate::attempts::launch::hosts_of;
use crate::drains::overlap::must_follow;
use crate::drains::setbacks::Setbacks;
use crate::rollouts::tend::Tender;
use crate::rollouts::{report, steering, turns};

impl Fleet {
    fn add_ruled(&mut self, host: &str, gibibytes: u64, rules: Rules) -> GuestId {
        let id = self.add_guest(host, gibibytes);
        let record = RulesRecord {
            stamp: 1,
            rules,
            served: Default::default(),
            digests: Default::default(),
            terms: Default::default(),
        };
        self.edit(|edit| edit.put(Key::Rules(id), &record));
        id
    }

    /// Makes every move that the drain of `source` will make, and returns their paths.
    fn empty(&mut self, source: &str) -> Vec<String> {
        let next = || {
            let attempt = self.step(source, &Setbacks::default()).ok()?;
            self.complete(&attempt);
            Some(format!("{}>{}", attempt.ticket.from, attempt.ticket.to))
        };
        std::iter::from_fn(next).collect()
    }

    pub(super) fn roll(&mut self, hosts: &[&str]) -> DrainId {
        let terms = Rollout {
            max_hosts_down: 3,
            patch_timeout: Duration::from_secs(3600),
            ..Rollout::default()
        };
        self.drain(hosts, DrainRecord { rollout: Some(terms), ..DrainRecord::default() })
    }

    fn rollout(&self, id: DrainId) -> Standing<'_> {
        Standing::of(&self.view, id).unwrap()
    }

    pub(super) fn give_turn(&mut self, id: DrainId, name: &str) {
        self.edit(|edit| {
            turns::start(
                edit,
                Standing::of(edit.view, id).unwrap(),
                &edit.view.hosts[name],
                false,
                0,
            )
        });
    }

    fn review(&mut self, id: DrainId, tender: &mut Tender, wall_ms: u64) {
        self.edit(|edit| tender.review(edit, Standing::of(edit.view, id).unwrap(), wall_ms));
    }

    fn turn_of(&self, id: DrainId, name: &str) -> TurnState {
        self.rollout(id).state_of(self.host(name))
    }
}

fn member(by: &str) -> Rules {
    Rules { spread: Some(Spread { group: "web".into(), by: by.into() }), ..Rules::default() }
}

fn pinned() -> Rules {
    Rules { pinned: true, ..Rules::default() }
}

#[test]
fn a_plan_is_made_again_when_a_new_member_of_a_group_takes_a_place_in_it() {
    let mut fleet = Fleet::new(&[("a", 16), ("x", 9), ("y", 3), ("z", 3)]);
    fleet.add_ruled("a", 8, member("host"));
    let aside = fleet.add_ruled("x", 2, member("host"));
    fleet.drain(&["a"], DrainRecord::default());
    assert!(fleet.try_plan(&Setbacks::default()));
    let planned = fleet.view.steps_of(aside).next().unwrap().1.to.clone();
    fleet.add_ruled(&planned, 1, member("host"));
    assert_eq!(fleet.empty("a").len(), 2, "the drain stands still");
}

#[test]
fn a_destination_that_loses_room_gives_up_its_steps_although_a_move_to_it_is_open() {
    let mut fleet = Fleet::new(&[("a", 8), ("dead", 8), ("x", 64), ("y", 8)]);
    let other = fleet.add_guest("dead", 1);
    fleet.start(other, "x");
    fleet.silence("dead");
    fleet.add_guest("a", 1);
    let prefer = Selector::new(&["x".into()]);
    fleet.drain(&["a"], DrainRecord { prefer, ..DrainRecord::default() });
    assert!(fleet.try_plan(&Setbacks::default()));
    fleet.change_intent("x", 0, |intent| intent.settings.vcpus = Some(2));
    assert_eq!(fleet.empty("a"), ["a>y"]);
}

#[test]
fn a_guest_is_not_moved_aside_from_a_host_that_another_drain_has_taken() {
    let mut fleet = Fleet::new(&[("a", 16), ("r1", 4), ("r2", 9), ("s", 4), ("t", 4)]);
    fleet.add_ruled("a", 8, member("initial"));
    let aside = fleet.add_ruled("r1", 2, member("initial"));
    fleet.drain(&["a"], DrainRecord::default());
    assert!(fleet.try_plan(&Setbacks::default()));
    let avoided = fleet.view.steps_of(aside).next().unwrap().1.to.clone();
    let avoid = Selector::new(std::slice::from_ref(&avoided));
    fleet.drain(&["r1"], DrainRecord { avoid, ..DrainRecord::default() });
    let moves = [fleet.empty("a"), fleet.empty("r1"), fleet.empty("a")].concat();
    assert!(!moves.contains(&format!("r1>{avoided}")), "{moves:?}");
    assert!(fleet.host("a").is_vacant() && fleet.host("r1").is_vacant());
}

#[test]
fn a_host_that_is_over_its_vcpu_limit_has_no_room_until_it_is_under_it() {
    let moves = |vcpus| {
        let mut fleet = Fleet::new(&[("a", 16), ("x", 16), ("y", 10)]);
        fleet.add_guest("a", 8);
        fleet.add_ruled("y", 5, pinned());
        (0..4).for_each(|_| _ = fleet.add_guest("x", 2));
        fleet.change_intent("x", 0, |intent| intent.settings.vcpus = Some(vcpus));
        fleet.drain(&["a"], DrainRecord::default());
        fleet.empty("a")
    };
    assert_eq!(moves(4), [""; 0], "guests were moved in vain");
    assert_eq!(moves(6), ["x>y", "x>y", "a>x"]);
}

#[test]
fn a_second_drain_loosens_no_limit_that_the_first_has_by_default() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    fleet.add_guest("a", 1);
    fleet.drain(&["a"], DrainRecord::default());
    let plain = || DrainRecord { hosts: vec!["a".into()], ..DrainRecord::default() };
    let takes_over = |new| must_follow(&fleet.view, &new).is_ok_and(|follows| !follows);
    let terms = |blackout_ms, deadline_s, copies| {
        [
            DrainRecord { max_blackout: Some(Duration::from_millis(blackout_ms)), ..plain() },
            DrainRecord { deadline: Some(Duration::from_secs(deadline_s)), ..plain() },
            DrainRecord { per_host: Some(copies), ..plain() },
            DrainRecord { per_destination: Some(copies), ..plain() },
        ]
    };
    assert_eq!(terms(301, 81, 2).map(takes_over), [false; 4]);
    assert_eq!(terms(300, 80, 1).map(takes_over), [true; 4]);
    assert!(takes_over(plain()));
    let follows = |new| must_follow(&fleet.view, &new).ok();
    assert_eq!(terms(301, 81, 3).map(follows), [Some(true), Some(true), Some(true), None]);
}

/// Whether a guest is a blocker at the end of each of these tries, which all fail.
async fn blocks_during_tries(lengths_s: &[u64], blame: Option<Side>) -> Vec<bool> {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    fleet.add_guest("a", 1);
    fleet.drain(&["a"], DrainRecord::default());
    let (mut setbacks, mut blocks) = (Setbacks::default(), Vec::new());
    for length in lengths_s {
        let attempt = fleet.step("a", &setbacks).unwrap();
        advance(Duration::from_secs(*length)).await;
        blocks.push(!fleet.step("a", &setbacks).unwrap_err().is_empty());
        fleet.edit(|edit| amend(edit, &attempt, 0, |it| it.blame = blame)).unwrap();
        fleet.hear(&attempt, Side::Source, Mark::Kept);
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        let record = &fleet.view.attempts[&attempt.ticket.attempt];
        setbacks.note_abort(&fleet.view, record, Instant::now());
        advance(Duration::from_secs(30)).await;
    }
    blocks
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_has_failed_is_no_blocker_while_its_next_copy_goes_well() {
    // A drain whose every try fails must be seen to be blocked in the end.
    let by_a_host = blocks_during_tries(&[4; 12], Some(Side::Destination)).await;
    assert_eq!(by_a_host, [&[false; 10][..], &[true; 2]].concat());
    let by_itself = blocks_during_tries(&[4, 4, 4, 4, 9], None).await;
    assert_eq!(by_itself, [false, false, false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_waited_for_the_majority_waits_no_longer_once_the_other_is_back() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let (id, mut tender) = (fleet.roll(&["a", "b"]), Tender::default());
    ["a", "b"].into_iter().for_each(|name| fleet.give_turn(id, name));
    fleet.change_intent("a", 0, |intent| {
        (intent.cordons[0].found_safe, intent.ledger_members) = (true, ["m0".into()].into())
    });
    fleet.edit(|edit| turns::hand_out(edit, id, &edit.view.hosts["a"], 1, 0));
    let obstacle = Some((String::new(), "the ledger would have no majority".to_owned()));
    fleet.edit(|edit| edit.put(Key::Status("b".into()), &Status { obstacle, ..Status::default() }));
    fleet.review(id, &mut tender, 0);
    advance(Duration::from_secs(3)).await;
    fleet.review(id, &mut tender, 0);
    assert_eq!(fleet.turn_of(id, "b"), TurnState::Waiting);
    assert_eq!(tender.obstacles(fleet.rollout(id)).blockers.len(), 1);

    fleet.edit(|edit| turns::complete(edit, id, &edit.view.hosts["a"], 0));
    let blockers = tender.obstacles(fleet.rollout(id)).blockers;
    assert!(blockers.is_empty(), "a blocker outlives its cause: {blockers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_patch_that_a_controller_inherits_gets_its_time_whatever_the_wall_clock_says() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let (id, mut tender) = (fleet.roll(&["a"]), Tender::default());
    fleet.give_turn(id, "a");
    fleet.edit(|edit| turns::hand_out(edit, id, &edit.view.hosts["a"], 1, 0));
    let handed_out = fleet.host("a").intent.clone();
    for intent in [Intent::default(), handed_out] {
        fleet.edit(|edit| edit.put(Key::Intent("a".into()), &intent));
    }
    for state in [TurnState::Patching, TurnState::Patching, TurnState::Failed] {
        fleet.review(id, &mut tender, 7_200_000);
        assert_eq!(fleet.turn_of(id, "a"), state);
        advance(Duration::from_secs(1801)).await;
    }
}

#[test]
fn a_host_that_is_done_by_its_retirement_stays_done_when_a_new_machine_takes_its_name() {
    let mut fleet = Fleet::new(&[("waiting", 8), ("emptying", 8), ("other", 8)]);
    let id = fleet.roll(&["waiting", "emptying", "other"]);
    fleet.give_turn(id, "emptying");
    for name in ["waiting", "emptying"] {
        fleet.change_intent(name, 0, |intent| intent.retired = true);
        let shown = |fleet: &Fleet| {
            let host = report::describe_host(
                fleet.rollout(id),
                fleet.rollout(id).count(),
                fleet.host(name),
            );
            (host.state, host.detail)
        };
        assert_eq!(shown(&fleet), (TurnState::Done, Some("retired".into())));
        fleet.change_intent(name, 0, Intent::reinstate);
        assert_eq!(shown(&fleet), (TurnState::Done, Some("retired".into())));
        assert!(!fleet.host(name).is_cordoned());
    }
}

#[test]
fn a_rollouts_last_host_waits_for_anothers_patch_of_a_host_that_is_done() {
    use Stage;
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    fleet.edit(|edit| gathering::set_stage(edit, gathering::Stage::Gathered));
    let (first, other) = (fleet.roll(&["a", "b"]), fleet.roll(&["a"]));
    let mut order = fleet.view.drains[&first].record.clone();
    order.rollout.as_mut().unwrap().max_hosts_down = 1;
    fleet.edit(|edit| edit.put(Key::Drain(first), &order));
    for (id, stage) in [(first, Stage::Done), (other, Stage::Patching)] {
        fleet.give_turn(id, "a");
        fleet.change_intent("a", 0, |intent| intent.turns.last_mut().unwrap().stage = stage);
    }
    let count = fleet.rollout(first).count();
    assert_eq!((count.done, count.waiting, count.lent), (1, 1, 1));
    let report = report::describe(fleet.rollout(first), 0);
    assert_eq!(report.state, stillpoint_api::RolloutState::Running);
}

#[tokio::test(start_paused = true)]
async fn a_source_is_at_no_standstill_while_a_move_of_its_drain_goes_well() {
    use crate::drains::choice::Chooser;
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("x", 8), ("y", 8)]);
    ["a", "b"].into_iter().for_each(|host| _ = fleet.add_guest(host, 8));
    let id = fleet.drain(&["a", "b"], DrainRecord { max_in_flight: Some(1), ..Default::default() });
    let setbacks = &Setbacks::default();
    let is_still = |fleet: &Fleet| {
        let (view, now, limits) = (&fleet.view, Instant::now(), Default::default());
        let chooser = Chooser { view, setbacks, limits, is_claimed: &|_| false, now };
        chooser.standstill(id, fleet.host("b")).is_some()
    };
    let attempt = fleet.step("a", setbacks).unwrap();
    assert!(!is_still(&fleet), "it waits for a healthy move");
    fleet.complete(&attempt);
    assert!(is_still(&fleet), "with nothing in flight, it must begin or say why");
}

#[test]
fn a_member_leaves_a_blocked_host_to_let_its_group_into_that_domain() {
    let moves = |drains: &[&[&str]]| {
        let mut fleet = Fleet::new(&[("r1", 16), ("r2", 4), ("s", 4), ("t", 1)]);
        fleet.add_ruled("r1", 1, member("initial"));
        fleet.add_guest("r1", 8);
        fleet.add_ruled("s", 2, member("initial"));
        drains.iter().for_each(|hosts| _ = fleet.drain(hosts, DrainRecord::default()));
        fleet.empty("s")
    };
    assert_eq!(moves(&[&["r1", "s"]]), ["r1>t", "s>r2"]);
    assert_eq!(moves(&[&["r1"], &["s"]]), [""; 0], "it took a guest of another drain");
}

#[test]
fn a_host_gets_no_turn_while_it_has_too_many_to_remember() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let next = fleet.roll(&["a"]);
    let order = DrainRecord { ended: Some(Ending::Done), ..fleet.rollout(next).order.clone() };
    for failures in 0..256 {
        assert!(fleet.rollout(next).may_start(fleet.host("a")), "after {failures}");
        let id = fleet.drain(&["a"], order.clone());
        let failed = Turn { stage: Stage::Failed, ..Turn::new(id, 0) };
        fleet.change_intent("a", 0, |intent| intent.turns.push(failed));
    }
    let blocker = fleet.rollout(next).blocker(fleet.host("a")).unwrap();
    assert!(blocker.reason.contains("256 rollouts"), "{blocker:?}");
}

#[test]
fn a_move_is_not_launched_on_a_ledger_that_has_since_lost_its_hosts() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let guest = fleet.add_guest("a", 1);
    let ticket = fleet.start(guest, "b").ticket;
    assert!(hosts_of(&fleet.view, &ticket).is_some());
    assert!(hosts_of(&Fleet::new(&[]).view, &ticket).is_none());
}

#[test]
fn a_repeated_skip_acts_if_the_turn_has_gone_back_to_an_earlier_retry() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let id = fleet.roll(&["a", "b"]);
    let steer = |fleet: &mut Fleet, order: RolloutOrder, request| {
        let window = Window { wall_ms: 0, keep: Duration::from_secs(60) };
        fleet.edit(|edit| {
            steering::steer(edit, Standing::of(edit.view, id).unwrap(), &order, request, window)
                .unwrap()
        });
        fleet.host("a").intent.turn(id).unwrap().is_skipped()
    };
    fleet.give_turn(id, "a");
    fleet.edit(|edit| turns::fail(edit, id, &edit.view.hosts["a"], "no space", 0));
    steer(&mut fleet, RolloutOrder::Retry("a".into()), 1);
    let before = fleet.host("a").intent.clone();
    assert!(steer(&mut fleet, RolloutOrder::Skip("a".into()), 2));
    fleet.edit(|edit| edit.put(Key::Intent("a".into()), &before));
    assert!(steer(&mut fleet, RolloutOrder::Skip("a".into()), 2));
    assert!(!steer(&mut fleet, RolloutOrder::Retry("a".into()), 3));
    assert!(!steer(&mut fleet, RolloutOrder::Skip("a".into()), 2), "a late repeat has acted");
}
