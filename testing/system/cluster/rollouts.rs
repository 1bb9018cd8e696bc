//! Rollouts, through the API and the command line.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use stillpoint_api::RolloutState::{Blocked, Cancelled, Halted, Paused};
use stillpoint_api::TurnState::*;

use crate::harness::*;

pub fn rolling(hosts: &[&str]) -> NewRollout {
    NewRollout { hosts: hosts.iter().map(|it| it.to_string()).collect(), ..NewRollout::default() }
}

pub fn ok() -> Finish {
    Finish::new(Ok(()))
}

/// Writes `patch-and-reboot`, which first adds its host to the file `ran` beside it.
pub fn patch_script(dir: &Path, body: &str) -> PathBuf {
    let path = dir.join("patch-and-reboot");
    let text = format!("#!/bin/sh\ncd {dir:?}\necho \"$STILLPOINT_HOST\" >> ran\n{body}\n");
    std::fs::write(&path, text).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o755)).unwrap();
    path
}

pub fn ran_in(dir: &Path) -> Vec<String> {
    std::fs::read_to_string(dir.join("ran")).unwrap_or_default().lines().map(Into::into).collect()
}

impl Lab {
    /// Puts two guests on each of the hosts.
    pub async fn settle(&self, hosts: &[&str]) {
        for (host, index) in hosts.iter().flat_map(|host| [(host, 0), (host, 1)]) {
            let guest = small(&format!("{host}-{index}"));
            self.create(NewGuest { host: Some(host.to_string()), ..guest }).await;
        }
    }

    pub async fn roll(&self, new: NewRollout) -> String {
        self.api.start_rollout(new).await.unwrap().id
    }

    pub async fn until_rollout(&self, id: &str, test: impl Fn(&Rollout) -> bool) -> Rollout {
        eventually("the rollout gets there", async || {
            let rollout = self.api.rollout(id).await?;
            ensure!(test(&rollout), "{rollout:?}");
            Ok(rollout)
        })
        .await
    }

    pub async fn next_in(&self, id: &str, state: TurnState) -> String {
        let rollout = self.until_rollout(id, |it| it.hosts_in(state).next().is_some()).await;
        rollout.hosts_in(state).next().unwrap().name.clone()
    }

    /// Takes the next host that is ready, and checks that it is empty.
    pub async fn take_next(&self, id: &str) -> String {
        let host = self.next_in(id, Ready).await;
        self.api.begin_patch(id, &host, "first").await.unwrap();
        assert!(self.guest_processes(Some(&host)).is_empty());
        host
    }

    pub async fn patch_next(&self, id: &str) -> String {
        let host = self.take_next(id).await;
        assert_eq!(self.api.finish_patch(id, &host, &ok()).await.unwrap().state, Done);
        host
    }

    pub async fn cordoned(&self) -> Result<Vec<String>> {
        let filter = Filter { state: Some("cordoned".into()), ..Filter::default() };
        Ok(self.api.hosts(filter).await?.items.into_iter().map(|host| host.name).collect())
    }
}

#[tokio::test]
async fn a_host_is_handed_out_once_and_returns_only_with_its_daemon() {
    let lab = Lab::start().await;
    lab.settle(&[A, B]).await;
    let new = NewRollout { request_id: Some("tonight".into()), ..rolling(&[A, B]) };
    let id = lab.roll(new.clone()).await;
    assert_eq!(lab.roll(new).await, id);
    refused(lab.api.start_rollout(rolling(&[B, C])).await, Code::AlreadyExists);
    assert!(lab.api.drains(Filter::default()).await.unwrap().items.is_empty());

    let first = lab.next_in(&id, Ready).await;
    let second = if first == A { B } else { A };
    refused(lab.api.begin_patch(&id, second, "early").await, Code::NotReady);
    refused(lab.api.finish_patch(&id, &first, &ok()).await, Code::NotReady);
    refused(lab.api.begin_patch(&id, C, "stray").await, Code::NotFound);
    let requests = Vec::from_iter((0..16).map(|number| format!("runner-{number}")));
    let tries = requests.iter().map(|request| lab.api.begin_patch(&id, &first, request));
    let answers = futures_util::future::join_all(tries).await;
    assert_eq!(answers.iter().flatten().count(), 1, "{answers:?}");
    let winner = &requests[answers.iter().position(Result::is_ok).unwrap()];
    assert_eq!(lab.api.begin_patch(&id, &first, winner).await.unwrap().state, Patching);

    // The same token's plain uncordon is not meant for the rollout's cordon.
    lab.api.cordon(&first).await.unwrap();
    assert_eq!(lab.api.uncordon(&first).await.unwrap().cordons.len(), 1);

    let down = lab.fault(FaultKind::Kill, &first).await;
    assert_eq!(lab.api.finish_patch(&id, &first, &ok()).await.unwrap().state, Patching);
    sleep(10 * A_WHILE).await;
    assert_eq!(lab.cordoned().await.unwrap(), [&*first]);
    lab.recover(down).await;
    assert_eq!(lab.next_in(&id, Done).await, first);
    refused(lab.api.begin_patch(&id, &first, winner).await, Code::TooLate);

    let other = lab.api.cordon(second).await.unwrap().cordon;
    assert_eq!(lab.patch_next(&id).await, second);
    assert_eq!(Vec::from_iter(lab.host(second).await.cordons.iter().map(|it| &it.id)), [&other]);
    let rollout = lab.until_rollout(&id, |it| it.state == RolloutState::Done).await;
    assert_eq!(rollout.moved_guests, 4, "no guest goes to a host that waits");
}

#[tokio::test]
async fn failed_hosts_stay_down_and_halt_the_rollout() {
    let lab = Lab::with(|config| config.hosts = 4).await;
    let patch_timeout = Some(unit("2s"));
    let id = lab.roll(NewRollout { patch_timeout, ..rolling(&[A, B, C]) }).await;
    let late = lab.take_next(&id).await;
    assert_eq!(lab.next_in(&id, Failed).await, late);
    assert_eq!(lab.api.rollout(&id).await.unwrap().state, Halted);
    refused(lab.api.finish_patch(&id, &late, &ok()).await, Code::TooLate);
    refused(lab.api.resume_rollout(&id, ResumeRollout::default()).await, Code::Invalid);

    let resume = ResumeRollout { max_failures: Some(1), ..ResumeRollout::default() };
    let detail = lab.api.resume_rollout(&id, resume).await.unwrap().detail.unwrap();
    assert!(detail.contains("hold all its turns"), "{detail}");
    lab.cli(&format!("rollout resume {id}")).await.assert_fails(1, "hold all its turns");
    sleep(10 * A_WHILE).await;
    assert_eq!(lab.cordoned().await.unwrap(), [&*late]);

    lab.cli(&format!("rollout finish {id} {late} --ok --force")).await.done();
    lab.patch_next(&id).await;
    let last = lab.take_next(&id).await;
    lab.cli(&format!("rollout finish {id} {last} --failed no-boot")).await.done();
    lab.until_rollout(&id, |it| it.state == RolloutState::Done).await;
    assert_eq!(lab.cordoned().await.unwrap(), [&*last]);
    lab.cli(&format!("rollout report {id}")).await.assert_fails(1, "is failed: no-boot");
    assert!(!lab.api.uncordon(&last).await.unwrap().cordoned);
}

#[tokio::test]
async fn a_pause_or_a_cancel_takes_back_the_turns_that_were_not_handed_out() {
    let lab = Lab::start().await;
    lab.settle(&[A, B]).await;
    let id = lab.roll(NewRollout { max_hosts_down: Some(2), ..rolling(&[A, B]) }).await;
    let taken = lab.take_next(&id).await;
    let other = lab.next_in(&id, Ready).await;
    assert_eq!(lab.api.pause_rollout(&id).await.unwrap().state, Paused);
    refused(lab.api.begin_patch(&id, &other, "late").await, Code::NotReady);
    assert_eq!(lab.next_in(&id, Waiting).await, other);
    assert_eq!(lab.cordoned().await.unwrap(), [&*taken]);

    let resume = ResumeRollout { request_id: Some("go".into()), ..ResumeRollout::default() };
    lab.api.resume_rollout(&id, resume.clone()).await.unwrap();
    assert_eq!(lab.next_in(&id, Ready).await, other);
    lab.api.pause_rollout(&id).await.unwrap();
    assert_eq!(lab.api.resume_rollout(&id, resume).await.unwrap().state, Paused, "a late repeat");

    assert_eq!(lab.api.cancel_rollout(&id).await.unwrap().state, Cancelled);
    let next = lab.roll(rolling(&[&taken])).await;
    let blocked = lab.until_rollout(&next, |it| it.state == Blocked).await;
    assert!(blocked.blockers[0].reason.contains("is patching it"), "{blocked:?}");
    assert_eq!(lab.api.finish_patch(&id, &taken, &ok()).await.unwrap().state, Done);
    assert_eq!(lab.patch_next(&next).await, taken);
    assert!(lab.cordoned().await.unwrap().is_empty());
}

#[tokio::test]
async fn no_host_begins_that_cannot_be_emptied_within_the_window() {
    let lab = Lab::with(|config| config.link = unit("1MiB/s")).await;
    lab.create(NewGuest { memory: unit("128MiB"), workload: idle(), ..small("large") }).await;
    let until = |text: &str| Some(Until::Text(text.into()));
    let past = NewRollout { until: Some(Until::Seconds(1.0)), ..rolling(&[A]) };
    refused(lab.api.start_rollout(past).await, Code::Invalid);
    let id = lab.roll(NewRollout { until: until("60s"), ..rolling(&[A, B]) }).await;
    assert_eq!(lab.patch_next(&id).await, B);
    let paused = lab.until_rollout(&id, |it| it.state == Paused).await;
    assert!(paused.detail.unwrap().contains("window"));
    assert!(lab.api.migrations(Filter::default()).await.unwrap().items.is_empty());

    let resume = ResumeRollout { until: until("1h"), ..ResumeRollout::default() };
    lab.api.resume_rollout(&id, resume).await.unwrap();
    assert_eq!(lab.patch_next(&id).await, A);
}

/// Nearly all zeros, so that it moves much sooner than its size suggests.
fn idle() -> Workload {
    Workload { fill: 0.001, write_rate: unit("0B/s"), ..Workload::default() }
}

#[tokio::test]
async fn a_host_whose_guest_has_no_place_waits_and_takes_no_turn() {
    let lab = Lab::with(|config| config.host_memory = unit("64MiB")).await;
    lab.create(full("large", "60MiB")).await;
    for host in [B, C] {
        lab.create(NewGuest { host: Some(host.into()), ..full(host, "8MiB") }).await;
    }
    lab.api.cordon(C).await.unwrap();
    let dry = lab.cli(&format!("rollout start {A} --dry-run --json")).await;
    dry.assert_fails(1, "would be blocked");
    assert_eq!(dry.json()["blockers"][0]["guest"], "large");

    let id = lab.roll(rolling(&[A, C])).await;
    assert_eq!(lab.patch_next(&id).await, C);
    let blocked = lab.until_rollout(&id, |it| it.state == Blocked).await;
    assert_eq!((blocked.hosts[0].state, &*blocked.blockers[0].guest), (Waiting, "large"));
    assert!(!lab.host(A).await.cordoned);
    lab.api.uncordon(C).await.unwrap();
    assert_eq!(lab.patch_next(&id).await, A);
}

#[tokio::test]
async fn a_host_that_gets_stuck_gives_its_turn_to_another() {
    let lab = Lab::with(|config| config.hosts = 4).await;
    lab.settle(&[A, B]).await;
    let trap = lab.trap(Step::Copying, |_| true).unwrap();
    let id = lab.roll(NewRollout { max_in_flight: Some(1), ..rolling(&[A, B]) }).await;
    let reached = patiently("the first move", trap.sprung()).await;
    let (stuck, moving) = (reached.attempt.ticket.from.clone(), &reached.attempt.guest.name);
    let stays = format!("{stuck}-{}", u8::from(moving.ends_with("-0")));
    let pin = |pinned| GuestChange { pinned: Some(Some(pinned)), ..GuestChange::default() };
    lab.api.change_guest(&stays, pin(true)).await.unwrap();
    drop(reached);

    assert_ne!(lab.patch_next(&id).await, stuck);
    let blocked = lab.until_rollout(&id, |it| it.state == Blocked).await;
    assert!(blocked.blockers[0].guest == stays && blocked.blockers[0].reason.contains("pinned"));
    assert!(lab.cordoned().await.unwrap().is_empty());
    lab.api.change_guest(&stays, pin(false)).await.unwrap();
    assert_eq!(lab.patch_next(&id).await, stuck);
}

#[tokio::test]
async fn a_dry_run_counts_on_the_hosts_that_return() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (4, unit("64MiB"))).await;
    for host in [A, B, C] {
        lab.create(NewGuest { host: Some(host.into()), ..full(host, "40MiB") }).await;
    }
    let line = format!("rollout start {A} {B} {C} --max-hosts-down 3 --dry-run --patch-time 1m");
    let plan = lab.cli(&format!("{line} --json")).await.json();
    assert_eq!(plan["waves"].as_array().unwrap().len(), 3, "room allows one at a time: {plan}");
    assert_eq!((&plan["state"], &plan["moved_guests"]), (&"done".into(), &3.into()));
    assert!((180.0..200.0).contains(&plan["time_left_s"].as_f64().unwrap()), "{plan}");
    assert!(lab.cli(&format!("{line} --until 90s")).await.done().contains("2 of 3 hosts fit"));
    assert!(lab.api.rollouts(Filter::default()).await.unwrap().items.is_empty());
    assert!(lab.cordoned().await.unwrap().is_empty());
}

#[tokio::test]
async fn an_interrupted_runner_finishes_its_hosts_and_another_goes_on() {
    let (lab, dir) = (Lab::start().await, scratch());
    lab.settle(&[A, B]).await;
    lab.cli(&format!("rollout start {A} -- ./misspelt")).await.assert_fails(2, "misspelt");
    assert!(lab.api.rollouts(Filter::default()).await.unwrap().items.is_empty());

    let script = patch_script(dir.path(), "until [ -e go ]; do sleep 0.02; done");
    let script = script.display();
    let id = lab.cli(&format!("rollout start {A} {B} --detach")).await.done().to_owned();
    let line = format!("rollout run {id} -- {script}");
    let mut runner = lab.command(&line).process_group(0).spawn().unwrap();
    eventually("the command runs", async || ran_in(dir.path()).pop().context("not yet")).await;
    // As a terminal does.
    kill_process_group(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    sleep(5 * A_WHILE).await;
    assert!(runner.try_wait().unwrap().is_none());
    std::fs::write(dir.path().join("go"), "").unwrap();
    let first = finish(runner).await;
    first.assert_fails(1, &format!("rollout run {id}"));
    assert_eq!(first.stdout, format!("{} is done\n", ran_in(dir.path())[0]));

    assert_eq!(lab.cli(&line).await.done().lines().count(), 2);
    assert_eq!(ran_in(dir.path()).len(), 2);
}

#[tokio::test]
async fn a_command_that_fails_or_overruns_fails_its_host() {
    let (lab, dir) = (Lab::start().await, scratch());
    let body = format!("[ $STILLPOINT_HOST = {A} ] && exit 7\nsleep 600 & echo $! > pid; wait");
    let script = patch_script(dir.path(), &body);
    let options = "--max-hosts-down 2 --max-failures 2 --patch-timeout 2s";
    let ran = lab.cli(&format!("rollout start {A} {B} {options} -- {}", script.display())).await;
    ran.assert_fails(1, &format!("{A} is failed: its command ended with exit status: 7"));
    ran.assert_fails(1, &format!("{B} is failed"));
    let pid = std::fs::read_to_string(dir.path().join("pid")).unwrap();
    let command_line = std::fs::read(format!("/proc/{}/cmdline", pid.trim())).unwrap_or_default();
    assert!(command_line.is_empty(), "what the command started lives on");
    assert_eq!(lab.cordoned().await.unwrap(), [A, B]);
}

#[tokio::test]
async fn the_commands_of_the_patch_night_page_work() {
    let lab = Lab::with(|config| (config.hosts, config.racks) = (6, 3.try_into().ok())).await;
    lab.settle(&[A, B, C, "host-3"]).await;
    let page = include_str!("../../../docs/patch-night.md");
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let dir = scratch();
    patch_script(dir.path(), "");
    let folder = Path::new(PROGRAM).parent().unwrap().display();
    let hour = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 % 24;
    let mut shell = tokio::process::Command::new("bash");
    shell.args(["-euc", &blocks.collect::<String>()]).current_dir(dir.path()).kill_on_drop(true);
    shell.env("PATH", format!("{folder}:{}", std::env::var("PATH").unwrap()));
    // It is ten in the evening there, so that the window is open.
    shell.env("TZ", format!("EVE{}", hour as i64 - 22)).env("STILLPOINT_CONFIG", lab.lab_file());
    let output = patiently("the page's commands", shell.output()).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let mut patched = ran_in(dir.path());
    patched.sort();
    assert_eq!(patched, Vec::from_iter((0..6).map(stillpoint_lab::host_name)));
    assert!(lab.cordoned().await.unwrap().is_empty());
}

#[tokio::test]
async fn the_drain_script_of_the_patch_night_page_fails_if_a_patch_does() {
    let lab = Lab::with(|config| config.racks = 3.try_into().ok()).await;
    let page = include_str!("../../../docs/patch-night.md");
    let section = page.split("\n## Drains\n").nth(1).unwrap();
    let script = section.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let dir = scratch();
    patch_script(dir.path(), "exit 1");
    let folder = Path::new(PROGRAM).parent().unwrap().display();
    let mut shell = tokio::process::Command::new("bash");
    shell.args(["-c", script]).current_dir(dir.path()).kill_on_drop(true);
    shell.env("PATH", format!("{folder}:{}", std::env::var("PATH").unwrap()));
    shell.env("STILLPOINT_CONFIG", lab.lab_file());
    let output = patiently("the script", shell.output()).await.unwrap();
    assert_eq!(ran_in(dir.path()), [C]);
    assert!(!output.status.success(), "it hides a failed patch: {output:?}");
    assert_eq!(lab.cordoned().await.unwrap(), [C]);
}
