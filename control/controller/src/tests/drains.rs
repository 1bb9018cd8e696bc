use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{Drain, DrainState, Progress};
use stillpoint_state::guests::life::Evidence;
use stillpoint_state::placement::Selector;
use stillpoint_state::records::{AttemptRecord, RulesRecord, Stamp};

use super::*;
use crate::config::Limits;
use crate::drains::choice::{Choice, Chooser};
use crate::drains::model::{Model, Reach};
use crate::drains::planner::{Need, Round, need, write};
use crate::drains::report::describe;
use crate::drains::setbacks::Setbacks;
use crate::drains::tend::give_turns;
use crate::hosts::safety;

impl Fleet {
    fn plan(&mut self, setbacks: &Setbacks) {
        assert!(self.try_plan(setbacks));
    }

    /// Does what the planner would in one round. False if some host needs another.
    pub fn try_plan(&mut self, setbacks: &Setbacks) -> bool {
        let mut names = BTreeSet::from_iter(self.view.hosts.keys().cloned());
        for name in &names {
            if let Need::Trim(kept) = need(&self.view, setbacks, name) {
                self.edit(|edit| write(edit, name, kept.as_ref()));
            }
        }
        names.retain(|name| matches!(need(&self.view, setbacks, name), Need::Plan));
        let drafts =
            Round::new(&mut Model::default(), &self.view, setbacks, &names, Reach::MakingRoom)
                .plan();
        drafts.iter().filter(|draft| !self.edit(|edit| draft.record(edit))).count() == 0
    }

    /// Records what the source would send next, or gives its blockers.
    pub fn step(&mut self, source: &str, setbacks: &Setbacks) -> Result<Attempt, Vec<String>> {
        self.plan(setbacks);
        let (view, now, source) = (&self.view, Instant::now(), self.host(source));
        let limits = Limits::default();
        let chooser = Chooser { view, setbacks, limits, is_claimed: &|_| false, now };
        let (guest, to) = match chooser.choose(source.drain().unwrap(), source) {
            Choice::Move { guest, to } => (guest.facts.id, to.name.clone()),
            _ => return Err(chooser.hindrances(source).blockers.into_values().collect()),
        };
        Ok(self.start(guest, &to))
    }

    fn add_guests(&mut self, host: &str, sizes: &[u64]) {
        for size in sizes {
            self.add_guest(host, *size);
        }
    }

    fn fill_queue(&mut self, source: &str) -> Vec<Attempt> {
        std::iter::from_fn(|| self.step(source, &Setbacks::default()).ok()).collect()
    }

    pub fn report(&self, id: DrainId) -> Drain {
        describe(&self.view, id, &self.view.drains[&id], false, 0)
    }

    pub fn find_empty(&mut self, name: &str) {
        self.judge(name, Some(self.host(name).intent.stamp));
    }

    /// With an empty inventory, from a host that was `told` this intent.
    pub fn judge(&mut self, name: &str, told: Option<Stamp>) {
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
        self.edit(|edit| safety::judge(edit, &evidence, told, &Ok(Vec::new()), 0));
    }
}

fn sizes(attempts: &[Attempt]) -> Vec<u64> {
    attempts.iter().map(|attempt| attempt.guest.memory_bytes / GIB).collect()
}

#[test]
fn each_source_queues_its_three_largest_at_a_destination_of_its_own() {
    let mut fleet = Fleet::new(&[("a", 16), ("b", 16), ("c", 16), ("x", 64), ("y", 64), ("z", 64)]);
    for source in ["a", "b", "c"] {
        fleet.add_guests(source, &[1, 4, 2, 3]);
    }
    fleet.drain(&["a", "b", "c"], DrainRecord::default());
    let mut destinations = ["a", "b", "c"].map(|source| {
        let queue = fleet.fill_queue(source);
        assert_eq!(sizes(&queue), [4, 3, 2]);
        assert!(queue.iter().all(|attempt| attempt.ticket.to == queue[0].ticket.to));
        queue[0].ticket.to.clone()
    });
    destinations.sort();
    assert_eq!(destinations, ["x", "y", "z"]);
}

#[test]
fn no_more_is_queued_than_the_deadline_or_the_seats_allow() {
    let queued = |terms| {
        let mut fleet = Fleet::new(&[("a", 16), ("b", 16), ("x", 64)]);
        fleet.add_guests("a", &[3, 2, 1, 1]);
        fleet.add_guest("b", 1);
        fleet.drain(&["a", "b"], terms);
        sizes(&fleet.fill_queue("a"))
    };
    let within = |seconds| DrainRecord {
        deadline: Some(Duration::from_secs(seconds)),
        ..DrainRecord::default()
    };
    assert_eq!(queued(within(1)), [3]);
    assert_eq!(queued(within(10)), [3, 2]);
    assert_eq!(queued(DrainRecord { per_host: Some(4), ..within(1) }), [3, 2, 1, 1]);
    assert_eq!(queued(DrainRecord { max_in_flight: Some(2), ..within(60) }), [3]);
}

#[test]
fn a_long_copy_on_a_slow_link_has_one_queued_behind_it_unless_more_are_asked_for() {
    let queued = |link_bytes_s, per_host| {
        let mut fleet = Fleet::new(&[("a", 16), ("x", 64)]);
        let mut record = fleet.host("a").record.as_ref().unwrap().record.clone();
        record.facts.link_bytes_s = Some(link_bytes_s);
        fleet.edit(|edit| edit.put(Key::Host("a".into()), &record));
        fleet.add_guests("a", &[1, 1, 1]);
        let deadline = Some(Duration::from_secs(3600));
        fleet.drain(&["a"], DrainRecord { per_host, deadline, ..DrainRecord::default() });
        fleet.fill_queue("a").len()
    };
    assert_eq!(queued(125_000_000, None), 3);
    assert_eq!(queued(12_500_000, None), 2);
    assert_eq!(queued(12_500_000, Some(1)), 1);
    assert_eq!(queued(12_500_000, Some(3)), 3);
}

/// Each destination has exactly the room for some of the guests, and the small ones ask first.
#[test]
fn a_fleet_with_no_room_to_spare_is_packed_whichever_source_goes_first() {
    let mut fleet = Fleet::new(&[("small", 64), ("large", 64), ("x", 9), ("y", 10), ("z", 8)]);
    fleet.add_guests("small", &[1, 1, 1]);
    fleet.add_guests("large", &[8, 8, 4, 4]);
    fleet.drain(&["small", "large"], DrainRecord::default());
    for source in ["small", "large"] {
        while let Ok(attempt) = fleet.step(source, &Setbacks::default()) {
            fleet.complete(&attempt);
        }
        assert!(fleet.host(source).is_vacant());
    }
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_fails_is_tried_elsewhere_later_and_in_the_end_blocks() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8), ("y", 8)]);
    fleet.add_guest("a", 1);
    fleet.drain(&["a"], DrainRecord::default());
    let (mut setbacks, mut tried) = (Setbacks::default(), Vec::new());
    for failures in 1..=3 {
        let attempt = fleet.step("a", &setbacks).unwrap();
        fleet.hear(&attempt, Side::Source, Mark::Kept);
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        setbacks.note_abort(
            &fleet.view,
            &fleet.view.attempts[&attempt.ticket.attempt],
            Instant::now(),
        );
        assert_eq!(fleet.step("a", &setbacks).unwrap_err().len(), usize::from(failures == 3));
        tried.push(attempt.ticket.to);
        tokio::time::advance(Duration::from_secs(4)).await;
    }
    assert_ne!(tried[0], tried[1]);
    fleet.step("a", &setbacks).unwrap();
}

/// Where a guest is sent, if every try fails for the fault of `blame`, and the next is soon due.
async fn tries_with_a_last_resort(hosts: &[(&str, u64)], blame: Option<Side>) -> Vec<String> {
    let mut fleet = Fleet::new(hosts);
    fleet.add_guest("a", 1);
    let last_resort = Selector::new(&["avoided".into()]);
    fleet.drain(&["a"], DrainRecord { last_resort, ..DrainRecord::default() });
    let (mut setbacks, mut tried) = (Setbacks::default(), Vec::new());
    for _ in 0..4 {
        let attempt = fleet.step("a", &setbacks).unwrap();
        fleet.edit(|edit| amend(edit, &attempt, 0, |it| it.blame = blame)).unwrap();
        fleet.hear(&attempt, Side::Source, Mark::Kept);
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        let record = &fleet.view.attempts[&attempt.ticket.attempt];
        setbacks.note_abort(&fleet.view, record, Instant::now());
        tried.push(attempt.ticket.to);
        tokio::time::advance(Duration::from_millis(2500)).await;
    }
    tried
}

#[tokio::test(start_paused = true)]
async fn a_last_resort_takes_a_guest_only_once_its_moves_to_other_hosts_keep_failing() {
    for blame in [None, Some(Side::Destination)] {
        for room in [4, 64] {
            let hosts = [("a", 8), ("avoided", room), ("x", 8)];
            let tried = tries_with_a_last_resort(&hosts, blame).await;
            assert_eq!(tried, ["x", "x", "x", "avoided"], "{blame:?} {room}");
        }
    }
}

/// Two guests that each fit the deadline alone would otherwise miss it together for ever.
#[tokio::test(start_paused = true)]
async fn guests_that_ran_out_of_time_together_are_tried_one_at_a_time() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    fleet.add_guests("a", &[2, 2, 1]);
    fleet.drain(&["a"], DrainRecord::default());
    let mut setbacks = Setbacks::default();
    let together = [(); 2].map(|()| fleet.step("a", &setbacks).unwrap());
    tokio::time::advance(Duration::from_secs(90)).await;
    for attempt in &together {
        fleet.hear(attempt, Side::Source, Mark::Kept);
        fleet.hear(attempt, Side::Destination, Mark::Dropped);
        setbacks.note_abort(
            &fleet.view,
            &fleet.view.attempts[&attempt.ticket.attempt],
            Instant::now(),
        );
    }
    tokio::time::advance(Duration::from_secs(1)).await;
    for _ in 0..3 {
        let alone = fleet.step("a", &setbacks).unwrap();
        fleet.step("a", &setbacks).unwrap_err();
        fleet.complete(&alone);
    }
}

#[test]
fn a_host_that_cannot_be_emptied_takes_no_room_from_one_that_can() {
    let mut fleet = Fleet::new(&[("a", 16), ("b", 16), ("x", 4)]);
    fleet.add_guests("a", &[8, 2]);
    fleet.add_guests("b", &[2, 2]);
    fleet.drain(&["a", "b"], DrainRecord::default());
    let blockers = fleet.step("a", &Setbacks::default()).unwrap_err();
    assert!(blockers.len() == 1 && blockers[0].contains("8GiB"), "{blockers:?}");
    assert_eq!(sizes(&fleet.fill_queue("b")), [2, 2]);
}

#[test]
fn a_hosts_room_is_reserved_once_from_its_plan_until_its_guests_have_landed() {
    let mut fleet = Fleet::new(&[("a", 16), ("x", 16)]);
    fleet.add_guests("a", &[4, 3, 2, 1]);
    fleet.drain(&["a"], DrainRecord::default());
    fleet.plan(&Setbacks::default());
    while !fleet.host("a").is_vacant() {
        assert_eq!(fleet.host("x").free_bytes(), 6 * GIB);
        let attempt = fleet.step("a", &Setbacks::default()).unwrap();
        assert_eq!(fleet.host("x").free_bytes(), 6 * GIB);
        fleet.complete(&attempt);
    }
    fleet.plan(&Setbacks::default());
    assert!(fleet.view.evacuations.plans.is_empty() && fleet.host("x").planned_bytes == 0);
}

#[test]
fn a_large_guest_waits_until_a_small_one_has_made_room_for_it() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 10), ("y", 5)]);
    fleet.add_guest("a", 8);
    fleet.add_guest("x", 3);
    fleet.drain(&["a"], DrainRecord::default());
    for path in [("x", "y"), ("a", "x")] {
        let queue = fleet.fill_queue("a");
        assert_eq!(
            Vec::from_iter(queue.iter().map(|it| (&*it.ticket.from, &*it.ticket.to))),
            [path]
        );
        fleet.complete(&queue[0]);
    }
}

#[test]
fn a_destination_that_goes_silent_gives_its_steps_to_another() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 64), ("y", 8)]);
    fleet.add_guests("a", &[2, 1]);
    fleet.drain(&["a"], DrainRecord::default());
    fleet.plan(&Setbacks::default());
    assert_eq!(fleet.host("x").planned_bytes, 3 * GIB);
    fleet.silence("x");
    assert!(fleet.fill_queue("a").iter().map(|attempt| &attempt.ticket.to).eq(["y", "y"]));
    assert_eq!(fleet.host("x").planned_bytes, 0);
}

#[test]
fn two_sources_share_a_destination_only_if_both_deadlines_allow() {
    for (seconds, together) in [(12, 1), (60, 2)] {
        let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("x", 64)]);
        fleet.add_guest("a", 8);
        fleet.add_guest("b", 8);
        let deadline = Some(Duration::from_secs(seconds));
        fleet.drain(&["a", "b"], DrainRecord { deadline, ..DrainRecord::default() });
        assert_eq!(fleet.fill_queue("a").len() + fleet.fill_queue("b").len(), together);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_uses_up_three_deadlines_is_left_alone_and_holds_no_room() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    fleet.add_guest("a", 1);
    fleet.drain(&["a"], DrainRecord::default());
    let mut setbacks = Setbacks::default();
    for _ in 0..3 {
        let attempt = fleet.step("a", &setbacks).unwrap();
        tokio::time::advance(Duration::from_secs(79)).await;
        let progress = Progress { sent_bytes: 9 * GIB, ..Progress::default() };
        fleet.edit(|edit| amend(edit, &attempt, 0, |it| it.progress = Some(progress))).unwrap();
        fleet.hear(&attempt, Side::Source, Mark::Kept);
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        let record = &fleet.view.attempts[&attempt.ticket.attempt];
        setbacks.note_abort(&fleet.view, record, Instant::now());
        tokio::time::advance(Duration::from_secs(300)).await;
    }
    assert!(fleet.step("a", &setbacks).unwrap_err()[0].contains("left alone"));
    assert_eq!(fleet.host("x").free_bytes(), 8 * GIB);
}

#[tokio::test(start_paused = true)]
async fn a_new_controller_leaves_a_guest_alone_for_the_rest_of_its_time() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    let guest = fleet.add_guest("a", 1);
    fleet.drain(&["a"], DrainRecord::default());
    for second in [0, 100, 200] {
        let attempt = fleet.start(guest, "x");
        let fail = |it: &mut AttemptRecord| {
            it.progress = Some(Progress { sent_bytes: 9 * GIB, ..Progress::default() });
            (it.recorded_ms, it.elapsed) = (second * 1000, Some(Duration::from_secs(80)));
        };
        fleet.edit(|edit| amend(edit, &attempt, 0, fail)).unwrap();
        fleet.hear(&attempt, Side::Source, Mark::Kept);
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        fleet.view.attempts.get_mut(&attempt.ticket.attempt).unwrap().inherited = true;
    }
    let is_left_alone = |fleet: &Fleet, second: u64| {
        let mut setbacks = Setbacks::default();
        // As when another controller comes, and the view is the same.
        (0..2).for_each(|_| setbacks.recall(&fleet.view, Instant::now(), second * 1000));
        setbacks.is_left_alone(&fleet.view, guest, Instant::now())
    };
    assert_eq!([300, 879, 881].map(|at| is_left_alone(&fleet, at)), [true, true, false]);
    let rules = RulesRecord {
        stamp: 1,
        rules: Default::default(),
        served: Default::default(),
        digests: Default::default(),
        terms: Default::default(),
    };
    fleet.edit(|edit| edit.put(Key::Rules(guest), &rules));
    assert!(!is_left_alone(&fleet, 300));
}

#[test]
fn a_preferred_host_is_waited_for_while_it_has_room_and_an_avoided_one_is_never_used() {
    let mut fleet = Fleet::new(&[("a", 16), ("huge", 99), ("large", 64), ("small", 4)]);
    fleet.add_guests("a", &[5, 2, 2]);
    let [prefer, avoid] = ["small", "initial=h"].map(|it| Selector::new(&[it.into()]));
    let per_destination = Some(1);
    fleet.drain(&["a"], DrainRecord { prefer, avoid, per_destination, ..DrainRecord::default() });
    let queue = fleet.fill_queue("a");
    assert!(queue.iter().map(|attempt| &attempt.ticket.to).eq(["large", "small"]));
    fleet.complete(&queue[1]);
    assert_eq!(fleet.fill_queue("a")[0].ticket.to, "small");
}

#[test]
fn a_stuck_host_gives_its_turn_to_the_next() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("c", 8), ("x", 64)]);
    let [_, of_b, _] = ["a", "b", "c"].map(|host| fleet.add_guest(host, 1));
    let id = fleet.drain(
        &["a", "b", "c"],
        DrainRecord { max_hosts_at_once: Some(1), ..DrainRecord::default() },
    );
    let turns = |fleet: &mut Fleet| {
        fleet.edit(|edit| give_turns(edit, id, &edit.view.drains[&id]));
        Vec::from_iter(fleet.view.turns[&id].clone())
    };
    assert_eq!(turns(&mut fleet), ["a"]);
    fleet.silence("a");
    assert_eq!(turns(&mut fleet), ["b"]);
    let attempt = fleet.start(of_b, "x");
    assert_eq!(turns(&mut fleet), ["b"]);
    fleet.complete(&attempt);
    assert_eq!(turns(&mut fleet), ["c"]);
}

#[test]
fn a_drain_is_blocked_only_when_nothing_else_can_move() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("x", 8)]);
    let [_, of_b] = ["a", "b"].map(|host| fleet.add_guest(host, 2));
    let id = fleet.drain(&["a", "b"], DrainRecord::default());
    assert_eq!(fleet.report(id).time_left_s, Some(4.0));
    fleet.silence("a");
    assert_eq!((fleet.report(id).state, fleet.report(id).blockers.len()), (DrainState::Running, 1));
    let attempt = fleet.start(of_b, "x");
    fleet.decide(&attempt, |it| it.hear(Side::Source, Mark::Given.into()));
    assert_eq!(fleet.report(id).state, DrainState::Running);
    fleet.silence("x");
    let report = fleet.report(id);
    assert_eq!((report.state, report.moved_guests), (DrainState::Blocked, 0));
    assert!(report.blockers[1].reason.contains("stopped copy"), "{report:?}");
}

#[test]
fn a_drain_stays_done_while_its_host_reboots_but_the_host_does_not_stay_safe() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let id = fleet.drain(&["a"], DrainRecord::default());
    let stands = |fleet: &Fleet| (fleet.report(id).state, fleet.report(id).hosts[0].safe_to_reboot);
    assert_eq!(stands(&fleet), (DrainState::Running, false));
    fleet.find_empty("a");
    assert_eq!(stands(&fleet), (DrainState::Done, true));
    assert!(!fleet.host("a").is_safe_to_reboot(Incarnation(2)));
    fleet.uncordon("a");
    assert_eq!(stands(&fleet), (DrainState::Done, false));

    let again = fleet.drain(&["a"], DrainRecord::default());
    assert!(!fleet.report(again).hosts[0].safe_to_reboot, "the report is from before the uncordon");
    fleet.find_empty("a");
    fleet.silence("a");
    assert_eq!(stands(&fleet), (DrainState::Done, false));
}

#[test]
fn a_move_counts_against_its_drains_limit_until_it_has_an_outcome() {
    let mut fleet = Fleet::new(&[("a", 8), ("x", 8)]);
    let guest = fleet.add_guest("a", 2);
    let drain = fleet.drain(&["a"], DrainRecord::default());
    let (id, pools) = (AttemptId(100), [Pool::Drain(drain), Pool::Fleet]);
    fleet.edit(|edit| {
        let step = Move {
            id,
            guest: &edit.view.guests[&guest],
            to: &edit.view.hosts["x"],
            boot: None,
            drain: Some(drain),
            deadline: None,
            max_blackout: None,
            last_resort: None,
            shares_link: false,
            seats: pools.map(|pool| edit.take_seat(pool, 1, 0).unwrap()).into(),
        };
        record(edit, step, (1, Default::default()), None, 0);
    });
    let attempt = fleet.view.attempts[&id].attempt.clone();
    let free = |fleet: &Fleet| pools.map(|pool| fleet.view.seats.free(pool, 1, 0).count());
    assert_eq!(free(&fleet), [0, 0]);
    fleet.decide(&attempt, |it| it.hear(Side::Source, Mark::Given.into()));
    assert_eq!(free(&fleet), [0, 1]);
    fleet.abort(&attempt);
    assert_eq!((free(&fleet), fleet.report(drain).in_flight), ([0, 1], 1));
    let pledge = stillpoint_handoff::Word::from(Mark::Given).with_pledge(Side::Source);
    fleet.decide(&attempt, |it| it.hear(Side::Source, pledge));
    assert_eq!((free(&fleet), fleet.report(drain).in_flight), ([1, 1], 0));
}
