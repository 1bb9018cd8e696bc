//! A patch runs only inside its host's turn.

mod checks;
mod leaving;

use std::ops::ControlFlow;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Notify;

use crate::harness::*;
use crate::rollouts::{patch_script, rolling};

async fn word_in(file: &Path) -> String {
    eventually("the command has begun", async || {
        let text = std::fs::read_to_string(file)?;
        ensure!(text.ends_with('\n'));
        Ok(text.trim().to_owned())
    })
    .await
}

fn is_alive(pid: &str) -> bool {
    let process = procfs::process::Process::new(pid.parse().unwrap());
    process.and_then(|it| it.stat()).is_ok_and(|stat| stat.state != 'Z')
}

#[tokio::test]
async fn a_patch_that_overruns_is_ended_with_all_that_it_started() {
    let (lab, dir) = (Lab::start().await, scratch());
    let body = "(setsid sh -c 'echo $$ > orphan; exec sleep 30' >/dev/null 2>&1 &)
        timeout 30 sh -c 'echo $$ > step; exec sleep 30' >/dev/null 2>&1; exit";
    let script = patch_script(dir.path(), body);
    let line = format!("rollout start {A} --patch-timeout 3s -- {}", script.display());
    lab.cli(&line).await.assert_fails(1, A);
    for name in ["orphan", "step"] {
        let pid = word_in(&dir.path().join(name)).await;
        assert!(!is_alive(&pid), "the {name} has outlived the patch's timeout");
    }
}

#[derive(PartialEq)]
enum Stray {
    Step,
    IdleServer,
    ServerInUse,
}

/// Whether a process that has left its group and cleared its environment outlives the timeout.
async fn outlives_the_timeout(stray: Stray) -> bool {
    let (lab, dir) = (Lab::start().await, scratch());
    let listen = r#"$s = IO::Socket::UNIX->new(Local => "socket", Listen => 1) or die;"#;
    let body = format!(
        r#"(setsid env -i /usr/bin/perl -MIO::Socket::UNIX -e '{}
            $| = 1; print "$$\n"; $c = $s && $s->accept; sleep 100' >cut 2>/dev/null &)
        exec sleep 100"#,
        if stray == Stray::Step { "" } else { listen }
    );
    let script = patch_script(dir.path(), &body);
    let line = format!("rollout start {A} --patch-timeout 5s -- {}", script.display());
    let connect = async {
        let pid = word_in(&dir.path().join("cut")).await;
        let socket = dir.path().join("socket");
        (pid, (stray == Stray::ServerInUse).then(|| UnixStream::connect(socket).unwrap()))
    };
    let (ran, (pid, _client)) = tokio::join!(lab.cli(&line), connect);
    ran.assert_fails(1, A);
    is_alive(&pid)
        && kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), Signal::KILL).is_ok()
}

/// Such as ssh's shared connection, which drops its environment when it detaches.
#[tokio::test]
async fn a_patch_that_overruns_leaves_a_daemon_that_has_cut_all_ties() {
    let is_spared = outlives_the_timeout(Stray::ServerInUse).await;
    assert!(is_spared, "the timeout has ended what other patches share");
}

#[tokio::test]
async fn a_patch_that_overruns_is_ended_with_a_step_that_has_cut_all_ties() {
    assert!(!outlives_the_timeout(Stray::Step).await, "it has outlived the patch's timeout");
}

#[tokio::test]
async fn a_patch_that_overruns_is_ended_with_a_detached_step_that_listens_on_a_socket() {
    assert!(!outlives_the_timeout(Stray::IdleServer).await, "it has outlived the patch's timeout");
}

/// Nothing tells this step from the shared connection above, which a fix must let a patch declare.
#[tokio::test]
#[should_panic(expected = "has outlived the patch's timeout")]
async fn a_patch_that_overruns_is_ended_with_a_detached_step_that_has_a_client() {
    assert!(!outlives_the_timeout(Stray::ServerInUse).await, "it has outlived the patch's timeout");
}

#[tokio::test]
async fn a_patch_does_not_inherit_the_orphans_of_its_steps() {
    let (lab, dir) = (Lab::start().await, scratch());
    let body = "(sleep 30 >/dev/null 2>&1 & echo $! > orphan); orphan=$(cat orphan)
        parent=$(cut -d' ' -f4 /proc/$orphan/stat); kill $orphan; [ $parent != $$ ]";
    let script = patch_script(dir.path(), body);
    lab.cli(&format!("rollout start {A} -- {}", script.display())).await.done();
}

#[tokio::test]
async fn a_patch_goes_on_when_an_interrupt_ends_the_reader_of_its_output() {
    let (lab, dir) = (Lab::start().await, scratch());
    let body = "echo > begun; until [ -e go ]; do sleep 0.02; done; seq 100000 && echo > finished";
    let line = format!("rollout start {A} -- {}", patch_script(dir.path(), body).display());
    let mut runner = lab.command(&line).spawn().unwrap();
    word_in(&dir.path().join("begun")).await;
    kill_process(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    drop(runner.stderr.take());
    std::fs::write(dir.path().join("go"), "").unwrap();
    patiently("the runner", runner.wait()).await.unwrap();
    assert!(dir.path().join("finished").exists(), "the patch was cut off");
}

/// Has the controller die between the look that finds a host ready and the call that takes it.
struct Unlucky {
    controller: Pid,
    has_struck: AtomicBool,
    struck: Notify,
    patches: AtomicUsize,
}

impl Unlucky {
    fn new(lab: &Lab) -> Self {
        let controller = Pid::from_raw(lab.node(CONTROLLER).unwrap().pid.unwrap() as i32).unwrap();
        Self { controller, has_struck: false.into(), struck: Notify::new(), patches: 0.into() }
    }
}

impl Patcher for Unlucky {
    async fn patch(&self, _: &str, _: tokio::time::Instant) -> Result<(), String> {
        self.patches.fetch_add(1, SeqCst);
        Ok(())
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        if rollout.hosts[0].state == TurnState::Ready && !self.has_struck.swap(true, SeqCst) {
            kill_process(self.controller, Signal::STOP).unwrap();
            self.struck.notify_one();
        }
        match rollout.state {
            RolloutState::Running | RolloutState::Blocked => ControlFlow::Continue(()),
            _ => ControlFlow::Break(()),
        }
    }
}

#[tokio::test]
async fn a_runner_takes_a_ready_host_after_an_outage_longer_than_the_patch_timeout() {
    let lab = Lab::start().await;
    let id = lab.roll(NewRollout { patch_timeout: Some(unit("3s")), ..rolling(&[A]) }).await;
    let runner = Unlucky::new(&lab);
    let outage = async {
        runner.struck.notified().await;
        let fault = lab.fault(FaultKind::Kill, CONTROLLER).await;
        sleep(Duration::from_secs(5)).await;
        lab.recover(fault).await;
    };
    let run = lab.api.run_rollout(&id, &runner, PATIENCE, std::future::pending());
    tokio::join!(patiently("the runner", run), outage).0.unwrap();
    assert_eq!(runner.patches.load(SeqCst), 1);
}

/// Its patch succeeds, and the controller dies before it hears of that.
struct Unheard(Unlucky);

impl Patcher for Unheard {
    async fn patch(&self, _: &str, _: tokio::time::Instant) -> Result<(), String> {
        kill_process(self.0.controller, Signal::STOP).unwrap();
        self.0.struck.notify_one();
        Ok(())
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        self.0.has_struck.store(true, SeqCst);
        self.0.look(rollout)
    }
}

#[tokio::test]
async fn a_runner_reports_a_patch_after_an_outage_longer_than_the_patch_timeout() {
    let lab = Lab::start().await;
    let id = lab.roll(NewRollout { patch_timeout: Some(unit("8s")), ..rolling(&[A]) }).await;
    let runner = Unheard(Unlucky::new(&lab));
    let outage = async {
        runner.0.struck.notified().await;
        let fault = lab.fault(FaultKind::Kill, CONTROLLER).await;
        sleep(Duration::from_secs(10)).await;
        lab.recover(fault).await;
    };
    let run = lab.api.run_rollout(&id, &runner, PATIENCE * 2, std::future::pending());
    tokio::join!(run, outage).0.unwrap();
    assert_eq!(lab.api.rollout(&id).await.unwrap().hosts[0].state, TurnState::Done);
}

#[tokio::test]
async fn a_patch_is_ended_in_time_while_nobody_reads_the_runners_output() {
    let (lab, dir) = (Lab::start().await, scratch());
    // The runner has news of one host while the other's patch has filled the pipe.
    let body = format!(
        "[ $STILLPOINT_HOST = {A} ] || exec sleep 3
        head -c 1000000 /dev/zero & echo $$ > step; exec sleep 300"
    );
    let script = patch_script(dir.path(), &body);
    let options = "--json --max-hosts-down 2 --patch-timeout 6s";
    let line = format!("rollout start {A} {B} {options} -- {}", script.display());
    let _runner = lab.command(&line).kill_on_drop(true).spawn().unwrap();
    let pid = word_in(&dir.path().join("step")).await;
    eventually("the patch has been ended", async || {
        ensure!(!is_alive(&pid));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_patch_is_ended_in_time_after_ctrl_z() {
    let (lab, dir) = (Lab::start().await, scratch());
    let script = patch_script(dir.path(), "echo $$ > step; exec sleep 300");
    let line = format!("rollout start {A} --patch-timeout 3s -- {}", script.display());
    // As under a shell. The kernel stops no orphaned group.
    let runner = lab.command(&line).process_group(0).kill_on_drop(true).spawn().unwrap();
    let pid = word_in(&dir.path().join("step")).await;
    kill_process(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), Signal::TSTP).unwrap();
    eventually("the patch has been ended", async || {
        ensure!(!is_alive(&pid));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn no_patch_begins_after_the_runner_is_stopped() {
    let lab = Lab::start().await;
    let id = lab.roll(rolling(&[A])).await;
    let (runner, stop) = (Unlucky::new(&lab), Notify::new());
    let outage = async {
        runner.struck.notified().await;
        let fault = lab.fault(FaultKind::Kill, CONTROLLER).await;
        stop.notify_one();
        lab.recover(fault).await;
    };
    let run = lab.api.run_rollout(&id, &runner, PATIENCE, stop.notified());
    tokio::join!(patiently("the runner", run), outage).0.unwrap();
    assert_eq!(runner.patches.load(SeqCst), 0);
}

#[tokio::test]
async fn a_repeated_begin_leaves_only_what_remains_of_the_turn_and_nothing_after_the_window() {
    let lab = Lab::start().await;
    let new = NewRollout {
        patch_timeout: Some(unit("10m")),
        until: Some(serde_json::from_value("6s".into()).unwrap()),
        ..rolling(&[A])
    };
    let id = lab.roll(new).await;
    let left = async || -> anyhow::Result<Option<f64>> {
        let answer = serde_json::to_value(lab.api.begin_patch(&id, A, "lost").await?)?;
        Ok(answer["patch_left_s"].as_f64())
    };
    eventually("it is handed out", async || left().await).await;
    sleep(A_WHILE).await;
    let repeated = left().await.unwrap().expect("the answer says how long a patch may take");
    assert!(repeated <= 600.0 - A_WHILE.as_secs_f64(), "{repeated}");
    eventually("the window has ended", async || {
        ensure!(left().await? == Some(0.0));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn the_echo_of_a_signal_does_not_kill_a_patch() {
    let (lab, dir) = (Lab::start().await, scratch());
    let body = "echo > begun; until [ -e go ]; do sleep 0.02; done; sleep 0.3; echo > finished";
    let line = format!("rollout start {A} -- {}", patch_script(dir.path(), body).display());
    let mut runner = lab.command(&line).spawn().unwrap();
    word_in(&dir.path().join("begun")).await;
    let process = Process::find(runner.id().unwrap()).unwrap();
    process.signal(Signal::TERM);
    let mut lines = BufReader::new(runner.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("Interrupt again") {}
    process.signal(Signal::TERM);
    std::fs::write(dir.path().join("go"), "").unwrap();
    patiently("the runner", runner.wait()).await.unwrap();
    assert!(dir.path().join("finished").exists(), "the patch was cut off");
}

#[tokio::test]
async fn the_services_runner_sits_out_a_pause_and_is_not_restarted_once_its_rollout_is_over() {
    let unit = include_str!("../../../packaging/systemd/stillpoint-rollout@.service");
    let setting = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    let lab = Lab::start().await;
    let id = lab.cli(&format!("rollout start {A} {B} --detach")).await.done().to_owned();
    lab.cli(&format!("rollout pause {id}")).await.done();
    let line = setting("ExecStart=/usr/bin/stillpoint ").replace("/etc/stillpoint/patch", "false");
    let runner = lab.command(&line.replace("%i", &id)).spawn().unwrap();
    sleep(Duration::from_secs(1)).await;
    lab.cli(&format!("rollout resume {id}")).await.done();
    eventually("its patch has failed", async || {
        ensure!(lab.api.rollout(&id).await?.state == RolloutState::Halted);
        Ok(())
    })
    .await;
    lab.cli(&format!("rollout cancel {id}")).await.done();
    let unknown = line.replace("%i", &"1".repeat(id.len()));
    for ran in [finish(runner).await, lab.cli(&unknown).await] {
        let mut last = setting("RestartPreventExitStatus=").split(' ');
        assert!(last.any(|code| code == ran.code.to_string()), "{ran:?}");
    }
}
