//! The runner against a monitor that plays back what QEMU said in a race.

use std::io::{Read, Write};
use std::sync::Arc;

use stillpoint_api::Accelerator;
use stillpoint_runstate::{AttemptId, Authority, Ticket};

use super::*;
use crate::board::HANGS_AFTER;
use crate::process::memory::Ram;
use crate::stream::outgoing::{Errand, Outgoing};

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
fn begin_move(shared: &Arc<Shared>) -> (Arc<Outgoing>, UnixStream) {
    let (pipe, daemon) = UnixStream::pair().unwrap();
    let errand =
        Errand::Move { attempt: AttemptId(1), patience: Duration::from_secs(60), least_percent: 0 };
    let outgoing = Outgoing::start(shared, errand, pipe.into(), Default::default(), None).unwrap();
    shared.board.lock().outgoing = Some(outgoing.clone());
    (outgoing, daemon)
}

/// Whether the stream is still wanted after a stop in which these things happen.
fn stream_outlasts(events: [Value; 2]) -> bool {
    let (shared, qmp) = played(events.into(), "cancelled");
    let (outgoing, _daemon) = begin_move(&shared);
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
        let (first, _daemon) = begin_move(&shared);
        let mut runner = Runner::new(&shared, qmp, Disks::default(), None);
        runner.tend_stream().unwrap();
        first.fail("it was cancelled");
        runner.tend_stream().unwrap();
        runner.stop().unwrap();
        let (second, _daemon) = begin_move(&shared);
        runner.tend_stream().unwrap();
        done.send(second.flow().unwrap_err().to_string())
    });
    let refusal = outcome.recv_timeout(Duration::from_secs(20)).expect("the runner is stuck");
    assert!(refusal.contains("an earlier stream"), "{refusal}");
}

/// QEMU's thread blocks with a lock for which its main loop, and so every vCPU, may wait.
#[test]
fn a_stream_that_the_daemon_does_not_read_is_taken_in_while_qemu_does_not_answer() {
    let (shared, _) = played(Vec::new(), "cancelled");
    let (ours, mut theirs) = UnixStream::pair().unwrap();
    theirs.write_all(b"{}\n{\"return\": {}}\n").unwrap();
    let answers = [&b"{\"return\": {}}\n"[..]; 4].concat();
    theirs.write_all(&answers).unwrap();
    let qmp = Qmp::greet(ours).unwrap();
    let (outgoing, mut daemon) = begin_move(&shared);
    outgoing.course.lock().flow.pass = 2;
    // It begins the stream, and gets no answer when it asks how that stands.
    std::thread::spawn(move || Runner::new(&shared, qmp, Disks::default(), None).run());

    let sent: Vec<_> = (0..1u32 << 19).flat_map(u32::to_le_bytes).collect();
    outgoing.qemus.set_write_timeout(Some(Duration::from_secs(10))).unwrap();
    (&outgoing.qemus).write_all(&sent).expect("QEMU stays blocked");
    let mut received = vec![0; sent.len()];
    daemon.read_exact(&mut received).unwrap();
    assert!(received == sent);

    // As if each were a new silence.
    let asked_at = outgoing.course.lock().asked_at.clone();
    while (&outgoing.qemus).write_all(&sent[..256 << 10]).is_ok() {
        *asked_at.lock() = Some(Instant::now() - Duration::from_millis(50));
    }
    assert!(outgoing.flow().unwrap_err().to_string().contains("held up"));
}

#[test]
fn a_hang_that_begins_in_a_stream_shows_once_that_stream_has_failed() {
    let (shared, _) = played(Vec::new(), "cancelled");
    let (ours, mut theirs) = UnixStream::pair().unwrap();
    let answer = b"{\"return\": {}}\n";
    theirs.write_all(&answer.repeat(6)).unwrap();
    let qmp = Qmp::greet(ours).unwrap();
    let (outgoing, _daemon) = begin_move(&shared);
    // The daemon reads nothing, so this fills every buffer.
    outgoing.qemus.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    while (&outgoing.qemus).write_all(&[0; 1 << 16]).is_ok() {}
    *shared.signals.is_running.lock() = true;
    let (runners, (asks, has_asked)) = (shared.clone(), std::sync::mpsc::channel());
    let runner = std::thread::spawn(move || {
        let mut runner = Runner::new(&runners, qmp, Disks::default(), None);
        runner.tend_stream().unwrap();
        // The next pass asks how the stream stands.
        std::thread::sleep(Duration::from_millis(50));
        runner.odometer.start();
        let began = Instant::now();
        asks.send(runner.qmp.asked_at.clone()).unwrap();
        runner.tend_stream().unwrap();
        runner.odometer.tick();
        began.elapsed()
    });
    let asked_at = has_asked.recv().unwrap();
    let until = |what: &str, is_so: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !is_so() {
            assert!(began.elapsed() < Duration::from_secs(30), "{what}");
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    until("it asks nothing", &|| asked_at.lock().is_some());
    std::thread::sleep(HANGS_AFTER);
    assert_eq!(shared.stalled_for(), None, "a slow link keeps a sound QEMU from answering");

    let failed_at = Instant::now();
    outgoing.fail("it was cancelled");
    until("the hang does not show", &|| shared.stalled_for().is_some());
    assert!(failed_at.elapsed() >= HANGS_AFTER, "it had no time to get free of its stream");
    theirs.write_all(answer).unwrap();
    let uncounted = runner.join().unwrap() - Duration::from_millis(shared.steps.load(SeqCst));
    assert!(uncounted >= HANGS_AFTER, "the hang is counted in steps");
    assert_eq!(shared.stalled_for(), None);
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
fn a_hang_shows_during_a_stream_that_holds_nothing_up() {
    let (shared, _) = played(Vec::new(), "cancelled");
    let (outgoing, _daemon) = begin_move(&shared);
    let question = Question { asked_at: Instant::now(), stream: Some(outgoing) };
    *shared.signals.unanswered.lock() = Some(question);
    std::thread::sleep(HANGS_AFTER);
    assert!(shared.stalled_for().is_some());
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
            while asked_at.lock().is_none_or(|at| at.elapsed() < HANGS_AFTER) {
                std::thread::sleep(Duration::from_millis(10));
            }
            theirs.write_all(answer).unwrap();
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
