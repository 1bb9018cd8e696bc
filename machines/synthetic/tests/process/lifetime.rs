//! Starting, adopting and ending processes.

use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use stillpoint_machine::{MachineError, Origin, Start};
use stillpoint_runstate::{Command, HoldKind, Order, Tenure};
use stillpoint_supervisor::{ProcessHypervisor, find_guests};

use crate::releases::connect;
use crate::rig::*;

fn exists(pid: u32) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

#[tokio::test]
async fn a_new_daemon_adopts_guests_and_cuts_off_the_old_one() {
    let mut rig = Rig::new();
    let old = rig.busy().await;
    let hold = pause(&old).await;
    order(&old, Order::HoldForChecksum).await.unwrap();
    let mut lane = old.pages().open_lane().await.unwrap();
    let second = ProcessHypervisor::new(&rig.cluster, "a", PROGRAM, None);
    assert!(second.err().unwrap().to_string().contains("another daemon of host a"));

    freeze(&old).await;
    rig.restart_daemon();
    let [new] = &rig.adopt().await[..] else { panic!("the frozen guest was not found") };
    assert_eq!((new.pid(), new.shape()), (old.pid(), old.shape()));
    signal(new.pid(), Signal::CONT);

    let kinds: Vec<_> = new.status().await.unwrap().state.holds.iter().map(|h| h.kind).collect();
    assert_eq!(kinds, [HoldKind::Pause]);
    assert!(matches!(old.status().await, Err(MachineError::Failed(_))));
    assert!(matches!(lane.read(&[0]).await, Err(MachineError::Failed(_))));
    resume(new, hold).await;
    until_every_vcpu_steps(new).await;
    assert!(find_guests(&rig.cluster, Some("b")).is_empty());
}

#[tokio::test]
async fn a_broken_connection_is_dialled_again_and_nothing_acts_late() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    let hold = pause(&guest).await;
    order(&guest, Order::HoldForChecksum).await.unwrap();

    // This runtime has one thread, so the driver cannot notice the break before the freeze.
    let _intruder = connect(&guest);
    signal(guest.pid(), Signal::STOP);
    while proc_status(guest.pid(), "State:") != "T" {
        std::thread::yield_now();
    }
    sleep_ms(100).await;
    let given_up = guest.order(&Order::Reboot, Duration::from_millis(50)).await;
    assert!(matches!(given_up, Err(MachineError::Silent)), "{given_up:?}");
    signal(guest.pid(), Signal::CONT);

    let kinds: Vec<_> = guest.status().await.unwrap().state.holds.iter().map(|h| h.kind).collect();
    assert_eq!(kinds, [HoldKind::Pause]);
    submit(&guest, Command::Resume { epoch: hold }).await.unwrap();
    until_every_vcpu_steps(&rig.begin(&guest).await.finish().await).await;
}

#[tokio::test]
async fn only_copies_that_nobody_can_need_give_up_their_memory_without_a_daemon() {
    let mut rig = Rig::new();
    let full = async || rig.guest(shape(2, 32), Start::Running, json!({"fill": 1.0})).await;
    let (copying, sealed) = (rig.begin(&full().await).await, rig.begin(&full().await).await);
    sealed.destination.arrive(&sealed.seal(sealed.hold().await).await).await.unwrap();
    let deleted = full().await;
    order(&deleted, Order::Delete).await.unwrap();
    let expendable = [(copying.destination.pid(), Some(copying.attempt)), (deleted.pid(), None)];
    let needed = [copying.source.pid(), sealed.source.pid(), sealed.destination.pid()];
    drop((copying, sealed, deleted));

    let has_memory = |pid| proc_status(pid, "RssAnon:").parse::<u64>().unwrap() >= 32 << 10;
    let is_small = |pid| proc_status(pid, "RssAnon:").parse::<u64>().unwrap() < 2 << 10;
    sleep_ms(5_000).await;
    assert!(expendable.iter().all(|(pid, _)| has_memory(*pid)));
    until("they shrink", async || expendable.iter().all(|(pid, _)| is_small(*pid))).await;
    sleep_ms(500).await;
    assert!(needed.into_iter().all(has_memory));

    rig.restart_daemon();
    let adopted = rig.adopt().await;
    assert_eq!(adopted.len(), expendable.len() + needed.len());
    for guest in adopted {
        let state = guest.status().await.unwrap().state;
        match expendable.iter().find(|(pid, _)| *pid == guest.pid()) {
            Some((_, shut_out)) => {
                assert_eq!((state.tenure, state.shut_out), (Tenure::Ended, *shut_out));
            }
            None => assert_ne!(state.tenure, Tenure::Ended),
        }
    }
}

#[tokio::test]
async fn a_killed_guest_is_known_to_be_gone() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    let mut lane = guest.pages().open_lane().await.unwrap();
    freeze(&guest).await;
    let (waiting, ()) = tokio::join!(guest.status(), guest.destroy());
    assert!(matches!(waiting, Err(MachineError::Gone)), "{waiting:?}");
    assert!(matches!(submit(&guest, pause_for(None)).await, Err(MachineError::Gone)));
    assert!(matches!(lane.read(&[0]).await, Err(MachineError::Gone)));
    until("it is reaped", async || !exists(guest.pid())).await;
}

#[tokio::test]
async fn a_failed_or_dropped_launch_leaves_no_process() {
    let rig = Rig::new();
    let new = |workload: &str| Origin::New {
        is_successor: false,
        generation: 0,
        stops: Default::default(),
        workload: workload.into(),
        start: Start::Running,
        first_epoch: 0,
    };
    for (shape, workload, cause) in [
        (shape(2, 1), r#"{"fil": 1}"#, "unknown field `fil`"),
        (shape(2, 1), r#"{"write_bytes": 7}"#, "write_bytes is from 8"),
        (shape(65, 1), "{}", "not 65"),
    ] {
        match rig.launch(&shape, new(workload)).await.map(drop) {
            Err(MachineError::Invalid(text)) => assert!(text.contains(cause), "{text}"),
            other => panic!("{other:?}"),
        }
        assert!(find_guests(&rig.cluster, None).is_empty());
    }
    let large = shape(2, 8 << 10);
    let started = until("it starts", async || !find_guests(&rig.cluster, None).is_empty());
    tokio::select! {
        biased;
        () = started => {}
        _ = rig.launch(&large, new("{}")) => panic!("it was too quick"),
    }
    until("it ends", async || find_guests(&rig.cluster, None).is_empty()).await;
}

#[tokio::test]
async fn an_idle_guest_is_small_detached_and_still() {
    let rig = Rig::new();
    let workload = json!({"write_rate": "0B/s", "fill": 1.0});
    let guest = rig.guest(shape(64, 4), Start::Running, workload).await;
    let number = |key| proc_status(guest.pid(), key).parse::<u64>().unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    let wakeups = number("voluntary_ctxt_switches:");
    tokio::time::sleep(Duration::from_millis(1200)).await;
    assert!(number("voluntary_ctxt_switches:") <= wakeups + 1);
    assert!(number("VmRSS:") < (4 + 5) << 10, "{} KiB", number("VmRSS:"));
    assert_eq!(number("NSpgid:"), u64::from(guest.pid()));
    signal(guest.pid(), Signal::HUP);
    guest.status().await.unwrap();
    for fd in 0..3 {
        let target = std::fs::read_link(format!("/proc/{}/fd/{fd}", guest.pid())).unwrap();
        assert_eq!(target, Path::new("/dev/null"));
    }
}
