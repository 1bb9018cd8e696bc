//! A guest process beside what an earlier release saved, and what a later one may ask.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::time::Duration;

use serde_json::{Value, json};
use stillpoint_machine::{MachineError, Origin, PAGE_BYTES, Saved, encoding};
use stillpoint_runstate::{Answer, AttemptId, Command, Order, Refusal, Request, Ticket};
use stillpoint_supervisor::Badge;
use stillpoint_supervisor::frame::{Frame, Inbox};
use stillpoint_supervisor::protocol::{Call, Hello, Numbered, Outcome, Reply};

use crate::rig::*;

/// Takes the guest from its daemon, as another daemon would.
pub fn connect(guest: &Guest) -> (UnixStream, Inbox) {
    let name = Badge::of_process(guest.pid()).unwrap().socket_name();
    let socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut inbox = Inbox::default();
    Hello::OURS.frame().send(&socket).unwrap();
    assert_eq!(Hello::parse(inbox.next(&socket).unwrap()).unwrap(), Hello::OURS);
    // The guest says hello just before it closes its last connection, and answers a call after.
    Frame::new(&Numbered { number: 0, body: Call::Ping }).unwrap().send(&socket).unwrap();
    inbox.next(&socket).unwrap();
    (socket, inbox)
}

/// Release 0.2.1 wrote these files, of a guest with empty memory that was paused and suspended.
#[tokio::test]
async fn a_guest_sealed_by_version_1_arrives_with_its_holds_and_receipts() {
    let (rig, attempt) = (Rig::new(), AttemptId(7));
    let ticket = Ticket { attempt, from: "a".into(), to: "b".into(), generation: 0 };
    let guest = rig.launch(&shape(2, 1), Origin::Incoming(ticket)).await.unwrap();
    guest.load_ahead(include_bytes!("version_1/receipts.bin")).await.unwrap();
    let checksum = guest.checksums().await.unwrap().running;
    let bytes = include_bytes!("version_1/guest.bin").into();
    guest.arrive(&Saved { bytes, checksum }).await.unwrap();
    rig.mark(&guest, attempt, stillpoint_handoff::Mark::Ready).await;
    order(&guest, Order::Activate(attempt)).await.unwrap();

    let state = guest.status().await.unwrap().state;
    let [hold] = &state.holds[..] else { panic!("{state:?}") };
    assert_eq!((hold.epoch, hold.holder.as_str(), state.suspended_at), (1, "backup", Some(2)));
    assert_eq!(hold.until, Some(hold.since + Duration::from_secs(600)));
    assert_eq!(guest.history().await.unwrap().len(), 4);
    let repeat = async |id, command| guest.submit(&Request::new(id, command), BUDGET).await;
    let first = repeat("first", pause_for(None)).await.unwrap();
    assert_eq!(first, Answer::held(1, true));
    let late = repeat("late", pause_for(None)).await;
    assert!(matches!(late, Err(MachineError::Refused(Refusal::Cancelled))), "{late:?}");
    let reused = repeat("sleep", Command::Reboot).await;
    assert!(matches!(reused, Err(MachineError::Refused(Refusal::RequestIdReused))), "{reused:?}");
    assert_eq!(meter(&guest, false).await.meant_to_run_s, 0.202677171);
}

#[tokio::test]
async fn a_guest_of_version_1_moves_on_only_without_a_swap_that_its_own_checksum_misses() {
    let (rig, attempt) = (Rig::new(), AttemptId(7));
    let ticket = Ticket { attempt, from: "a".into(), to: "b".into(), generation: 0 };
    let guest = rig.launch(&shape(2, 1), Origin::Incoming(ticket)).await.unwrap();
    let place = async |guest: &Guest, pages: [u32; 2]| {
        let mut lane = guest.pages().open_lane().await.unwrap();
        let floats = [1f32, 2.0].map(|it| it.to_le_bytes().repeat(PAGE_BYTES / 4)).concat();
        lane.buffer()[..floats.len()].copy_from_slice(&floats);
        lane.write(&pages, &[]).await.unwrap();
        guest.checksums().await.unwrap().running
    };
    guest.load_ahead(include_bytes!("version_1/receipts.bin")).await.unwrap();
    let checksum = place(&guest, [0, 1]).await;
    let bytes = include_bytes!("version_1/guest.bin").into();
    guest.arrive(&Saved { bytes, checksum }).await.unwrap();
    rig.mark(&guest, attempt, stillpoint_handoff::Mark::Ready).await;
    order(&guest, Order::Activate(attempt)).await.unwrap();

    let next = rig.begin(&guest).await;
    let saved = next.seal(next.hold().await).await;
    assert_eq!([saved.checksum, place(&next.destination, [1, 0]).await], [checksum; 2]);
    let arrival = next.destination.arrive(&saved).await;
    assert!(matches!(arrival, Err(MachineError::Mismatch { .. })), "{arrival:?}");
    place(&next.destination, [0, 1]).await;
    next.commit(&saved).await;
}

#[tokio::test]
async fn a_later_field_is_skipped_and_a_later_call_is_refused_by_name() {
    let mut rig = Rig::new();
    let guest = rig.busy().await;
    rig.restart_daemon();
    let (socket, mut inbox) = connect(&guest);
    let mut ask = |body: Value| {
        Frame::new(&json!({"trace": [1], "number": 7, "body": body}))?.send(&socket)?;
        let reply: Numbered<Outcome> = encoding::decode(inbox.next(&socket)?).unwrap();
        assert_eq!(reply.number, 7);
        std::io::Result::Ok(reply.body.result)
    };
    for call in [
        json!("Hibernate"),
        json!({"Hibernate": {"to": "disk"}}),
        json!({"Order": {"order": "Hibernate", "deadline_ns": 0}}),
    ] {
        let reply = ask(call).unwrap();
        assert!(matches!(&reply, Err(MachineError::Unsupported(name)) if name == "Hibernate"));
    }
    let reply = ask(json!({"Meter": {"unit": {"of": "time"}, "restart": false}})).unwrap();
    assert!(matches!(reply, Ok(Reply::Meter(_))), "{reply:?}");
}

#[tokio::test]
async fn receipts_travel_without_field_names() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    for _ in 0..500 {
        resume(&guest, pause(&guest).await).await;
    }
    let bytes = guest.save_ahead(0).await.unwrap().bytes.len();
    assert!(bytes < 1000 * 45, "1000 receipts take {bytes} bytes");
}

#[tokio::test]
async fn a_busy_guests_answers_are_small_and_give_its_whole_state_to_either_daemon() {
    let rig = Rig::new();
    let guest = rig.running(json!({})).await;
    let pause = |number| Request::new(format!("pause-{number}"), pause_for(None));
    let mut seen = None;
    for number in 1..=400 {
        seen = guest.submit_and_look(&pause(number), BUDGET).await.unwrap().1;
        if number % 2 == 0 {
            let resume = Request::new(
                format!("end-{number}"),
                Command::Resume { epoch: seen.unwrap().holds[number / 4].epoch },
            );
            seen = guest.submit_and_look(&resume, BUDGET).await.unwrap().1;
        }
    }
    let (seen, (socket, mut inbox)) = (seen.unwrap(), connect(&guest));
    let mut ask = |call: Call| {
        Frame::new(&Numbered { number: 1, body: call }).unwrap().send(&socket).unwrap();
        let bytes = inbox.next(&socket).unwrap();
        (bytes.len(), encoding::decode::<Numbered<Outcome>>(bytes).unwrap().body)
    };
    let look = |number, takes_patches| Call::SubmitAndLook {
        request: pause(number),
        deadline_ns: u64::MAX,
        takes_patches,
    };
    let whole = ask(Call::Status).1.state_mut().unwrap().clone();
    assert_eq!((seen.holds.len(), seen.holds, seen.served), (200, whole.holds, whole.served));
    // A daemon of 0.5.1 asks for no patch.
    assert!((401..404).all(|number| ask(look(number, false)).1.patch.is_none()));
    assert!(ask(look(404, true)).0 > 30_000);
    for call in [look(405, true), Call::Status, look(406, true)] {
        let bytes = ask(call).0;
        assert!(bytes < 1000, "a reply has {bytes} bytes");
    }
}
