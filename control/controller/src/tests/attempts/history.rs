//! What the event log and a drain's blockers say of attempts.

use stillpoint_api::{HostProblem, LogEvent};
use stillpoint_state::attempts::rules::amend_from;
use stillpoint_state::drains::blockers;
use stillpoint_state::events::Stretch;
use stillpoint_state::format::{FORMAT, Format};
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::Stored;

use super::*;

impl Fleet {
    pub fn with_log(mut self) -> Self {
        self.edit(|edit| edit.put(Key::Format, &Format { version: FORMAT }));
        self
    }

    /// As the store finishes each edit.
    pub fn edit_with_history(&mut self, build: impl FnOnce(&mut Edit)) {
        self.edit(|edit| {
            build(edit);
            stillpoint_state::events::narrate(edit, || 0);
        });
    }

    pub fn logged(&self) -> Vec<LogEvent> {
        match self.view.events_from(0) {
            Some(Stretch::Loose(events, _)) => events,
            _ => Vec::new(),
        }
    }
}

fn with_log() -> (Fleet, Attempt) {
    let (fleet, _, attempt) = under_way();
    (fleet.with_log(), attempt)
}

#[test]
fn a_write_that_builds_on_an_abort_which_the_view_lacks_logs_no_second() {
    let (mut fleet, attempt) = with_log();
    let seen = &fleet.view.attempts[&attempt.ticket.attempt];
    let mut unseen = Stored { record: seen.record.clone(), revision: seen.revision + 9, ..*seen };
    unseen.record.decision.call_off(NOW);
    let hear = |it: &mut AttemptRecord| it.decision.hear(Side::Source, Mark::Kept.into());
    fleet.edit_with_history(|edit| _ = amend_from(edit, Some(&unseen), &attempt, 0, hear).unwrap());
    assert_eq!(fleet.logged(), []);
}

#[test]
fn an_abort_is_logged_with_a_reason_although_both_hosts_finished_before_it() {
    let (mut fleet, attempt) = with_log();
    fleet.decide(&attempt, |it| _ = it.clear(NOW));
    let died = Word { finished: true, died: true, ..Mark::Frozen.into() };
    fleet.decide(&attempt, |it| it.hear(Side::Source, died));
    fleet.hear(&attempt, Side::Destination, Mark::NoTrace);
    assert_eq!(fleet.view.attempts[&attempt.ticket.attempt].decision.verdict(), None);
    let close = |it: &mut AttemptRecord| it.decision.close(true, NOW);
    fleet.edit_with_history(|edit| amend(edit, &attempt, 0, close).unwrap());
    let events = fleet.logged();
    let events = Vec::from_iter(events.iter().map(|it| (&*it.kind, it.detail.is_some())));
    assert_eq!(events, [("migration_aborted", true)]);
}

#[test]
fn a_move_that_a_full_runtime_folder_holds_up_is_not_blamed_on_its_guest() {
    let (mut fleet, attempt) = with_log();
    let name = &attempt.ticket.from;
    let mut host = fleet.host(name).record.as_ref().unwrap().record.clone();
    host.facts.problems.push(HostProblem::new("runtime_folder_failing", "/dev/shm is full"));
    fleet.edit(|edit| edit.put(Key::Host(name.clone()), &host));
    fleet.abort(&attempt);
    let record = &fleet.view.attempts[&attempt.ticket.attempt];
    let reason = blockers::blocker(&fleet.view, record, Instant::now() + blockers::PATIENCE);
    assert!(reason.as_ref().unwrap().contains("/dev/shm is full"), "{reason:?}");
}

#[test]
fn a_problem_is_logged_once_with_its_code() {
    let (mut fleet, attempt) = with_log();
    let name = &attempt.ticket.from;
    let mut host = fleet.host(name).record.as_ref().unwrap().record.clone();
    host.facts.problems.push(HostProblem::new("vm_unplugged", "shop may be cut off"));
    let mut offer = stillpoint_api::QemuOffer::default();
    offer.write_log.missed_in = Some("m1".into());
    host.facts.qemu = Some(offer.into());
    for _ in 0..2 {
        host.facts.memory_bytes += 1;
        fleet.edit_with_history(|edit| edit.put(Key::Host(name.clone()), &host));
    }
    let problems = fleet.logged().into_iter().filter(|it| it.kind == "host_problem");
    let codes = Vec::from_iter(problems.filter_map(|it| it.subject));
    assert_eq!(codes, ["vm_unplugged", HostProblem::WRITE_LOG_MISSED]);
}
