//! A flood of calls is refused in time and in bounded memory, and keeps no other caller out.

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::*;

const MAX_HOLDS: usize = 1024;
const MEMORY_CAP_KIB: u64 = 256 << 10;

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_holds_on_one_guest_harms_nobody() {
    let lab = Lab::start().await;
    lab.create(small("flooded")).await;
    lab.create(small("neighbour")).await;
    let flooder = Client::new(lab.client_config()).unwrap();
    let pause = Pause { holder: Some("x".repeat(MAX_LABEL_BYTES)), ..forever() };
    let is_full = |outcome: &Result<Paused>| {
        outcome.as_ref().is_err_and(|refusal| refusal.detail.contains("as many holds"))
    };
    // A client that is short of CPU refuses a whole wave at once, without sending it.
    let flood = patiently("the flood", async {
        let mut outcomes = Vec::new();
        loop {
            let wave = stream::iter(0..8 * MAX_HOLDS);
            let wave = wave.map(|_| flooder.pause("flooded", pause.clone())).buffer_unordered(512);
            outcomes.extend(wave.collect::<Vec<_>>().await);
            if outcomes.iter().any(is_full) {
                return outcomes;
            }
        }
    });
    let meanwhile = async {
        for _ in 0..20 {
            let (paused, took) = timed(lab.pause("neighbour")).await;
            assert!(took < PAUSE_LIMIT);
            lab.resume("neighbour", paused.epoch).await;
        }
    };
    let (outcomes, ()) = tokio::join!(flood, meanwhile);

    let (granted, refusals): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
    assert_eq!(granted.len(), MAX_HOLDS);
    refusals.into_iter().for_each(|refusal| drop(refused(refusal, Code::Overloaded)));
    for node in [A, CONTROLLER] {
        let daemon = procfs::process::Process::new(lab.node(node).unwrap().pid.unwrap() as i32);
        let peak_kib = daemon.unwrap().status().unwrap().vmhwm.unwrap();
        assert!(peak_kib < MEMORY_CAP_KIB, "{node} grew to {peak_kib} KiB");
    }

    lab.move_to("flooded", B).await;
    for paused in granted {
        lab.resume("flooded", paused.unwrap().epoch).await;
    }
    lab.assert_runs("flooded").await;
}

#[tokio::test]
async fn a_controller_keeps_back_files_for_pauses_however_many_nodes_call() {
    const FILES: u64 = 256;
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let pid = lab.node(CONTROLLER).unwrap().pid.unwrap();
    let limit = Rlimit { current: Some(FILES), maximum: Some(FILES) };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
    let (address, mut callers) = (&lab.controller_addresses()[0], Vec::new());
    for _ in 0..2 * FILES {
        callers.push(tokio::net::TcpStream::connect(address).await.unwrap());
    }
    let log = eventually("it runs short", async || {
        let log = std::fs::read_to_string(lab.log_of(CONTROLLER))?;
        anyhow::ensure!(log.contains("open files"));
        Ok(log)
    });
    let log = log.await;
    lab.host_client(CONTROLLER).unwrap().pause("g", forever()).await.unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}

#[tokio::test]
async fn a_controller_without_a_spare_file_calls_no_living_host_silent() {
    let lab = Lab::start().await;
    let pid = Pid::from_raw(lab.node(CONTROLLER).unwrap().pid.unwrap() as i32);
    let log = || std::fs::read_to_string(lab.log_of(CONTROLLER)).unwrap();
    let earlier = log().len();
    let none = Rlimit { current: Some(3), ..rustix::process::getrlimit(Resource::Nofile) };
    let usual = prlimit(pid, Resource::Nofile, none).unwrap();
    // The two can then make no new connection. Both hosts' daemons die, and only one comes back.
    let (outage, _dead) =
        (lab.fault(FaultKind::Kill, A).await, lab.fault(FaultKind::Kill, B).await);
    let shortage = async {
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        prlimit(pid, Resource::Nofile, usual).unwrap();
    };
    tokio::join!(lab.undo(outage), shortage).0.unwrap();
    let is_silent =
        |host| log()[earlier..].lines().any(|it| it.contains("is silent") && it.contains(host));
    eventually("the dead one is noticed", async || {
        anyhow::ensure!(is_silent(B));
        Ok(())
    })
    .await;
    assert!(!is_silent(A), "a living host was called silent");
}

/// Repeats `other` while the `flood` waits for its turns at the frozen guest `noisy`.
async fn beside_a_queue<F: Future>(
    lab: &Lab,
    flood: impl Iterator<Item = F>,
    mut other: impl AsyncFnMut(),
) {
    let process = lab.process_of("noisy").await;
    Process::freeze_all(&[process]).unwrap();
    let others = async {
        for _ in 0..20 {
            other().await;
            sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = others => {}
        _ = join_all(flood) => {}
    }
    process.thaw();
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_waiting_checksums_keep_no_other_call_out() {
    let lab = Lab::start().await;
    lab.create(small("noisy")).await;
    let flooder = Client::new(lab.client_config()).unwrap();
    let checksum = |_| flooder.checksum("noisy");
    beside_a_queue(&lab, (0..4300).map(checksum), async || {
        assert_ne!(lab.api.tokens().await.err().map(|it| it.code), Some(Code::Overloaded));
    })
    .await;
}

#[tokio::test]
async fn snapshots_that_wait_for_one_guest_leave_room_for_its_neighbours() {
    let lab = Lab::start().await;
    lab.create(small("noisy")).await;
    lab.create(small("neighbour")).await;
    let (flooder, other) = (lab.host_client(A).unwrap(), lab.host_client(A).unwrap());
    let snapshot = async |_| {
        let outcome = flooder.take_snapshot("noisy", Once::default()).await;
        assert!(!outcome.is_err_and(|it| it.detail.contains("snapshots under way")));
    };
    beside_a_queue(&lab, (0..40).map(snapshot), async || {
        let outcome = other.take_snapshot("neighbour", Once::default()).await;
        assert!(!outcome.is_err_and(|it| it.detail.contains("snapshots under way")));
    })
    .await;
}

#[tokio::test]
async fn a_burst_of_starts_shares_the_writes_of_the_hosts_notes() {
    const ROUNDS: u64 = 4;
    let lab = Lab::start().await;
    let names = Vec::from_iter((0..24).map(|number| format!("g{number}")));
    for name in &names {
        let labels = (0..30).map(|key| (format!("{key:k>60}"), "v".repeat(120))).collect();
        lab.create(NewGuest { labels, ..small(name) }).await;
    }
    lab.fault(FaultKind::Kill, CONTROLLER).await;
    let (host, pid) = (lab.host_client(A).unwrap(), lab.node(A).unwrap().pid.unwrap());
    let written = || procfs::process::Process::new(pid as i32).unwrap().io().unwrap().wchar;
    let (before, started) = (written(), ROUNDS * names.len() as u64);
    for _ in 0..ROUNDS {
        join_all(names.iter().map(|name| host.start(name, Start::default()))).await;
    }
    let (each, labels) = ((written() - before) / started, names.len() as u64 * 30 * 180);
    assert!(each < labels, "each start has written {each} bytes");
}

#[tokio::test]
async fn one_guests_starts_push_no_other_guests_out_of_the_log() {
    let lab = Lab::start().await;
    let noisy = ["a", "b", "c", "d"];
    for name in noisy.into_iter().chain(["quiet"]) {
        lab.create(small(name)).await;
    }
    lab.fault(FaultKind::Kill, CONTROLLER).await;
    let host = lab.host_client(A).unwrap();
    let start = async |name| {
        eventually("it starts", async || Ok(host.start(name, Start::default()).await?)).await;
    };
    stream::iter(noisy.repeat(260)).for_each_concurrent(48, start).await;
    start("quiet").await;
    eventually("the host keeps it for the log", async || {
        let stored = stillpoint_host::newest_notes(&std::fs::read(lab.notes_of(A))?)?;
        anyhow::ensure!(stored["notes"]["unlogged"].to_string().contains("quiet"));
        Ok(())
    })
    .await;
}
