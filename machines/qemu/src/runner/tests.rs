//! The runner against a monitor that plays back what QEMU said in a race.

use std::io::Write;
use std::sync::Arc;

use stillpoint_api::Accelerator;
use stillpoint_runstate::{AttemptId, Authority, Ticket};

use super::*;
use crate::board::HANGS_AFTER;
use crate::process::memory::Ram;
use crate::stream::departure::Departure;
use crate::stream::outgoing::Outgoing;

fn event(name: &str, status: &str) -> Value {
    json!({"event": name, "data": {"status": status}})
}

/// Sends `events` within the first `stop`, and calls the guest suspended until the second.
fn monitor(mut socket: UnixStream, mut events: Vec<Value>, after_cancel: &str) {
    let commands = serde_json::Deserializer::from_reader(socket.try_clone().unwrap());
    let (mut say, mut stops) = (move |line: Value| _ = writeln!(socket, "{line}"), 0);
    say(json!({"QMP": {}}));
    for command in commands.into_iter::<Value>().map_while(Result::ok) {
        let mut answer = json!({});
        match command["execute"].as_str().unwrap() {
            "human-monitor-command" => answer = json!("the address is 0x1000"),
            "query-status" if after_cancel == "internal-error" => {
                answer["status"] = json!(after_cancel);
            }
            "cont" if after_cancel == "internal-error" => {
                say(json!({"error": {"desc": "Resetting the Virtual Machine is required"}}));
                continue;
            }
            "query-migrate" => answer = json!(1),
            "system_reset" => say(event("RESET", "")),
            "query-status" => {
                answer["status"] = json!(["suspended", "paused"][(stops > 1) as usize])
            }
            "migrate_cancel" => say(event("MIGRATION", after_cancel)),
            "stop" => {
                stops += 1;
                events.drain(..).for_each(&mut say);
            }
            _ => {}
        }
        say(json!({"return": answer}));
    }
}

fn played(events: Vec<Value>, after_cancel: &'static str) -> (Arc<Shared>, Qmp) {
    let (ours, theirs) = UnixStream::pair().unwrap();
    std::thread::spawn(move || monitor(theirs, events, after_cancel));
    let mut qmp = Qmp::greet(ours).unwrap();
    let (ram, attempt) =
        (Ram::find(&mut qmp, std::process::id(), 0, Accelerator::Kvm).unwrap(), AttemptId(1));
    let ticket = Ticket { attempt, from: "a".into(), to: "b".into(), generation: 0 };
    let shared = Shared::new(Authority::incoming(ticket), ram, true, Default::default());
    (Arc::new(shared.unwrap()), qmp)
}

/// Also returns the daemon's end of the stream.
fn begin_save(shared: &Arc<Shared>) -> (Arc<Outgoing>, UnixStream) {
    let (pipe, daemon) = UnixStream::pair().unwrap();
    let outgoing = Outgoing::start(shared, None, pipe.into()).unwrap();
    shared.board.lock().outgoing = Some(outgoing.clone());
    (outgoing, daemon)
}

fn begin_move(shared: &Shared) -> Arc<Departure> {
    let departure = Arc::new(Departure {
        attempt: AttemptId(1),
        patience: Duration::from_secs(60),
        least_percent: 0,
        terms: Default::default(),
        daemons: UnixStream::pair().unwrap().0,
        course: Default::default(),
        news: Default::default(),
    });
    shared.board.lock().departure = Some(departure.clone());
    departure
}

#[test]
fn answers_of_an_unknown_form_do_not_end_the_runner() {
    let (shared, qmp) = played(Vec::new(), "cancelled");
    let departure = begin_move(&shared);
    Runner::new(&shared, qmp, Disks::default(), None).tend_departure().unwrap();
    assert!(departure.course.lock().blocks.as_ref().is_some_and(Vec::is_empty));
}

/// Whether the stream is still wanted after a stop in which these things happen.
fn stream_outlasts(events: [Value; 2]) -> bool {
    let (shared, qmp) = played(events.into(), "cancelled");
    let (outgoing, _daemon) = begin_save(&shared);
    let mut runner = Runner::new(&shared, qmp, Disks::default(), None);
    runner.tend_stream().unwrap();
    runner.stop().unwrap();
    assert_eq!(shared.board.lock().deeds, [Deed::Sleep]);
    !outgoing.is_over()
}

#[test]
fn a_stream_is_given_up_if_the_guest_fell_asleep_after_its_run_state_was_stored() {
    let (drained, asleep) = (event("MIGRATION", "pre-switchover"), event("SUSPEND", ""));
    assert!(stream_outlasts([asleep.clone(), drained.clone()]));
    assert!(!stream_outlasts([drained, asleep]), "the stream says that the guest is awake");
}

#[test]
fn a_load_fails_if_qemu_warns_that_the_tsc_has_another_rate() {
    let warning = "qemu-system-x86_64: warning: TSC frequency mismatch between VM (2400000 kHz) \
        and host (3000000 kHz), and TSC scaling unavailable";
    for (words, is_sound) in [("warning: this machine type is deprecated", true), (warning, false)]
    {
        let (shared, qmp) = played(Vec::new(), "cancelled");
        let (ours, mut stderr) = UnixStream::pair().unwrap();
        writeln!(stderr, "{words}").unwrap();
        drop(stderr);
        let mut runner = Runner::new(&shared, qmp, Disks::default(), None);
        runner.complaints = Some(Complaints(ours.into()));
        runner.note_loading(&json!("completed")).unwrap();
        assert_eq!(shared.board.lock().loaded.take().unwrap().is_ok(), is_sound, "{words}");
    }
}

#[test]
fn holds_are_followed_while_a_stream_that_was_given_up_does_not_end() {
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let (shared, qmp) = played(Vec::new(), "cancelling");
        let (first, _daemon) = begin_save(&shared);
        let mut runner = Runner::new(&shared, qmp, Disks::default(), None);
        runner.tend_stream().unwrap();
        first.fail("it was cancelled");
        runner.tend_stream().unwrap();
        runner.stop().unwrap();
        let (second, _daemon) = begin_save(&shared);
        runner.tend_stream().unwrap();
        done.send(second.check().unwrap_err().to_string())
    });
    let refusal = outcome.recv_timeout(Duration::from_secs(20)).expect("the runner is stuck");
    assert!(refusal.contains("an earlier stream"), "{refusal}");
}

/// A stream that stops a guest hides why it had stopped, and puts that back when it is given up.
#[test]
fn a_vcpu_that_failed_behind_a_stream_stops_its_vm_and_is_not_reset() {
    let (shared, qmp) = played(Vec::new(), "internal-error");
    let control = stillpoint_runstate::RunControl::new(Authority::owner());
    let mut runner = Runner::new(&shared, qmp, Disks::default(), None);
    runner.is_before_boot = false;
    runner.start(control.gate().try_enter().unwrap()).unwrap();
    assert!(!runner.has_reset, "it was reset unasked");
    assert_eq!(shared.board.lock().deeds, [Deed::Halt(HoldKind::Panic)]);
}

#[test]
fn a_hang_that_meets_the_beginning_of_a_move_shows_and_is_not_counted_in_steps() {
    let steps = steps_with_a_hang_after(0, |runner| {
        let shared = runner.shared;
        begin_move(shared);
        std::thread::scope(|scope| {
            let shows = scope.spawn(|| {
                let began = Instant::now();
                while shared.stalled_for().is_none() && began.elapsed() < 10 * HANGS_AFTER {
                    std::thread::sleep(Duration::from_millis(1));
                }
                began.elapsed() < 10 * HANGS_AFTER
            });
            runner.tend_departure().unwrap();
            assert!(shows.join().unwrap(), "the hang does not show");
        });
    });
    assert!(steps < HANGS_AFTER);
}

#[test]
fn a_hang_that_meets_a_stop_is_not_counted_in_steps() {
    let (shared, _) = played(Vec::new(), "cancelled");
    let (ours, mut theirs) = UnixStream::pair().unwrap();
    let answers = b"{\"return\": {}}\n".repeat(2);
    theirs.write_all(&answers).unwrap();
    let mut runner = Runner::new(&shared, Qmp::greet(ours).unwrap(), Disks::default(), None);
    let asked_at = runner.qmp.asked_at.clone();
    runner.odometer.start();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while asked_at.lock().is_none_or(|at| at.elapsed() < HANGS_AFTER) {
                std::thread::sleep(Duration::from_millis(10));
            }
            theirs.write_all(&answers).unwrap();
        });
        runner.stop().unwrap();
    });
    assert!(Duration::from_millis(shared.steps.load(SeqCst)) < HANGS_AFTER);
}

#[test]
fn a_reset_drops_what_was_typed_for_the_last_boot() {
    let (shared, qmp) = played(Vec::new(), "cancelled");
    let type_in = |id: u32| {
        let typed =
            stillpoint_machine::Typed { request_id: id.to_string(), bytes: vec![b'a'; 4096] };
        shared.console.lock().serve(Authority::owner().state(), Some(typed), None).is_ok()
    };
    let refused = (0..).find(|id| !type_in(*id)).unwrap();
    Runner::new(&shared, qmp, Disks::default(), None).reset().unwrap();
    assert!(type_in(refused), "the earlier input still waits");
}

/// Returns the steps that are counted if QEMU gives so many answers, and then hangs for a while.
fn steps_with_a_hang_after(answers: usize, ask: fn(&mut Runner)) -> Duration {
    let (shared, _) = played(Vec::new(), "cancelled");
    let (ours, mut theirs) = UnixStream::pair().unwrap();
    let answer = b"{\"return\": {}}\n";
    theirs.write_all(&answer.repeat(2 + answers)).unwrap();
    let mut runner = Runner::new(&shared, Qmp::greet(ours).unwrap(), Disks::default(), None);
    let asked_at = runner.qmp.asked_at.clone();
    *shared.signals.is_running.lock() = true;
    runner.odometer.start();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while asked_at.lock().is_none_or(|at| at.elapsed() < HANGS_AFTER * 5 / 4) {
                std::thread::sleep(Duration::from_millis(10));
            }
            theirs.write_all(&answer.repeat(4)).unwrap();
        });
        ask(&mut runner);
        runner.odometer.stop();
    });
    Duration::from_millis(shared.steps.load(SeqCst))
}

#[test]
fn a_hang_just_after_a_stop_is_not_counted_in_steps() {
    assert!(steps_with_a_hang_after(1, |runner| runner.stop().unwrap()) < HANGS_AFTER);
}

#[test]
fn a_hang_that_meets_a_question_for_a_sign_of_life_is_not_counted_in_steps() {
    assert!(steps_with_a_hang_after(0, |runner| drop(runner.status().unwrap())) < HANGS_AFTER);
}
