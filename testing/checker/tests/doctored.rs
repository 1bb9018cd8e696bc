//! One good night for one guest, and the same night doctored to break each promise.

use stillpoint_checker::Promise::*;
use stillpoint_checker::RunState::*;
use stillpoint_checker::*;

const MS: Nanos = 1_000_000;

fn at(ms: u64) -> During {
    During(ms * MS, (ms + 1) * MS)
}

fn call(ms: u64, request: &str, command: Command, reply: Reply) -> Event {
    Event::Call(Call { guest: "g".into(), request: request.into(), during: at(ms), command, reply })
}

fn released(state: RunState, epoch: Epoch) -> Reply {
    Reply::Released { state, epoch: Some(epoch) }
}

fn refused(code: &str) -> Reply {
    Reply::Refused(code.into())
}

fn hold(kind: HoldKind, epoch: Epoch, request: &str) -> Hold {
    Hold { epoch, kind, request: Some(request.into()) }
}

fn running(ms: u64, host: &str, epoch: Epoch, steps: u64) -> Look {
    Look {
        guest: "g".into(),
        during: at(ms),
        host: host.into(),
        epoch,
        state: Running,
        executing: true,
        holds: Vec::new(),
        suspended_at: None,
        steps: vec![steps, 0],
        reboots: u64::from(epoch >= 9),
        moves: u64::from(host == "b"),
    }
}

fn paused(look: Look) -> Look {
    let holds = vec![hold(HoldKind::Pause, 1, "pause")];
    Look { state: Paused, executing: false, holds, ..look }
}

fn sum(ms: u64, epoch: Epoch) -> Event {
    let (running, recomputed) = ("1f".into(), "1f".into());
    Event::Summed(Sum { guest: "g".into(), during: at(ms), epoch, running, recomputed })
}

fn migration(ms: u64, outcome: Option<Outcome>) -> MigrationLook {
    MigrationLook {
        id: "m".into(),
        guest: "g".into(),
        during: at(ms),
        from: "a".into(),
        to: "b".into(),
        deadline: 10_000 * MS,
        elapsed: 0,
        not_before: None,
        outcome,
        landed: None,
        source_checksum: Some("1f".into()),
        destination_checksum: Some("1f".into()),
    }
}

fn ran(host: &str, ms: (u64, u64), steps: (u64, u64)) -> Execution {
    Execution {
        guest: "g".into(),
        host: host.into(),
        arrived_by: (host == "b").then(|| "m".into()),
        generation: u64::from(host == "b"),
        clock: "here".into(),
        first_step: ms.0 * MS,
        last_step: ms.1 * MS,
        steps_before: steps.0,
        steps_after: steps.1,
    }
}

fn fault(node: &str, harm: Harm, from_ms: u64, until_ms: Option<u64>) -> Event {
    let (from, until) = (from_ms * MS, until_ms.map(|ms| ms * MS));
    Event::Fault(Fault { node: node.into(), harm, from, until })
}

fn missing(host: &str) -> Event {
    Event::Missing(Missing { guest: "g".into(), at: 90_000 * MS, host: Some(host.into()) })
}

/// It is paused on `a`, rebooted and moved under that hold, and resumed, suspended and woken on `b`.
struct Night(Vec<Event>);

impl Night {
    fn good() -> Self {
        let mut arrived = paused(running(60, "b", 6, 50));
        arrived.holds.push(hold(HoldKind::Reboot, 3, "reboot"));
        let asleep = running(110, "b", 10, 70);
        let asleep = Look { state: Suspended, executing: false, suspended_at: Some(10), ..asleep };
        Self(vec![
            Event::Created(running(0, "a", 0, 1)),
            Event::Migration(migration(5, None)),
            call(10, "pause", Command::Pause { ttl: None }, Reply::Stamped(1)),
            Event::Looked(paused(running(20, "a", 1, 50))),
            sum(30, 2),
            call(40, "reboot", Command::Reboot, Reply::Stamped(3)),
            Event::Migration(migration(50, Some(Outcome::Committed))),
            Event::Looked(arrived),
            sum(70, 7),
            call(80, "resume", Command::Resume { epoch: 1 }, released(Running, 8)),
            call(100, "suspend", Command::Suspend, Reply::Stamped(10)),
            Event::Looked(asleep),
            call(120, "late", Command::Resume { epoch: 1 }, refused("stale_epoch")),
            call(130, "wake", Command::Wake { epoch: 10 }, released(Running, 11)),
            Event::Settled(140 * MS),
            Event::Looked(running(150, "b", 11, 80)),
            Event::Looked(running(4000, "b", 11, 90)),
            Event::Ran(ran("a", (0, 10), (0, 50))),
            Event::Ran(ran("b", (81, 5000), (50, 95))),
        ])
    }

    fn change(mut self, edit: impl FnMut(&mut Event)) -> Self {
        let before = self.0.clone();
        self.0.iter_mut().for_each(edit);
        assert_ne!(before, self.0, "the doctoring changed nothing");
        self
    }

    fn call(self, request: &str, edit: impl Fn(&mut Call)) -> Self {
        self.change(|event| match event {
            Event::Call(call) if call.request == request => edit(call),
            _ => {}
        })
    }

    fn look(self, ms: u64, edit: impl Fn(&mut Look)) -> Self {
        self.change(|event| match event {
            Event::Looked(look) if look.during == at(ms) => edit(look),
            _ => {}
        })
    }

    fn run_on(self, host: &str, edit: impl Fn(&mut Execution)) -> Self {
        self.change(|event| match event {
            Event::Ran(run) if run.host == host => edit(run),
            _ => {}
        })
    }

    fn verdict(self, edit: impl Fn(&mut MigrationLook)) -> Self {
        self.change(|event| match event {
            Event::Migration(look) if look.outcome.is_some() => edit(look),
            _ => {}
        })
    }

    /// Leaves the migration undecided until `ms`.
    fn undecided_until(self, ms: u64) -> Self {
        self.verdict(|look| look.during = at(ms + 10)).and(Event::Migration(migration(ms, None)))
    }

    fn and(mut self, event: Event) -> Self {
        self.0.push(event);
        self
    }

    fn history(self) -> History {
        History { clock: "here".into(), events: self.0 }
    }

    #[track_caller]
    fn passes(self) {
        assert_eq!(self.history().check(), []);
    }

    #[track_caller]
    fn breaks(self, promise: Promise, words: &str) {
        let broken = self.history().check();
        let found = broken.iter().any(|it| it.promise == promise && it.detail.contains(words));
        assert!(found, "expected {promise:?} with {words:?}, but got {broken:#?}");
    }
}

#[test]
fn the_good_night_passes_in_any_order() {
    Night::good().passes();
    Night(Night::good().0.into_iter().rev().collect()).passes();
}

#[test]
fn a_pause_returns_in_two_seconds_even_if_it_fails() {
    let failing = |took_ms: u64| {
        let lost = call(5000, "slow", Command::Pause { ttl: None }, Reply::Unknown);
        Night::good().and(lost).call("slow", |call| call.during.1 = (5000 + took_ms) * MS)
    };
    failing(2000).passes();
    failing(2001).breaks(P1, "after 2.001 s");
}

#[test]
fn nothing_moves_under_a_hold() {
    Night::good().look(60, |look| look.steps[1] = 1).breaks(P1, "stepped or rebooted");
    Night::good().look(60, |look| look.reboots = 1).breaks(P1, "stepped or rebooted");
    Night::good().look(20, |look| look.executing = true).breaks(P1, "executing while Paused");
    Night::good().run_on("a", |run| run.last_step = 12 * MS).breaks(P1, "while it was stopped");
    let rewritten = Night::good().change(|event| match event {
        Event::Summed(sum) if sum.epoch == 7 => (sum.running, sum.recomputed) = Default::default(),
        _ => {}
    });
    rewritten.breaks(P1, "memory changed");
}

#[test]
fn a_stretch_of_execution_may_not_span_a_stop() {
    let stretch = |clock: &str, from: u64, to: u64| {
        let (guest, host, stretches) = ("g".into(), "b".into(), vec![(from * MS, to * MS)]);
        Event::RanUnbroken(Stretches { guest, host, clock: clock.into(), stretches })
    };
    Night::good().and(stretch("here", 81, 101)).and(stretch("here", 130, 200)).passes();
    Night::good().and(stretch("here", 81, 200)).breaks(P1, "while it was stopped");
    Night::good().and(stretch("elsewhere", 81, 200)).passes();
}

#[test]
fn a_refusal_leaves_no_hold_but_a_lost_reply_may_until_it_is_cancelled() {
    let leaving_a_hold = |reply| {
        let holds = vec![hold(HoldKind::Pause, 12, "other")];
        let look = Look { holds, ..paused(running(6000, "b", 12, 95)) };
        let pause = call(5000, "other", Command::Pause { ttl: None }, reply);
        Night::good().and(pause).and(Event::Looked(look))
    };
    leaving_a_hold(refused("vcpu_unresponsive")).breaks(P1, "refused, ended or never sent");
    leaving_a_hold(Reply::Unknown).passes();
    let cancel = Command::CancelPause { request: "other".into() };
    let cancelled =
        leaving_a_hold(Reply::Unknown).and(call(5500, "c", cancel, released(Paused, 12)));
    cancelled.breaks(P1, "refused, ended or never sent");
}

#[test]
fn a_hold_ends_once_and_never_early() {
    Night::good().look(20, |look| look.holds.clear()).breaks(P1, "nobody had ended it");
    let lapsed = || Night::good().call("resume", |call| call.reply = refused("hold_lapsed"));
    lapsed().breaks(P1, "before its time was over");
    let lasting = |ms| move |call: &mut Call| call.command = Command::Pause { ttl: Some(ms * MS) };
    lapsed().call("pause", lasting(65)).passes();
    lapsed().call("pause", lasting(75)).breaks(P1, "before its time was over");
    let stale = Night::good().call("resume", |call| call.reply = refused("stale_epoch"));
    stale.breaks(P1, "nobody had ended that Pause");
    let twice = Night::good().call("late", |call| call.reply = released(Suspended, 10));
    twice.breaks(P1, "2 commands were each told");
}

#[test]
fn a_repeat_gets_the_first_answer() {
    let repeat = |epoch| call(15, "pause", Command::Pause { ttl: None }, Reply::Stamped(epoch));
    Night::good().and(repeat(1)).passes();
    Night::good().and(repeat(2)).breaks(P1, "and its repeat");
}

#[test]
fn a_migration_ends_in_time_unless_the_ledger_was_out_of_reach() {
    Night::good().undecided_until(10_000).passes();
    let late = || Night::good().undecided_until(20_000);
    late().breaks(P2, "after its deadline");
    late().and(fault("b", Harm::HostDisturbed, 10, None)).breaks(P2, "after its deadline");
    late().and(fault("c", Harm::ControlDisturbed, 9000, Some(16_000))).passes();
    late().and(fault("c", Harm::ControlDisturbed, 9000, Some(14_000))).breaks(P2, "its deadline");
    late().and(fault("c", Harm::ControlDisturbed, 11_000, None)).breaks(P2, "its deadline");
    Night::good().verdict(|look| look.elapsed = 10_001 * MS).breaks(P2, "took 10.001 s");
}

#[test]
fn one_controller_of_several_excuses_no_lateness_and_one_member_only_an_election() {
    let late = || Night::good().undecided_until(20_000);
    for harm in [Harm::ControllerDisturbed, Harm::MemberDisturbed] {
        let one = || late().and(fault("c", harm, 1000, Some(30_000)));
        one().breaks(P2, "after its deadline");
        one().and(fault("c", harm, 2000, Some(30_000))).breaks(P2, "after its deadline");
        one().and(fault("d", harm, 2000, Some(30_000))).passes();
        one().and(fault("d", harm, 2000, Some(14_000))).breaks(P2, "after its deadline");
    }
    let struck = |harm| Night::good().undecided_until(13_000).and(fault("c", harm, 9000, None));
    struck(Harm::MemberDisturbed).passes();
    struck(Harm::ControllerDisturbed).breaks(P2, "after its deadline");
}

#[test]
fn a_slow_answer_excuses_only_what_no_quick_one_refutes() {
    let look = |sent: u64, returned: u64, age: u64| {
        let (during, elapsed) = (During(sent * MS, returned * MS), age * MS);
        Event::Migration(MigrationLook { during, elapsed, ..migration(0, None) })
    };
    let slow = || Night(vec![look(0, 3000, 0), look(11_000, 14_000, 12_000)]);
    slow().passes();
    slow().and(look(4000, 4001, 4000)).breaks(P2, "after its deadline");
    Night(vec![look(0, 1, 0), look(9000, 12_000, 12_000)]).passes();
}

#[test]
fn a_host_that_is_given_up_may_still_report_that_it_ran_the_guest() {
    let slow = |harm| Night::good().undecided_until(9000).and(fault("b", harm, 7, None));
    slow(Harm::HostGivenUp).passes();
    slow(Harm::HostDied).breaks(P5, "long after");
}

#[test]
fn a_restart_counts_from_the_known_start_whatever_age_a_new_controller_gives() {
    let late = |not_before| {
        let open = |ms| Event::Migration(MigrationLook { not_before, ..migration(ms, None) });
        Night(vec![
            open(20_000),
            open(40_000),
            fault("a", Harm::HostDisturbed, 1000, None),
            fault("ledger", Harm::LedgerRestarted, 2000, Some(2000)),
        ])
    };
    late(Some(500 * MS)).passes();
    late(Some(19_000 * MS)).breaks(P2, "after its deadline");
}

#[test]
fn a_known_start_rules_out_earlier_faults() {
    let lost = |not_before| {
        let look = migration(40_000, Some(Outcome::Aborted));
        Night(vec![
            Event::Created(running(0, "a", 0, 1)),
            Event::Looked(running(19_000, "a", 0, 2)),
            Event::Migration(MigrationLook { landed: Some(Landed::Lost), not_before, ..look }),
            fault("a", Harm::ProcessDied, 1000, Some(2000)),
        ])
    };
    lost(None).passes();
    lost(Some(20_000 * MS)).breaks(P6, "could have been kept");
}

#[test]
fn after_a_restart_of_the_ledger_a_migration_waits_only_if_one_of_its_hosts_is_silent() {
    let silence = |host| fault(host, Harm::HostDisturbed, 10, Some(16_000));
    let restart = fault("ledger", Harm::LedgerRestarted, 9000, Some(9000));
    let late = || Night::good().undecided_until(20_000).and(restart.clone());
    late().breaks(P2, "after its deadline");
    late().and(silence("c")).breaks(P2, "after its deadline");
    for host in ["a", "b"] {
        late().and(silence(host)).passes();
        let short = fault(host, Harm::HostDisturbed, 10, Some(14_000));
        late().and(short).breaks(P2, "after its deadline");
    }
}

#[test]
fn an_old_disk_opens_a_migration_again_and_excuses_nothing_before_that() {
    let forgot = || fault("c", Harm::LedgerForgot, 30_000, Some(30_100));
    let reopened = |ms| Night::good().undecided_until(ms).and(forgot());
    reopened(31_000).passes();
    reopened(36_000).breaks(P2, "after its deadline");
    reopened(31_000)
        .and(Event::Migration(migration(20_000, None)))
        .breaks(P2, "after its deadline");
    let dead = || reopened(31_000).and(fault("b", Harm::HostDied, 7, Some(8)));
    dead().passes();
    dead().and(Event::Migration(migration(3000, None))).breaks(P5, "long after");
}

#[test]
fn a_rebuilt_migration_is_due_when_it_is_first_seen() {
    let rebuilt = |ms| {
        let night =
            Night::good().undecided_until(ms).and(fault("c", Harm::LedgerForgot, 1, Some(2)));
        night.change(|event| {
            if let Event::Migration(look) = event {
                look.deadline = 0;
            }
        })
    };
    rebuilt(5000).passes();
    rebuilt(5100).breaks(P2, "after its deadline");
}

#[test]
fn a_slow_answer_that_shows_it_rebuilt_takes_no_deadline_from_other_looks() {
    let took = |ms| {
        let rebuilt = MigrationLook { deadline: 0, ..migration(1, Some(Outcome::Committed)) };
        Night::good().verdict(|look| look.elapsed = ms * MS).and(Event::Migration(rebuilt))
    };
    took(20).passes();
    took(10_001).breaks(P2, "with a deadline of 10.000 s");
}

#[test]
fn an_outcome_is_final_and_leaves_nothing_behind() {
    let aborted = || Night::good().verdict(|look| look.outcome = Some(Outcome::Aborted));
    aborted().breaks(P2, "every migration to that host aborted");
    aborted().breaks(P5, "aborted");
    let changed = || Night::good().and(Event::Migration(migration(45, Some(Outcome::Aborted))));
    changed().breaks(P2, "both committed and aborted");
    changed().and(fault("c", Harm::LedgerForgot, 47, Some(48))).passes();
    changed().and(fault("c", Harm::LedgerForgot, 60, Some(61))).breaks(P2, "both committed and");
    let stuck = |look: &mut Look| look.holds.push(hold(HoldKind::Migration, 11, "m"));
    Night::good().look(4000, stuck).breaks(P2, "left behind");
    Night::good().look(4000, |look| look.moves = 0).breaks(P2, "but it moved 0 times");
}

#[test]
fn copies_take_turns_with_or_without_a_shared_clock() {
    let elsewhere = |run: &mut Execution| (run.clock, run.last_step) = ("there".into(), u64::MAX);
    Night::good().run_on("a", elsewhere).passes();
    let ran_on = Night::good().run_on("a", elsewhere).run_on("a", |run| run.steps_after += 1);
    ran_on.breaks(P3, "went on from step 50");
    Night::good().run_on("a", |run| run.last_step = 90 * MS).breaks(P3, "still stepped on \"a\"");
    let twin = Execution { host: "c".into(), ..ran("b", (6000, 7000), (95, 99)) };
    Night::good().and(Event::Ran(twin)).breaks(P5, "started on both");
}

#[test]
fn no_write_or_change_is_lost() {
    let differing = |look: &mut MigrationLook| look.destination_checksum = Some("2e".into());
    Night::good().verdict(differing).breaks(P3, "committed with checksums");
    let missed_page = Night::good().change(|event| {
        if let Event::Summed(sum) = event {
            sum.recomputed = "2e".into();
        }
    });
    missed_page.breaks(P3, "memory summed to");
    Night::good().look(150, |look| look.steps[0] = 60).breaks(P3, "fell between");
    let stale_copy = Event::Looked(paused(running(90, "a", 1, 50)));
    Night::good().and(stale_copy).breaks(P3, "after epoch 8 had been returned");
    let shared = Night::good().call("wake", |call| {
        (call.during, call.reply) = (at(100), released(Running, 10));
    });
    shared.breaks(P3, "two changes were given epoch 10");
}

#[test]
fn run_state_survives_the_move_and_strangers() {
    Night::good().look(60, |look| _ = look.holds.remove(0)).breaks(P4, "Pause at epoch 1 was gone");
    let woken = |look: &mut Look| (look.suspended_at, look.state) = (None, Running);
    Night::good().look(110, woken).breaks(P4, "Suspension at epoch 10 was gone");
    Night::good().look(150, |look| look.suspended_at = Some(10)).breaks(P4, "was ended or never");
    let resume_wakes =
        Night::good().call("wake", |call| call.command = Command::Resume { epoch: 10 });
    resume_wakes.breaks(P4, "names nothing of its kind");
    let wrong_state = Night::good().call("resume", |call| call.reply = released(Paused, 8));
    wrong_state.breaks(P4, "left it Paused");
    let second = call(115, "second", Command::Suspend, Reply::Stamped(11));
    Night::good()
        .call("wake", |call| call.reply = released(Suspended, 12))
        .and(second)
        .breaks(P4, "nobody had ended the suspension");
    let awake = call(145, "second", Command::Suspend, refused("suspended"));
    Night::good().and(awake).breaks(P4, "told that it is suspended");
    Night::good().look(4000, |look| look.steps[0] = 80).breaks(P4, "takes no step");
    let deleted = call(145, "delete", Command::Delete, Reply::Deleted);
    Night::good().and(deleted).breaks(P4, "after it had been deleted");
}

#[test]
fn a_reboot_is_never_lost() {
    Night::good().look(60, |look| _ = look.holds.pop()).breaks(P4, "but 0 ran");
    Night::good().look(110, |look| look.reboots = 0).breaks(P4, "but 0 ran");
}

#[test]
fn a_guest_is_lost_only_with_the_machine_that_owned_it() {
    let lost = |host| Night::good().and(missing(host));
    let death = |host| fault(host, Harm::HostDied, 6000, None);
    lost("b").breaks(P5, "no machine that may have owned it died");
    lost("b").and(death("b")).passes();
    lost("b").and(fault("b", Harm::HostDisturbed, 6000, None)).breaks(P5, "no machine");
    lost("b").and(fault("b", Harm::HostDied, 1, Some(2))).breaks(P5, "no machine");
    lost("b").and(death("a")).breaks(P5, "no machine");
    lost("a").and(death("a")).breaks(P5, "no machine");
}

#[test]
fn a_dead_destination_does_not_commit() {
    let dead = |ms| Night::good().undecided_until(ms).and(fault("b", Harm::HostDied, 7, Some(8)));
    dead(1000).passes();
    dead(3000).breaks(P5, "long after \"b\" had died");
    let of_source =
        |from, until| dead(3000).and(fault("a", Harm::HostDisturbed, from, Some(until)));
    of_source(7, 3000).passes();
    of_source(80_000, 81_000).breaks(P5, "long after \"b\" had died");
}

#[test]
fn a_deadline_waits_while_neither_host_can_say_what_it_did() {
    let late = || Night::good().undecided_until(20_000);
    let cut = |host, from, until| fault(host, Harm::HostDisturbed, from, Some(until));
    late().and(cut("a", 10, 16_000)).and(cut("b", 9000, 30_000)).passes();
    late().and(cut("a", 10, 14_000)).and(cut("b", 9000, 30_000)).breaks(P2, "after its deadline");
    late().and(fault("a", Harm::HostDied, 10, Some(20))).and(cut("b", 9000, 30_000)).passes();
    late().and(cut("a", 10, 30_000)).and(cut("b", 25_000, 26_000)).breaks(P2, "after its deadline");
    let stumble = fault("c", Harm::ControlDisturbed, 1000, Some(2000));
    late().and(stumble).and(cut("b", 10, 30_000)).breaks(P2, "after its deadline");
    let killed = |host| fault(host, Harm::ProcessDied, 10, None);
    late().and(killed("a")).and(cut("a", 9000, 30_000)).breaks(P2, "after its deadline");
    late().and(killed("a")).breaks(P2, "after its deadline");
    late().and(killed("a")).and(cut("b", 9000, 30_000)).passes();
    late().and(killed("b")).and(cut("a", 9000, 30_000)).breaks(P2, "after its deadline");
}

#[test]
fn no_fault_of_a_host_excuses_an_outcome_that_names_the_wrong_side() {
    for (outcome, landed) in
        [(Outcome::Committed, Landed::Source), (Outcome::Aborted, Landed::Destination)]
    {
        let night = a_move_that_ends(25_000, Some(outcome), Some(landed));
        night.and(fault("a", Harm::HostDisturbed, 10, Some(30_000))).breaks(P2, "the other side");
    }
}

#[test]
fn landed_is_true_whatever_the_ledger_forgot() {
    let landed = |place| {
        let night = Night::good().verdict(|look| look.landed = Some(place));
        night.and(fault("c", Harm::LedgerForgot, 47, Some(48)))
    };
    landed(Landed::Destination).passes();
    landed(Landed::Source).breaks(P2, "but its copy on \"b\" executed");
    let earlier = MigrationLook { landed: Some(Landed::Source), ..migration(45, None) };
    landed(Landed::Destination).and(Event::Migration(earlier)).breaks(P2, "landed on both");
    landed(Landed::Saved).breaks(P2, "neither host had a fault");
}

#[test]
fn a_move_loses_no_guest_whose_source_lives_and_saves_none_without_a_death() {
    let cost = |place, host, harm| {
        let night = Night::good().verdict(|look| look.landed = Some(place));
        night.and(missing("b")).and(fault(host, harm, 45, None))
    };
    cost(Landed::Saved, "b", Harm::HostDied).passes();
    cost(Landed::Saved, "b", Harm::HostDisturbed).breaks(Promise::P6, "could have been kept");
    cost(Landed::Lost, "b", Harm::HostDied).breaks(Promise::P6, "could have been kept");
    let saved = Night::good().verdict(|look| look.landed = Some(Landed::Saved)).and(missing("b"));
    saved.and(fault("b", Harm::HostDied, 95_000, None)).breaks(P5, "no machine that may have");
}

/// The guest is made on `a`, and a move that begins at 20 s is seen so at `ms`.
fn a_move_that_ends(ms: u64, outcome: Option<Outcome>, landed: Option<Landed>) -> Night {
    Night(vec![
        Event::Created(running(0, "a", 0, 1)),
        Event::Looked(running(19_000, "a", 0, 2)),
        Event::Migration(migration(20_000, None)),
        Event::Migration(MigrationLook { landed, elapsed: 3000 * MS, ..migration(ms, outcome) }),
    ])
}

#[test]
fn a_death_excuses_a_loss_only_between_the_last_sign_of_life_and_the_report() {
    let lost = |from, until| {
        let night = a_move_that_ends(40_000, Some(Outcome::Aborted), Some(Landed::Lost));
        night.and(fault("a", Harm::HostDied, from, Some(until)))
    };
    lost(19_500, 19_600).passes();
    lost(1000, 2000).breaks(P6, "could have been kept");
    lost(41_000, 42_000).breaks(P6, "could have been kept");
}

#[test]
fn a_deletion_excuses_a_loss_only_if_both_its_records_may_be_gone() {
    let lost = |ms, reply| {
        let night = a_move_that_ends(40_000, Some(Outcome::Aborted), Some(Landed::Lost));
        night.and(call(ms, "delete", Command::Delete, reply))
    };
    let wipe = |host, ms| fault(host, Harm::HostDisturbed, ms, Some(ms + 100));
    let forgot = |ms| fault("c", Harm::LedgerForgot, ms, Some(ms + 100));
    let deleted = || lost(21_000, Reply::Deleted);
    deleted().and(wipe("a", 30_000)).and(forgot(30_000)).passes();
    deleted().and(wipe("a", 30_000)).and(fault("c", Harm::ControlDisturbed, 0, None)).passes();
    lost(21_000, Reply::Unknown).and(wipe("a", 30_000)).passes();
    for night in [
        deleted().and(wipe("a", 30_000)),
        deleted().and(wipe("b", 1000)).and(forgot(30_000)),
        deleted().and(wipe("a", 30_000)).and(forgot(1000)),
        deleted().and(wipe("a", 41_000)).and(forgot(30_000)),
        lost(21_000, Reply::Unknown).and(wipe("b", 30_000)),
        lost(21_000, refused("switching_over")).and(wipe("a", 30_000)).and(forgot(30_000)),
        lost(41_000, Reply::Deleted).and(wipe("a", 39_000)).and(forgot(39_000)),
    ] {
        night.breaks(P6, "could have been kept");
    }
}

#[test]
fn only_hosts_that_lost_their_marks_before_the_deadline_excuse_an_unknown_outcome() {
    let late = || a_move_that_ends(60_000, Some(Outcome::Unknown), None);
    let closed = || a_move_that_ends(25_000, Some(Outcome::Unknown), Some(Landed::Lost));
    let death = |host, ms| fault(host, Harm::HostDied, ms, Some(ms + 100));
    let unexcused = "could have given one";
    late().and(death("a", 21_000)).and(death("b", 22_000)).passes();
    late().and(death("a", 21_000)).and(death("b", 1000)).breaks(P2, unexcused);
    late().and(death("a", 21_000)).and(death("b", 50_000)).breaks(P2, unexcused);
    // A controller that has just started does not know a migration's age.
    let unseen = || late().and(fault("c", Harm::ControlDisturbed, 500, Some(19_000)));
    unseen().and(death("a", 21_000)).and(death("b", 1000)).passes();
    closed().and(death("a", 21_000)).and(death("b", 22_000)).passes();
    closed().and(death("a", 21_000)).breaks(P2, unexcused);
    closed().and(death("a", 21_000)).and(death("b", 26_000)).breaks(P2, unexcused);

    let restart = |host, ms| fault(host, Harm::HostDisturbed, ms, Some(ms + 100));
    let restarted = |ms| late().and(restart("a", ms)).and(restart("b", ms));
    let delete = |ms| call(ms, "delete", Command::Delete, Reply::Deleted);
    restarted(21_000).and(delete(22_000)).passes();
    restarted(21_000).and(delete(61_000)).breaks(P2, unexcused);
    restarted(1000).and(delete(22_000)).breaks(P2, unexcused);
}

#[test]
fn no_fault_that_has_ended_excuses_a_missing_outcome() {
    let after_deaths = |night: Night, until| {
        let death = |host| fault(host, Harm::HostDied, 21_000, until);
        night.and(death("a")).and(death("b"))
    };
    let open = || a_move_that_ends(60_000, None, None);
    after_deaths(open(), None).passes();
    after_deaths(open(), Some(22_000)).breaks(P2, "after every fault");
    let closed = a_move_that_ends(25_000, None, Some(Landed::Lost));
    after_deaths(closed, None).breaks(P2, "closed without an outcome");
}

#[test]
fn a_source_whose_process_died_excuses_an_unknown_outcome_only_if_the_ledger_has_restarted() {
    let brief = |node, harm| fault(node, harm, 21_000, Some(21_100));
    let (process, machine) = (brief("a", Harm::ProcessDied), brief("b", Harm::HostDied));
    let closed = |harm| {
        a_move_that_ends(25_000, Some(Outcome::Unknown), Some(Landed::Lost)).and(brief("c", harm))
    };
    let after_both = |harm| closed(harm).and(process.clone()).and(machine.clone());
    after_both(Harm::LedgerRestarted).passes();
    for harm in [Harm::ControlDisturbed, Harm::ControllerDisturbed] {
        after_both(harm).breaks(P2, "could have given one");
    }
    for alone in [process, machine] {
        closed(Harm::LedgerRestarted).and(alone).breaks(P2, "could have given one");
    }
}

#[test]
fn a_history_survives_its_file_and_a_damaged_file_is_refused() {
    let (history, mut file) = (Night::good().history(), Vec::new());
    history.write(&mut file).unwrap();
    let text = String::from_utf8(file).unwrap();
    let read = |text: &str| History::read(text.as_bytes()).map_err(|error| error.to_string());
    assert_eq!(read(&text), Ok(history.clone()));
    assert_eq!(read(&format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))), Ok(history));

    let cut_short = &text[..text.trim_end().rfind('\n').unwrap()];
    for (damaged, words) in [
        ("", "not a Stillpoint history"),
        ("seed = 1", "not a Stillpoint history"),
        (&text.replacen(":1,", ":2,", 1), "version 2"),
        (cut_short, "announces 19 events, but the file has 18"),
        (&text.replace("\"reboot\",\"reply", "\"explode\",\"reply"), "line 7: unknown variant"),
    ] {
        let error = read(damaged).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
}

/// It is paused on `a`, which dies, and is started again on `c` under that hold.
fn restarted() -> Vec<Event> {
    const LATER: Epoch = 1 << 32;
    vec![
        Event::MayRestart { guest: "g".into() },
        fault("a", Harm::HostDied, 30, None),
        Event::Ran(ran("a", (0, 10), (0, 50))),
        Event::Looked(paused(running(60, "c", LATER + 1, 0))),
        Event::Created(running(0, "a", 0, 1)),
        call(10, "pause", Command::Pause { ttl: None }, Reply::Stamped(1)),
        call(80, "resume", Command::Resume { epoch: 1 }, released(Running, LATER + 2)),
        Event::Looked(running(90, "c", LATER + 2, 5)),
        Event::Ran(Execution { generation: LATER, ..ran("c", (81, 100), (0, 9)) }),
    ]
}

#[test]
fn a_restart_needs_leave_and_a_death_and_keeps_the_stops() {
    let broken = |index: usize, instead: Option<Event>| {
        let mut events = restarted();
        events.splice(index..=index, instead);
        let violations = History { clock: "here".into(), events }.check();
        Vec::from_iter(violations.iter().map(|it| it.promise))
    };
    let good = History { clock: "here".into(), events: restarted() };
    assert_eq!(good.check(), []);
    assert_eq!(
        Vec::from_iter(good.restarts().iter().map(|it| (it.died, it.ran))),
        [(Some(30 * MS), Some(81 * MS))]
    );
    assert!(broken(0, None).contains(&P8));
    assert_eq!(broken(1, Some(fault("a", Harm::HostDisturbed, 30, None))), [P8]);
    assert!(broken(2, Some(Event::Ran(ran("a", (0, 95), (0, 50))))).contains(&P3));
    assert_eq!(broken(3, Some(Event::Looked(running(60, "c", (1 << 32) + 1, 0)))), [P1]);
}

#[test]
fn a_restart_needs_a_death_on_the_host_where_the_guest_last_arrived_unseen() {
    let broken_if_dead = |host| {
        let mut events = restarted();
        events[1] = fault(host, Harm::HostDied, 30, None);
        let (guest, host) = ("g".into(), "b".into());
        events.push(Event::Arrived(Arrival { guest, host, at: 20 * MS, epoch: 1 }));
        let violations = History { clock: "here".into(), events }.check();
        Vec::from_iter(violations.iter().map(|it| it.promise))
    };
    assert_eq!((broken_if_dead("b"), broken_if_dead("a")), (vec![], vec![P8]));
}

#[test]
fn an_operators_recovery_allows_one_new_life_and_no_lost_work() {
    let broken = |later: &[Execution]| {
        let first = Event::Ran(ran("a", (0, 10), (0, 50)));
        let mut events = vec![Event::Recovered { guest: "g".into() }, first];
        events.extend(later.iter().cloned().map(Event::Ran));
        let violations = History { clock: "here".into(), events }.check();
        Vec::from_iter(violations.iter().map(|it| it.promise))
    };
    let life =
        |count: u64, times, steps| Execution { generation: count << 32, ..ran("c", times, steps) };
    assert_eq!(broken(&[life(1, (20, 30), (50, 60))]), []);
    assert_eq!(broken(&[life(1, (20, 30), (0, 60))]), [P3]);
    assert_eq!(broken(&[life(1, (20, 30), (50, 60)), life(2, (40, 50), (60, 70))]), [P8]);
}

#[test]
fn a_life_that_has_left_only_a_sum_ends_by_a_death_on_any_host() {
    let breaks_p8 = |(harm, second)| {
        let events = vec![
            Event::MayRestart { guest: "g".into() },
            Event::Created(running(0, "a", 0, 1)),
            fault("a", harm, 30, None),
            sum(40, 1 << 32),
            fault("b", second, 50, None),
            Event::Looked(running(90, "c", 2 << 32, 5)),
        ];
        History { clock: "here".into(), events }.check().iter().any(|it| it.promise == P8)
    };
    let (died, lived) = (Harm::HostDied, Harm::HostDisturbed);
    assert_eq!([(died, died), (lived, died), (died, lived)].map(breaks_p8), [false, true, true]);
}

#[test]
fn a_last_life_that_has_left_only_a_sum_follows_a_death() {
    let breaks_p8 = |harm| {
        let events = vec![
            Event::MayRestart { guest: "g".into() },
            Event::Created(running(0, "a", 0, 1)),
            fault("a", harm, 30, None),
            sum(40, 1 << 32),
        ];
        History { clock: "here".into(), events }.check().iter().any(|it| it.promise == P8)
    };
    assert!(!breaks_p8(Harm::HostDied));
    assert!(breaks_p8(Harm::HostDisturbed), "a restart without a death passes");
}

#[test]
fn the_death_of_a_host_that_the_guest_had_left_excuses_no_restart() {
    let arrival = MigrationLook {
        from: "b".into(),
        to: "a".into(),
        landed: Some(Landed::Destination),
        ..migration(5, Some(Outcome::Committed))
    };
    let mut events = restarted();
    events[1] = fault("b", Harm::HostDied, 30, None);
    events.push(Event::Migration(arrival));
    assert!(History { clock: "here".into(), events }.check().iter().any(|it| it.promise == P8));
}

#[test]
fn leave_to_restart_excuses_no_guest_that_was_called_lost_and_lives() {
    let events = vec![
        Event::MayRestart { guest: "g".into() },
        Event::Created(running(0, "a", 0, 1)),
        missing("a"),
        Event::Looked(running(95_000, "a", 0, 9)),
    ];
    assert_ne!(History { clock: "here".into(), events }.check(), []);
}

#[test]
fn only_a_restart_under_it_lets_a_hold_end_early_as_lapsed() {
    let mut events = restarted();
    events[6] = call(80, "resume", Command::Resume { epoch: 1 }, refused("hold_lapsed"));
    assert_eq!(History { clock: "here".into(), events }.check(), []);
    let night = Night::good().and(Event::MayRestart { guest: "g".into() });
    night.call("resume", |it| it.reply = refused("hold_lapsed")).breaks(P1, "before its time");
}
