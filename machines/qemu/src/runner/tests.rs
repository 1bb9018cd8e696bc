//! The runner against a monitor that plays back what QEMU said in a race.

use std::io::Write;
use std::sync::Arc;

use stillpoint_runstate::{AttemptId, Authority, Ticket};

use super::*;
use crate::memory::Ram;
use crate::outgoing::{Errand, Outgoing};

fn event(name: &str, status: &str) -> Value {
    json!({"event": name, "data": {"status": status}})
}

/// Sends `events` within the first `stop`, and calls the guest suspended until the second.
fn monitor(mut socket: UnixStream, mut events: Vec<Value>) {
    let commands = serde_json::Deserializer::from_reader(socket.try_clone().unwrap());
    let (mut say, mut stops) = (move |line: Value| _ = writeln!(socket, "{line}"), 0);
    say(json!({"QMP": {}}));
    for command in commands.into_iter::<Value>().map_while(Result::ok) {
        let mut answer = json!({});
        match command["execute"].as_str().unwrap() {
            "human-monitor-command" => answer = json!("the address is 0x1000"),
            "query-status" => {
                answer["status"] = json!(["suspended", "paused"][(stops > 1) as usize])
            }
            "migrate_cancel" => say(event("MIGRATION", "cancelled")),
            "stop" => {
                stops += 1;
                events.drain(..).for_each(&mut say);
            }
            _ => {}
        }
        say(json!({"return": answer}));
    }
}

/// Whether the stream is still wanted after a stop in which these things happen.
fn stream_outlasts(events: [Value; 2]) -> bool {
    let (ours, theirs) = UnixStream::pair().unwrap();
    std::thread::spawn(move || monitor(theirs, events.into()));
    let mut qmp = Qmp::greet(ours).unwrap();
    let (ram, attempt) = (Ram::find(&mut qmp, std::process::id(), 0).unwrap(), AttemptId(1));
    let ticket = Ticket { attempt, from: "a".into(), to: "b".into(), generation: 0 };
    let shared =
        Arc::new(Shared::new(Authority::incoming(ticket), ram, false, Default::default()).unwrap());
    let (pipe, _daemon) = UnixStream::pair().unwrap();
    let errand = Errand::Move { attempt, patience: Duration::from_secs(60) };
    let outgoing = Outgoing::start(&shared, errand, pipe.into()).unwrap();
    shared.board.lock().outgoing = Some(outgoing.clone());

    let mut runner = Runner::new(&shared, qmp, None);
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
