//! Holds that outlive the keys under which they were taken.

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::isolation::until;
use crate::keys::CONTROLLER;
use crate::site::Site;

/// Returns a token that may pause the guest web.
fn site_and_token() -> (Site, String) {
    let mut site = Site::with_controller();
    site.join_and_start("a", "@11");
    site.ok("guest create web --memory 1MiB --request-id web");
    let token = site.ok("token create job --scope holds");
    (site, token)
}

/// Runs a job, with a config folder of its own, from before a rotation until after it.
fn after_a_job(gets_new_authority: bool) -> Site {
    let (site, token) = site_and_token();
    let api = format!("https://{}.1:7400", site.network);
    let config = json!({"api": [api], "ca": "ca.pem", "token": token});
    fs::create_dir(site.path("job")).unwrap();
    fs::write(site.path("job/client.json"), config.to_string()).unwrap();
    let give_authority = || fs::copy(site.path("first/ca.pem"), site.path("job/ca.pem")).unwrap();
    give_authority();

    // The job lasts until its input is closed. What it leaves behind ends with its folder.
    let mut pause = site.command("guest pause web --ttl forever -- sh -c");
    pause.arg("touch began; cat").env("STILLPOINT_CONFIG", site.path("job/client.json"));
    let mut job = pause.stdin(Stdio::piped()).spawn().unwrap();
    until("the job has its hold", || {
        // A busy machine may refuse a pause.
        if job.try_wait().unwrap().is_some() {
            job = pause.spawn().unwrap();
        }
        site.path("began").exists()
    });
    site.ok("keys rotate");
    if gets_new_authority {
        give_authority();
    }
    site.ok("keys finish --drop-tokens");
    assert_eq!(site.json("guest show web")["state"], "paused");
    drop(job.stdin.take());
    job.wait().unwrap();
    site
}

fn runs(site: &Site) -> bool {
    site.json("guest show web")["state"] == "running"
}

#[test]
fn a_job_that_outlives_a_rotation_ends_its_hold() {
    let site = after_a_job(true);
    until("the hold has ended", || runs(&site));
}

#[test]
fn a_job_whose_folder_keeps_the_old_authority_ends_its_hold_after_a_rotation() {
    let (site, ended) = (after_a_job(false), Instant::now());
    while !runs(&site) {
        assert!(ended.elapsed() < Duration::from_secs(5), "the job has left its hold");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Starts the process that a job leaves behind if it has lost its connection too. The job itself
/// would first try for 30 s.
fn with_a_withdrawer_on_the_old_authority() -> Site {
    let (mut site, token) = site_and_token();
    let receipt = pause(&site, "1:7400", &token, "job");
    fs::copy(site.path("first/ca.pem"), site.path("job.pem")).unwrap();
    site.ok("keys rotate");
    site.ok("keys finish --drop-tokens");
    let task = json!({
        "config": {"api": [format!("https://{}.1:7400", site.network)], "ca": "job.pem", "token": token},
        "owed": {"web": [{"request_id": "job", "try_id": "only", "receipt": receipt}]},
        "limit": Duration::from_secs(600),
    });
    let mut withdrawer = site.command("withdraw").stdin(Stdio::piped()).spawn().unwrap();
    serde_json::to_writer(withdrawer.stdin.take().unwrap(), &task).unwrap();
    site.keep(withdrawer);
    std::thread::sleep(Duration::from_secs(2));
    site
}

#[test]
fn a_job_that_has_lost_its_connection_ends_its_hold_once_it_gets_the_new_authority() {
    let site = with_a_withdrawer_on_the_old_authority();
    fs::copy(site.path("first/ca.pem"), site.path("job.pem")).unwrap();
    until("the hold has ended", || runs(&site));
}

/// See `journal/bugs/job-that-outlives-a-rotation-keeps-its-hold.md`.
#[test]
#[should_panic(expected = "the job has left its hold")]
fn a_job_that_has_lost_its_connection_ends_its_hold_without_the_new_authority() {
    assert!(runs(&with_a_withdrawer_on_the_old_authority()), "the job has left its hold");
}

/// Returns the receipt.
fn pause(site: &Site, server: &str, token: &str, id: &str) -> String {
    let body = json!({"request_id": id, "try_id": "only", "ttl": "forever"}).to_string();
    let mut answer = (0, String::new());
    until("the pause is answered", || {
        answer = site.call(&token.into(), &format!("{server}/v1/guests/web/pause"), Some(&body));
        (200..500).contains(&answer.0)
    });
    assert_eq!(answer.0, 200, "{}", answer.1);
    serde_json::from_str::<Value>(&answer.1).unwrap()["receipt"].as_str().unwrap().into()
}

/// Returns the status of the first final answer.
fn withdraw(site: &Site, server: &str, token: &str, id: &str, receipt: &str) -> u16 {
    let body = json!({"request_id": format!("end-{id}"), "pause_request_id": id, "try_id": "only"});
    let mut curl = Command::new("curl");
    curl.args("-sk --noproxy * -o /dev/null -w %{http_code} --oauth2-bearer".split(' ')).arg(token);
    curl.args(["-H", &format!("Stillpoint-Receipt: {receipt}"), "--json", &body.to_string()]);
    curl.arg(format!("https://{}.{server}/v1/guests/web/resume", site.network));
    let mut status = 0;
    until("the withdrawal is answered", || {
        status = str::from_utf8(&curl.output().unwrap().stdout).unwrap().parse().unwrap();
        (200..500).contains(&status)
    });
    status
}

fn assert_receipts_outlive_a_rotation_and_a_restart(server: &str, number: usize, daemon: &str) {
    let (mut site, token) = site_and_token();
    let [first, second] = ["first", "second"].map(|id| pause(&site, server, &token, id));
    site.ok("keys rotate");
    site.ok("keys finish --drop-tokens");
    assert_eq!(withdraw(&site, server, &token, "first", &first), 200);
    site.stop(number);
    site.start(daemon);
    assert!(!runs(&site));
    let status = withdraw(&site, server, &token, "second", &second);
    assert_ne!(status, 401, "the receipt is refused");
    assert_eq!(status, 200);
    until("the hold has ended", || runs(&site));
}

#[test]
fn a_controllers_receipt_outlives_a_rotation_and_a_restart() {
    assert_receipts_outlive_a_rotation_and_a_restart("1:7400", 0, CONTROLLER);
}

#[test]
fn a_hosts_receipt_outlives_a_rotation_and_a_restart() {
    assert_receipts_outlive_a_rotation_and_a_restart("11:7402", 1, "host --config a/host.toml");
}

/// Whoever has stolen the host's folder could make receipts.
#[test]
fn a_hosts_receipt_ends_with_the_hosts_revocation() {
    let (mut site, token) = site_and_token();
    let receipt = pause(&site, "11:7402", &token, "first");
    site.ok("keys rotate");
    site.ok("keys finish --drop-tokens");
    site.ok("host revoke a");
    site.ok(&format!("join {} --dir a --replace", site.ok("invite a --address @11")));
    site.stop(1);
    site.start("host --config a/host.toml");
    assert_eq!(withdraw(&site, "11:7402", &token, "first", &receipt), 401);
}
