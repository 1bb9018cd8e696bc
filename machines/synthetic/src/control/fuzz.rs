//! Damaged saved state and damaged calls are refused or served, and never crash a guest.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use stillpoint_handoff::{GuestId, Mark};
use stillpoint_machine::StoredMark;
use stillpoint_machine::{Origin, Saved, Shape, Start, encoding};
use stillpoint_runstate::{Answer, AttemptId, Command, Order, Request, Tenure, Ticket};
use stillpoint_supervisor::Badge;
use stillpoint_supervisor::MarkFile;
use stillpoint_supervisor::frame::Inbox;
use stillpoint_supervisor::protocol::{Call, Reply};
use stillpoint_supervisor::server;

use super::StandIn;
use crate::guest::Guest;

const ATTEMPT: AttemptId = AttemptId(7);

/// With no connection.
struct Monitor(server::Monitor<StandIn>);

impl Monitor {
    fn perform(&mut self, call: Call) -> stillpoint_machine::Result<Reply> {
        self.0.perform(call, &mut Default::default(), &mut Inbox::default())
    }
}

fn ticket() -> Ticket {
    Ticket { attempt: ATTEMPT, from: "a".into(), to: "b".into(), generation: 0 }
}

fn monitor(origin: Origin) -> Monitor {
    let shape =
        Shape { id: GuestId(1), name: "g".into(), vcpus: 2, memory_bytes: 1 << 20, machine: None };
    let badge = Badge { cluster: "c".into(), host: "a".into(), shape, socket: 0 };
    let mark = if matches!(origin, Origin::Incoming(_)) { Mark::Ready } else { Mark::Open };
    let guest = Arc::new(Guest::new(&badge, origin, None).unwrap());
    let mut monitor = Monitor(server::Monitor::new(StandIn::new(guest)));
    let folder = tempfile::tempdir().unwrap();
    let path = MarkFile::create(folder.path(), 0, b"", mark).unwrap().path().into();
    monitor.perform(Call::FollowMark { attempt: ATTEMPT, path }).unwrap();
    monitor
}

fn source() -> Monitor {
    let workload = r#"{"fill": 0, "reboot_every": "1s", "drift": "1s"}"#.into();
    monitor(Origin::New {
        workload,
        start: Start::Running,
        first_epoch: 0,
        is_successor: false,
        generation: 0,
        stops: Default::default(),
    })
}

fn order(order: Order) -> Call {
    Call::Order { order, deadline_ns: u64::MAX }
}

/// Takes a source to its final pause.
fn calls() -> Vec<Call> {
    let pause = Command::Pause { ttl: Some(std::time::Duration::from_secs(9)), holder: "x".into() };
    vec![
        Call::Submit { request: Request::new("p", pause), deadline_ns: u64::MAX },
        Call::Submit { request: Request::new("r", Command::Reboot), deadline_ns: u64::MAX },
        order(Order::Begin(ticket())),
        Call::LimitDirtying(Some(300)),
        Call::SaveAhead { cursor: 1 },
        Call::Meter { restart: true, request_id: Some("m".into()) },
        order(Order::HoldForMigration(ATTEMPT)),
    ]
}

fn sealed() -> (Vec<u8>, Saved) {
    let mut source = source();
    let last =
        calls().into_iter().map(|call| source.perform(call).unwrap()).collect::<Vec<_>>().pop();
    let Some(Reply::Answer(Answer::Held { epoch: hold, .. })) = last else { panic!() };
    let ahead = source.perform(Call::SaveAhead { cursor: 0 });
    match (ahead, source.perform(Call::Seal { attempt: ATTEMPT, hold, cursor: 0 })) {
        (Ok(Reply::SavedAhead(ahead)), Ok(Reply::Saved(saved))) => (ahead.bytes, saved),
        other => panic!("{other:?}"),
    }
}

#[derive(Clone, Debug)]
enum Damage {
    Replace(u8),
    Insert(u8),
    Remove,
    Truncate,
}

fn damages() -> impl Strategy<Value = Vec<(Index, Damage)>> {
    let damage = prop_oneof![
        6 => any::<u8>().prop_map(Damage::Replace),
        2 => any::<u8>().prop_map(Damage::Insert),
        1 => Just(Damage::Remove),
        1 => Just(Damage::Truncate),
    ];
    vec((any::<Index>(), damage), 0..4)
}

fn damage(mut bytes: Vec<u8>, damages: &[(Index, Damage)]) -> Vec<u8> {
    for (at, damage) in damages {
        let Some(at) = (!bytes.is_empty()).then(|| at.index(bytes.len())) else { break };
        match damage {
            Damage::Replace(byte) => bytes[at] = *byte,
            Damage::Insert(byte) => bytes.insert(at, *byte),
            Damage::Remove => drop(bytes.remove(at)),
            Damage::Truncate => bytes.truncate(at),
        }
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn damaged_state_arrives_whole_or_changes_nothing(damages in damages()) {
        let (_, saved) = sealed();
        let damaged = Saved { bytes: damage(saved.bytes.clone(), &damages), ..saved };
        let mut destination = monitor(Origin::Incoming(ticket()));
        if destination.perform(Call::Arrive(damaged)).is_err() {
            prop_assert!(!damages.is_empty() && destination.0.backend.guest.intake.is_open());
            let tenure = destination.0.backend.guest.control.with(|a| a.state().tenure.clone());
            prop_assert_eq!(tenure, Tenure::Incoming(ticket()));
            destination.perform(Call::Arrive(saved)).unwrap();
        }
        destination.perform(order(Order::Activate(ATTEMPT))).unwrap();
        destination.0.upkeep();
        destination.perform(Call::Meter { restart: true, request_id: Some("m".into()) }).unwrap();
    }

    #[test]
    fn damaged_receipts_never_complete_a_copy(damages in damages()) {
        let mut destination = monitor(Origin::Incoming(ticket()));
        let loaded = destination.perform(Call::LoadAhead(damage(sealed().0, &damages).into()));
        prop_assert!(loaded.is_ok() || !damages.is_empty());
        prop_assert!(destination.perform(order(Order::Activate(ATTEMPT))).is_err());
    }

    #[test]
    fn damaged_calls_leave_the_guest_answering(chosen: Index, damages in damages()) {
        let (mut source, mut calls) = (source(), calls());
        let call = chosen.get_mut(&mut calls);
        if let Ok(other) = encoding::decode(&damage(encoding::encode(call), &damages)) {
            *call = other;
        }
        for call in calls {
            drop(source.perform(call));
            source.0.upkeep();
        }
        prop_assert!(matches!(source.perform(Call::Status), Ok(Reply::Status(_))));
    }
}
