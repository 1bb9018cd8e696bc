//! `guest pause`, alone and around a command.

use std::time::Duration;

use rustix::process::Signal;
use stillpoint_http::access::Scope;
use tokio::io::AsyncReadExt;

use crate::harness::*;

async fn with_guest() -> Lab {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    lab
}

/// Runs a script under a hold. In it, `$0` is the binary.
fn under_hold(lab: &Lab, flags: &str, script: &str) -> tokio::process::Command {
    let mut command = lab.command(&format!("guest pause vm {flags} -- sh -c"));
    command.args([script, PROGRAM]);
    command
}

#[tokio::test]
async fn a_pause_outlasts_its_command_and_show_says_who_holds_it() {
    let lab = with_guest().await;
    let paused = lab.cli("guest pause vm --holder \u{1b}[2Jback\nup").await;
    let epoch = paused.done().strip_prefix("paused at epoch ").unwrap();
    lab.assert_still("vm").await;
    let shown = lab.cli("guest show vm").await;
    let reason = format!("\\u{{1b}}[2Jback\\nup took a pause hold at epoch {epoch}");
    assert!(shown.done().contains(&reason) && !shown.stdout.contains('\u{1b}'), "{shown:?}");
    assert_eq!(lab.cli(&format!("guest resume vm --epoch {epoch}")).await.done(), "running");
}

#[tokio::test]
async fn a_hold_is_renewed_while_its_command_runs_even_across_a_move() {
    let lab = with_guest().await;
    let script = "$0 migrate vm --to host-1 >&2 && sleep 4 && $0 guest show vm --json";
    let ran = run(&mut under_hold(&lab, "--ttl 3s", script)).await;
    assert_eq!((ran.code, &ran.json()["state"]), (0, &"paused".into()), "{ran:?}");
    assert_eq!(lab.assert_runs("vm").await.host, B);
}

#[tokio::test]
async fn a_job_that_is_run_again_renews_the_hold_of_its_first_run_at_once() {
    let (lab, flags) = (with_guest().await, "--ttl 1h --request-id job");
    let paused = lab.cli(&format!("guest pause vm {flags} --json")).await;
    lab.cli(&format!("guest renew vm --epoch {} --ttl 10m", paused.json()["epoch"])).await.done();
    let again = under_hold(&lab, flags, "exec sleep 100").spawn().unwrap();
    eventually("it has renewed", async || {
        anyhow::ensure!(lab.api.guest("vm").await?.holds[0].ttl_left_s > Some(1200.0));
        Ok(())
    })
    .await;
    Process::find(again.id().unwrap()).unwrap().signal(Signal::TERM);
    finish(again).await.assert_fails(1, "the hold has ended");
}

#[tokio::test]
async fn a_command_that_fails_or_cannot_start_still_ends_its_hold() {
    let lab = with_guest().await;
    run(&mut under_hold(&lab, "--ttl forever", "exit 7")).await.assert_fails(1, "exit status: 7");
    lab.cli("guest pause vm -- /no/such/program").await.assert_fails(1, "/no/such/program");
    assert_eq!(lab.show("vm").await.holds, []);
}

#[tokio::test]
async fn it_fails_if_the_hold_lapsed_or_was_broken() {
    let lab = with_guest().await;
    let frozen = "kill -STOP $PPID; sleep 1; kill -CONT $PPID";
    run(&mut under_hold(&lab, "--ttl 300ms", frozen)).await.assert_fails(1, "lapsed");
    let broken = "$0 guest resume $STILLPOINT_GUEST_ID --epoch $STILLPOINT_EPOCH";
    run(&mut under_hold(&lab, "--ttl 1h", broken)).await.assert_fails(1, "may not have lasted");
}

#[tokio::test]
async fn a_hold_ends_although_its_host_was_away_for_long_when_the_command_ended() {
    let lab = with_guest().await;
    let mut command = under_hold(&lab, "--ttl forever", "echo; read _");
    let mut holding = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let away = lab.fault(FaultKind::Kill, A).await;
    drop(holding.stdin.take());
    // It tries for 30 s.
    tokio::time::sleep(Duration::from_secs(25)).await;
    let ran = finish(holding).await;
    lab.recover(away).await;
    eventually("the hold has ended", async || {
        anyhow::ensure!(lab.api.guest("vm").await?.holds.is_empty());
        Ok(())
    })
    .await;
    assert!(ran.code == 1 && ran.stderr.contains("guest resume"), "{ran:?}");
}

#[tokio::test]
async fn a_signal_ends_the_command_and_then_the_hold() {
    let lab = with_guest().await;
    let mut holding = under_hold(&lab, "--ttl forever", "echo; exec sleep 600").spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    lab.assert_at("vm", A, GuestState::Paused).await;
    Process::find(holding.id().unwrap()).unwrap().signal(Signal::TERM);
    finish(holding).await.assert_fails(1, "the hold has ended");
    assert_eq!(lab.show("vm").await.holds, []);
}

#[tokio::test]
async fn a_signal_ends_all_that_the_command_has_started_before_the_hold() {
    let lab = with_guest().await;
    // The orphan takes its time to end, and then says whether the guest is still held.
    let orphan = "trap 'sleep 0.3; $0 guest show vm --json; exit' TERM; sleep 20 & echo; wait";
    let script = r#"(setsid sh -c "$ORPHAN" "$0" &); sleep 20"#;
    let mut holding = under_hold(&lab, "--ttl 1h", script).env("ORPHAN", orphan).spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    Process::find(holding.id().unwrap()).unwrap().signal(Signal::TERM);
    let ran = finish(holding).await;
    ran.assert_fails(1, "the hold has ended");
    assert_eq!(ran.json()["state"], "paused");
    assert_eq!(lab.show("vm").await.holds, []);
}

#[tokio::test]
async fn a_command_that_ignores_the_signal_is_killed_after_the_ttl() {
    let lab = with_guest().await;
    let script = "trap '' TERM; echo; sleep 20; echo survived";
    let mut holding = under_hold(&lab, "--ttl 2s", script).spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    Process::find(holding.id().unwrap()).unwrap().signal(Signal::TERM);
    let ran = finish(holding).await;
    assert_eq!((ran.code, ran.stdout.as_str()), (1, ""));
    assert_eq!(lab.show("vm").await.holds, []);
}

#[tokio::test]
async fn an_empty_command_is_bad_usage_and_takes_no_hold() {
    let lab = with_guest().await;
    lab.cli("guest pause vm --").await.assert_fails(2, "no command");
    assert_eq!(lab.show("vm").await.holds, []);
}

#[tokio::test]
async fn a_result_that_cannot_be_written_is_a_failure_and_leaves_no_hold() {
    let lab = with_guest().await;
    for line in ["guest pause vm", "--json guest list", "token create job --scope read"] {
        let full = std::fs::File::create("/dev/full").unwrap();
        run(lab.command(line).stdout(full)).await.assert_fails(1, "cannot write the result");
    }
    assert_eq!(lab.show("vm").await.holds, []);
}

#[tokio::test]
async fn the_echo_of_a_signal_does_not_kill_the_command() {
    let lab = with_guest().await;
    let clean_up = "kill $PPID; sleep 0.3; echo clean; exit";
    let script = format!("trap '{clean_up}' TERM; sleep 600 & echo; wait");
    let mut holding = under_hold(&lab, "--ttl 1h", &script).spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    Process::find(holding.id().unwrap()).unwrap().signal(Signal::TERM);
    assert_eq!(finish(holding).await.stdout, "clean\n");
}

#[tokio::test]
async fn a_later_signal_does() {
    let lab = with_guest().await;
    let script = "trap '' TERM; echo; while kill $PPID; do sleep 0.1; done";
    let holding = under_hold(&lab, "--ttl 1h", script).spawn().unwrap();
    finish(holding).await.assert_fails(1, "the hold has ended");
}

#[tokio::test]
async fn a_job_gets_the_signals_that_its_parent_has_blocked() {
    let lab = with_guest().await;
    for (script, cause) in
        [("sleep 0.2; exit 7", "status: 7"), ("kill $PPID; exec sleep 600", "interrupted")]
    {
        let mut command = tokio::process::Command::new("env");
        command.args(["--block-signal", PROGRAM, "guest", "pause", "vm", "--", "sh", "-c", script]);
        command.env("STILLPOINT_CONFIG", lab.lab_file()).stderr(std::process::Stdio::piped());
        run(command.kill_on_drop(true)).await.assert_fails(1, cause);
        lab.assert_runs("vm").await;
    }
}

#[tokio::test]
async fn a_job_that_knows_only_the_host_ends_its_hold_after_the_guest_has_left() {
    assert_ends_after_a_move(&with_guest().await).await;
}

#[tokio::test]
async fn a_job_ends_its_hold_after_a_move_although_an_earlier_run_was_granted_it_too() {
    let lab = with_guest().await;
    lab.cli("guest pause vm --request-id job --json").await.json();
    assert_ends_after_a_move(&lab).await;
}

#[tokio::test]
async fn a_job_leaves_no_process_that_could_end_the_next_runs_hold() {
    let lab = with_guest().await;
    let left = assert_ends_after_a_move(&lab).await;
    eventually("the job's process has ended", async || {
        anyhow::ensure!(
            std::fs::read(format!("/proc/{left}/cmdline")).unwrap_or_default().is_empty()
        );
        Ok(())
    })
    .await;
}

/// Returns the id of the process that the job has left.
async fn assert_ends_after_a_move(lab: &Lab) -> u32 {
    let config = ClientConfig { api: vec![lab.host(A).await.api], ..lab.client_config().clone() };
    let path = lab.lab_file().with_file_name("job.json");
    std::fs::write(&path, serde_json::to_vec(&config).unwrap()).unwrap();
    let mut command = under_hold(lab, "--ttl forever --request-id job", "echo; read _");
    command.env("STILLPOINT_CONFIG", &path).stdin(std::process::Stdio::piped());
    let mut holding = command.spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    lab.move_to("vm", B).await;
    // Or the host would name the new one, and the resume succeed.
    let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    drop(holding.stdin.take());
    let ran = finish(holding).await;
    lab.recover(outage).await;
    ran.assert_fails(1, "goes on with it");
    eventually("the hold has ended", async || {
        anyhow::ensure!(lab.api.guest("vm").await?.holds.is_empty());
        Ok(())
    })
    .await;
    ran.stderr.split(' ').skip_while(|word| *word != "process").nth(1).unwrap().parse().unwrap()
}

async fn assert_ends_after_a_revocation(flags: &str, restarts: bool) {
    let lab = with_guest().await;
    let issued = lab.issue("job", Scope::Holds).await;
    let config = ClientConfig { token: issued.token, ..lab.client_config().clone() };
    let path = lab.lab_file().with_file_name("job.json");
    std::fs::write(&path, serde_json::to_vec(&config).unwrap()).unwrap();
    let mut command = under_hold(&lab, flags, "echo; read _");
    command.env("STILLPOINT_CONFIG", &path).stdin(std::process::Stdio::piped());
    let mut holding = command.spawn().unwrap();
    holding.stdout.as_mut().unwrap().read_u8().await.unwrap();
    lab.api.revoke_token(&issued.record.id).await.unwrap();
    if restarts {
        lab.bounce(FaultKind::Kill, CONTROLLER).await;
    }
    drop(holding.stdin.take());
    finish(holding).await.assert_fails(1, "but the pause is withdrawn");
    eventually("the hold has ended", async || {
        anyhow::ensure!(lab.api.guest("vm").await?.holds.is_empty());
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn the_hold_ends_although_the_token_was_revoked_while_the_command_ran() {
    assert_ends_after_a_revocation("--ttl forever", false).await;
    assert_ends_after_a_revocation("--ttl forever --request-id job", false).await;
}

#[tokio::test]
async fn the_hold_ends_although_the_token_was_revoked_and_the_controller_has_restarted() {
    assert_ends_after_a_revocation("--ttl forever --request-id job", true).await;
    assert_ends_after_a_revocation("--ttl forever", true).await;
}

#[tokio::test]
async fn a_pause_that_gives_up_its_hold_does_not_wait_out_an_outage() {
    let lab = with_guest().await;
    // A full socket holds up the result until the controller is down, and a reset then fails it.
    let (mut stdout, reader) = std::os::unix::net::UnixStream::pair().unwrap();
    stdout.set_nonblocking(true).unwrap();
    while std::io::Write::write(&mut stdout, &[0; 4096]).is_ok() {}
    stdout.set_nonblocking(false).unwrap();
    let stdout = std::os::fd::OwnedFd::from(stdout);
    let pausing = lab.command("guest pause vm").stdout(stdout).spawn().unwrap();
    let call = format!("/proc/{}/syscall", pausing.id().unwrap());
    eventually("it writes to stdout", async || {
        anyhow::ensure!(std::fs::read_to_string(&call)?.starts_with("1 0x1 "));
        Ok(())
    })
    .await;
    let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    // Or the client would end the hold there.
    let host_outage = lab.fault(FaultKind::Kill, A).await;
    let began = std::time::Instant::now();
    drop(reader);
    finish(pausing).await.assert_fails(1, "goes on with it");
    assert!(began.elapsed() < Duration::from_secs(20), "it has tried as long as a job does");
    lab.recover(outage).await;
    lab.recover(host_outage).await;
    eventually("the hold has ended", async || {
        anyhow::ensure!(lab.api.guest("vm").await?.holds.is_empty());
        Ok(())
    })
    .await;
}
