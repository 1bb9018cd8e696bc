//! A sick host can always be drained, and is never filled.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::ensure;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use tokio::process::{Child, Command};

use crate::disks::{lab_with_a_guest, spoil, with_bad_disks};
use crate::harness::*;
use crate::rollouts::{ok, rolling};

/// A daemon that the lab does not know of.
fn start(program: &Path, argv: &[String]) -> Child {
    let mut daemon = Command::new(program);
    daemon.args(&argv[1..]).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

impl Lab {
    /// With another host's address in the place of its controller's.
    fn start_misdirected(&self, host: &str) -> Child {
        let mut argv = self.node(host).unwrap().argv;
        let flag = argv.iter().position(|word| word == "--controller").unwrap();
        argv[flag + 1] = self.node(B).unwrap().api.replace("https://", "");
        start(PROGRAM.as_ref(), &argv)
    }

    async fn until_problems(&self, host: &str, codes: &[&str]) {
        eventually("the host has those problems", async || {
            let now =
                self.api.hosts(Filter { host: Some(host.into()), ..Filter::default() }).await?;
            let now = anyhow::Context::context(now.items.first(), "it is not listed")?;
            let found = Vec::from_iter(now.problems.iter().map(|problem| &*problem.code));
            ensure!(found == codes && now.state == HostState::Up, "{now:?}");
            Ok(())
        })
        .await;
    }

    async fn assert_drains(&self, host: &str) {
        let drain = self.wait_for_drain(&self.drain(&[host]).await, DrainState::Done).await;
        assert!(drain.lost.is_empty() && drain.hosts[0].safe_to_reboot, "{drain:?}");
        assert!(self.guest_processes(Some(host)).is_empty());
    }

    async fn assert_shunned(&self, host: &str) {
        refused(self.api.create_guest(small("named")).await, Code::NoCapacity);
        for number in 0..3 {
            let guest = NewGuest { host: None, ..small(&format!("any-{number}")) };
            assert_ne!(self.create(guest).await.host, host);
        }
    }

    fn daemon(&self, node: &str) -> Pid {
        Pid::from_raw(self.node(node).unwrap().pid.unwrap() as i32).unwrap()
    }

    fn runtime_folder(&self, host: &str) -> PathBuf {
        let files = fs::read_dir(format!("/proc/{}/fd", self.daemon(host))).unwrap().flatten();
        let mut open = files.filter_map(|file| fs::read_link(file.path()).ok());
        open.find(|path| path.starts_with("/dev/shm") && path.is_dir()).unwrap()
    }

    fn limit(&self, node: &str, resource: Resource, most: u64) {
        let limit = Rlimit { current: Some(most), maximum: Some(most) };
        prlimit(Some(self.daemon(node)), resource, limit).unwrap();
    }
}

async fn restart_on_a_sick_disk_and_drain(how: &str) {
    let lab = lab_with_a_guest().await;
    let hold = lab.pause("g").await;
    let sickness = spoil(&lab, A, how);
    lab.bounce(FaultKind::Kill, A).await;
    lab.resume("g", hold.epoch).await;
    lab.until_problems(A, &["disk_failing"]).await;
    lab.assert_shunned(A).await;
    lab.assert_drains(A).await;
    lab.assert_runs("g").await;

    drop(sickness);
    lab.until_problems(A, &[]).await;
    lab.api.uncordon(A).await.unwrap();
    lab.move_to("g", A).await;
}

#[tokio::test]
async fn a_daemon_restarts_on_a_full_disk_says_so_and_is_drained() {
    restart_on_a_sick_disk_and_drain("full").await;
}

#[tokio::test]
async fn a_daemon_restarts_on_a_read_only_disk_says_so_and_is_drained() {
    restart_on_a_sick_disk_and_drain("read-only").await;
}

#[tokio::test]
async fn a_daemon_restarts_on_a_hung_disk_says_so_and_is_drained() {
    restart_on_a_sick_disk_and_drain("hung").await;
}

#[tokio::test]
async fn a_daemon_restarts_on_a_dead_disk_says_so_and_is_drained() {
    restart_on_a_sick_disk_and_drain("dead").await;
}

#[tokio::test]
async fn a_daemon_whose_folder_is_gone_and_cannot_be_made_is_drained() {
    let lab = lab_with_a_guest().await;
    let down = lab.fault(FaultKind::Wipe, A).await;
    fs::write(lab.node(A).unwrap().data_dir, "").unwrap();
    lab.recover(down).await;
    lab.until_problems(A, &["disk_failing"]).await;
    lab.assert_drains(A).await;
}

#[tokio::test]
async fn a_cordon_that_no_disk_has_makes_no_host_safe() {
    let lab = Lab::with(with_bad_disks).await;
    let [_sick, second, _third] = [A, B, C].map(|host| spoil(&lab, host, "full"));
    let order = NewDrain { hosts: vec![A.into()], ..NewDrain::default() };
    refused(lab.api.start_drain(order).await, Code::Unreachable);
    let id = lab.api.drains(Filter::default()).await.unwrap().items.remove(0).id;
    let blocked = lab.wait_for_drain(&id, DrainState::Blocked).await;
    assert!(blocked.blockers[0].reason.contains("has not stored its cordon"), "{blocked:?}");
    drop(second);
    lab.wait_for_drain(&id, DrainState::Done).await;

    // The ledger and the sick host both forget it, and the other host gives it back.
    let rebooted = lab.fault(FaultKind::PowerOff, A).await;
    let lost = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    lab.undo(rebooted).await.unwrap();
    lab.recover(lost).await;
    assert!(lab.host(A).await.cordoned);
}

#[tokio::test]
async fn a_rollout_hands_out_a_host_with_a_dead_disk_once() {
    let lab = lab_with_a_guest().await;
    let _dead = spoil(&lab, A, "dead");
    let id = lab.roll(rolling(&[A])).await;
    lab.next_in(&id, TurnState::Ready).await;
    eventually("it is handed out", async || Ok(lab.api.begin_patch(&id, A, "first").await?)).await;
    refused(lab.api.begin_patch(&id, A, "second").await, Code::AlreadyExists);
    lab.bounce(FaultKind::Kill, A).await;
    lab.api.finish_patch(&id, A, &ok()).await.unwrap();
    lab.until_rollout(&id, |rollout| rollout.state == RolloutState::Done).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_revocation_that_the_disk_never_took_outlives_the_daemon() {
    let lab = lab_with_a_guest().await;
    let _sick = spoil(&lab, A, "read-only");
    let scope = access::Scope::Admin;
    let new = NewToken::new("thief", scope);
    let issued = lab.api.create_token(new).await.unwrap();
    let problem = refused(lab.api.revoke_token(&issued.record.id).await, Code::Unreachable);
    assert!(problem.detail.contains(&format!("after a reboot: {A}.")), "{problem}");
    let config = ClientConfig { token: issued.token, ..lab.client_config().clone() };
    let api = vec![lab.node(A).unwrap().api];
    let thief = Client::new(&ClientConfig { api, ..config }).unwrap();
    lab.until_problems(A, &["disk_failing"]).await;
    eventually("the host has it in memory", async || {
        let notes = fs::read_to_string(lab.runtime_folder(A).join("notes.json"))?;
        ensure!(notes.contains(&format!("revoked/{}", issued.record.id)));
        Ok(())
    })
    .await;

    lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    let owner = lab.host_client(A).unwrap();
    eventually("it serves by itself", async || Ok(owner.guest("g").await?)).await;
    refused(thief.guest("g").await, Code::Unauthorized);
}

#[tokio::test]
async fn a_last_copy_that_cannot_be_saved_is_kept_and_blocks_the_drain_by_name() {
    let lab = lab_with_a_guest().await;
    let (_, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    let full = spoil(&lab, A, "full");
    lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    eventually("the host is retired", async || Ok(lab.api.retire(B).await?)).await;
    let id = lab.drain(&[A]).await;
    eventually("the blocker names the cause", async || {
        let drain = lab.api.drain(&id).await?;
        let names_it =
            |it: &Blocker| it.reason.contains("copy of g") && it.reason.contains("space");
        ensure!(
            drain.state == DrainState::Blocked && drain.blockers.iter().any(names_it),
            "{drain:?}"
        );
        Ok(())
    })
    .await;
    assert_eq!(lab.guest_processes(Some(A)).len(), 1);
    drop(full);
    lab.assert_lost("g").await;
    crate::recovery::recover(&lab, Recover::default()).await.unwrap();
    lab.wait_for_drain(&id, DrainState::Done).await;
}

#[tokio::test]
async fn failed_snapshots_whose_files_will_not_go_away_hold_up_no_pause() {
    let lab = Lab::with(|config| {
        with_bad_disks(config);
        // So that the daemon has one worker.
        config.host_memory = unit("1GiB");
    })
    .await;
    lab.create(small("g")).await;
    let _sick = ["full", "sluggish"].map(|how| spoil(&lab, A, how));
    for _ in 0..3 {
        let failure = lab.api.take_snapshot("g", Once::default()).await.unwrap_err();
        assert!(failure.detail.contains("No space left"), "{failure}");
        lab.resume("g", lab.pause("g").await.epoch).await;
    }
}

#[tokio::test]
async fn a_limit_on_file_size_fails_a_snapshot_and_not_the_daemon() {
    let lab = lab_with_a_guest().await;
    let daemon = lab.daemon(A);
    lab.limit(A, Resource::Fsize, 2 << 20);
    let failure = lab.api.take_snapshot("g", Once::default()).await.unwrap_err();
    assert!(failure.detail.contains("File too large"), "{failure}");
    lab.assert_drains(A).await;
    assert_eq!(lab.daemon(A), daemon);
}

#[tokio::test]
async fn a_host_stops_taking_guests_while_it_has_the_files_to_send_them_away() {
    let lab = Lab::start().await;
    lab.limit(A, Resource::Nofile, 128);
    let mut guests = 0;
    let refusal = loop {
        let guest = NewGuest { memory: unit("1MiB"), ..small(&format!("g{guests}")) };
        match lab.api.create_guest(guest).await {
            Ok(_) => guests += 1,
            Err(refusal) => break refusal,
        }
    };
    assert!(guests > 0 && refusal.detail.contains("open files"), "{guests}: {refusal}");
    lab.assert_drains(A).await;
    lab.until_problems(A, &[]).await;
}

#[tokio::test]
async fn a_host_that_cannot_start_a_process_fails_no_create_and_recovers() {
    let lab = Lab::start().await;
    let program = lab.log_of(A).with_file_name("program");
    let install = || fs::hard_link(PROGRAM, &program).unwrap();
    install();
    lab.fault(FaultKind::Kill, A).await;
    let _daemon = start(&program, &lab.node(A).unwrap().argv);
    eventually("it takes guests", async || Ok(lab.api.create_guest(small("g")).await?)).await;
    for host in [B, C] {
        lab.create(NewGuest { host: Some(host.into()), ..full(host, "16MiB") }).await;
    }
    fs::remove_file(&program).unwrap();

    assert_ne!(lab.create(NewGuest { host: None, ..small("first") }).await.host, A);
    lab.until_problems(A, &["cannot_start_guests"]).await;
    lab.assert_drains(A).await;
    install();
    lab.until_problems(A, &[]).await;
}

#[tokio::test]
async fn a_daemon_behind_a_blocked_log_is_drained_and_ends_when_told() {
    let lab = lab_with_a_guest().await;
    lab.fault(FaultKind::Kill, A).await;
    let (_unread, mut log) = std::io::pipe().unwrap();
    let room = rustix::pipe::fcntl_getpipe_size(&log).unwrap();
    std::io::Write::write_all(&mut log, &vec![0; room]).unwrap();
    let mut daemon = Command::new(PROGRAM);
    daemon.args(&lab.node(A).unwrap().argv[1..]).stdout(log.try_clone().unwrap()).stderr(log);
    let mut daemon = daemon.kill_on_drop(true).spawn().unwrap();
    lab.assert_drains(A).await;
    kill_process(Pid::from_raw(daemon.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(patiently("its end", daemon.wait()).await.unwrap().success());
}

#[tokio::test]
async fn a_lone_controller_that_restarts_on_a_read_only_disk_serves_commands() {
    let lab = lab_with_a_guest().await;
    let hold = lab.pause("g").await;
    let down = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let sickness = spoil(&lab, CONTROLLER, "read-only");
    lab.undo(down).await.unwrap();
    eventually("it has read the ledger", async || Ok(lab.api.guest("g").await?)).await;
    lab.resume("g", hold.epoch).await;
    assert!(lab.api.migrate(moving("g", B)).await.unwrap_err().retryable);
    drop(sickness);
    let moved = eventually("it writes", async || Ok(lab.api.migrate(moving("g", B)).await?)).await;
    lab.assert_commits(&moved.id).await;
}

#[tokio::test]
async fn a_host_that_reaches_no_controller_says_so_when_asked_and_blocks_its_drain() {
    let lab = lab_with_a_guest().await;
    lab.fault(FaultKind::Wipe, A).await;
    let _daemon = lab.start_misdirected(A);
    lab.until_problems(A, &["no_controller"]).await;
    lab.assert_shunned(A).await;
    let drain = lab.wait_for_drain(&lab.drain(&[A]).await, DrainState::Blocked).await;
    assert!(drain.blockers[0].reason.contains("reaches no controller"), "{drain:?}");
}

#[tokio::test]
async fn a_daemon_remembers_its_controller_when_its_settings_name_none_that_lives() {
    let lab = lab_with_a_guest().await;
    let notes = lab.node(A).unwrap().data_dir.join("notes.json");
    eventually("it has noted its controller", async || {
        ensure!(fs::read_to_string(&notes)?.contains(r#""controllers":[""#));
        Ok(())
    })
    .await;
    lab.fault(FaultKind::Kill, A).await;
    let _daemon = lab.start_misdirected(A);
    lab.assert_drains(A).await;
}

#[tokio::test]
async fn a_guest_shows_its_build_and_a_drain_renews_it() {
    let lab = Lab::start().await;
    let current = lab.create(NewGuest { host: Some(B.into()), ..small("new") }).await;
    assert!(!current.outdated);
    // Another build: the same program, with another id from its linker.
    let id = current.build.as_ref().unwrap().split_once('+').unwrap().1;
    let id = u32::from_str_radix(id, 16).unwrap().to_be_bytes();
    let mut bytes = fs::read(PROGRAM).unwrap();
    let at = bytes.windows(4).position(|bytes| bytes == id).unwrap();
    bytes[at] ^= 1;
    let older = lab.log_of(A).with_file_name("older");
    fs::write(older.with_extension("bytes"), bytes).unwrap();
    // A file that this process has written could still be open in a child of another test.
    let mut install = std::process::Command::new("install");
    assert!(install.args([&older.with_extension("bytes"), &older]).status().unwrap().success());

    let down = lab.fault(FaultKind::Kill, A).await;
    let mut daemon = start(&older, &lab.node(A).unwrap().argv);
    eventually("it takes guests", async || Ok(lab.api.create_guest(small("g")).await?)).await;
    daemon.kill().await.unwrap();
    lab.recover(down).await;
    let old = lab.show("g").await;
    assert!(old.outdated && old.build.is_some() && old.build != current.build, "{old:?}");
    assert!(lab.cli("guest show g").await.done().contains("a move renews it"));
    lab.assert_drains(A).await;
    let renewed = lab.show("g").await;
    assert_eq!((renewed.outdated, renewed.build), (false, current.build));
}

#[tokio::test]
async fn a_host_without_a_name_server_sends_its_guests_to_a_host_that_has_only_a_name() {
    let lab = Lab::with(|config| {
        config.hosts = 2;
        preload(config, "dead_names");
        config.env.push(("DEAD_NAMES_OF", A.into()));
    })
    .await;
    lab.create(small("g")).await;
    lab.fault(FaultKind::Kill, B).await;
    let mut argv = lab.node(B).unwrap().argv;
    let at = argv.iter().position(|word| word == "--advertise").unwrap() + 1;
    let listen: std::net::SocketAddrV4 = argv[at].parse().unwrap();
    // Only getaddrinfo reads an address in this form, so it serves as a name that needs no server.
    let name = format!("{:#x}", listen.ip().to_bits());
    argv[at] = format!("{name}:{}", listen.port());
    let _daemon = start(PROGRAM.as_ref(), &argv);
    eventually("the name is on record", async || {
        ensure!(lab.host(B).await.api.contains(&name));
        Ok(())
    })
    .await;
    lab.move_to("g", B).await;
}

#[tokio::test]
async fn a_daemon_that_can_start_no_thread_fails_a_snapshot_and_sends_its_guest_away() {
    let lab = Lab::with(|config| {
        preload(config, "no_threads");
        config.env.push(("NO_THREADS", config.dir.join("logs/no-threads").into()));
    })
    .await;
    lab.create(small("g")).await;
    // So that no thread is left over from the create.
    lab.bounce(FaultKind::Kill, A).await;
    fs::write(lab.log_of(A).with_file_name("no-threads"), "").unwrap();
    eventually("its idle threads have ended", async || {
        let daemon = procfs::process::Process::new(lab.node(A)?.pid.unwrap() as i32)?;
        daemon.tasks()?.try_for_each(|thread| {
            anyhow::ensure!(thread?.stat()?.comm != "blocking");
            Ok(())
        })
    })
    .await;
    let failure = lab.api.take_snapshot("g", Once::default()).await.unwrap_err();
    assert!(failure.detail.contains("cannot start a thread"), "{failure}");
    lab.resume("g", lab.pause("g").await.epoch).await;
    lab.until_problems(A, &["disk_failing"]).await;

    // The destination needs threads, and a daemon that the lab does not start has them.
    lab.fault(FaultKind::Kill, B).await;
    let _daemon = start(PROGRAM.as_ref(), &lab.node(B).unwrap().argv);
    lab.api.cordon(C).await.unwrap();
    lab.assert_drains(A).await;
}

#[tokio::test]
async fn a_withdrawal_that_the_disk_never_took_is_sent_by_the_next_daemon() {
    let lab = lab_with_a_guest().await;
    let (_full, folder) = (spoil(&lab, A, "full"), lab.runtime_folder(A));
    let is_owed = || {
        let mut files = fs::read_dir(&folder).unwrap().flatten();
        files.any(|file| file.path().extension().is_some_and(|it| it == "withdrawal"))
    };
    let frozen = lab.process_of("g").await;
    Process::freeze_all(&[frozen]).unwrap();
    refused(lab.host_client(A).unwrap().pause("g", forever()).await, Code::Unreachable);
    eventually("it is in memory", async || {
        ensure!(is_owed());
        Ok(())
    })
    .await;
    let down = lab.fault(FaultKind::Kill, A).await;
    frozen.thaw();
    assert!(is_owed());
    lab.recover(down).await;
    eventually("the guest has confirmed it", async || {
        ensure!(!is_owed());
        Ok(())
    })
    .await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_daemon_reads_none_of_its_many_snapshots_before_it_serves() {
    const SNAPSHOTS: u64 = 20_000;
    let lab = lab_with_a_guest().await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let folder = lab.node(A).unwrap().data_dir;
    for number in 0..SNAPSHOTS {
        fs::hard_link(&snapshot.path, folder.join(format!("{A}.copy.{number}.snapshot"))).unwrap();
    }
    lab.bounce(FaultKind::Kill, A).await;
    lab.assert_runs("g").await;
    let daemon = procfs::process::Process::new(lab.daemon(A).as_raw_pid()).unwrap();
    assert!(daemon.io().unwrap().rchar < SNAPSHOTS * 1024);
    let page = Filter { limit: Some(10), ..Filter::default() };
    assert_eq!(lab.api.snapshots(page).await.unwrap().items.len(), 10);
    lab.assert_drains(A).await;
}
