//! A VM's serial port, through the API.

use std::process::Stdio;

use stillpoint_api::ConsoleCall;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::power::lab_with_vm;
use super::*;

#[tokio::test]
async fn a_shell_on_the_console_outlives_moves_and_a_daemon_and_gets_each_line_once() {
    let Some(lab) = lab_with_vm("shell=1").await else { return };
    let mut console = lab.command("guest console g");
    let mut console = console.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut keys = console.stdin.take().unwrap();
    let mut lines = BufReader::new(console.stdout.take().unwrap()).lines();
    let mut count = 0;
    let mut count_on = async || {
        keys.write_all(b"n=$((n+1)); echo \"count \"$n\n").await.unwrap();
        count += 1;
        loop {
            let line = patiently("the console", lines.next_line()).await.unwrap().unwrap();
            if let Some(number) = line.strip_prefix("count ") {
                return assert_eq!(number.trim(), count.to_string());
            }
        }
    };
    for to in [B, A] {
        let is_over = std::cell::Cell::new(false);
        let typing = async {
            while !is_over.get() {
                count_on().await;
            }
            count_on().await;
        };
        let moving = async {
            lab.assert_commits(&lab.api.migrate(unhurried("g", to)).await.unwrap().id).await;
            lab.bounce(FaultKind::Kill, to).await;
            is_over.set(true);
        };
        tokio::join!(typing, moving);
    }
    drop(keys);
    assert!(patiently("its end", console.wait()).await.unwrap().success());
    assert!(std::fs::read_to_string(lab.log_of_vm("g")).unwrap().contains("count 2"));
}

#[tokio::test]
async fn the_repeat_of_a_request_for_a_token_gives_none_for_a_namesakes_console() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let ask = "token create tenant --scope console --guest g --request-id once --json";
    let first = lab.cli(ask).await.json();
    assert_eq!(lab.cli(ask).await.json()["token"], first["token"]);
    lab.api.delete_guest("g").await.unwrap();
    lab.create(small("g")).await;
    assert_eq!(lab.cli(ask).await.code, 2, "the repeat has got another token");
}

#[tokio::test]
async fn only_an_administrator_or_a_token_for_that_guest_opens_a_console() {
    let Some(lab) = lab_with_vm("shell=1").await else { return };
    lab.create(small("other")).await;
    refused(lab.api.console("other", ConsoleCall::default()).await, Code::Invalid);
    lab.cli("token create tenant --scope console").await.assert_fails(2, "names a guest");
    let client_of = async |flags: &str| {
        let issued = lab.cli(&format!("token create tenant --json --scope {flags}")).await.json();
        lab.bearing(&serde_json::from_value(issued).unwrap(), CONTROLLER)
    };
    let (job, tenant) = (client_of("holds").await, client_of("console --guest g").await);
    refused(job.console("g", ConsoleCall::default()).await, Code::Forbidden);
    refused(tenant.console("other", ConsoleCall::default()).await, Code::Forbidden);
    refused(tenant.guest("g").await, Code::Forbidden);
    refused(tenant.pause("g", forever()).await, Code::Forbidden);

    // Input waits for a hold, and a repeat types nothing.
    let hold = lab.pause("g").await;
    for (id, line) in [("a", "n=x$n\n"), ("a", "n=x$n\n"), ("b", "echo \"got \"$n.\n")] {
        let call =
            ConsoleCall { input: line.into(), request_id: Some(id.into()), ..Default::default() };
        tenant.console("g", call).await.unwrap();
    }
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    lab.resume("g", hold.epoch).await;
    eventually("it answers", async || {
        let text = String::from_utf8(tenant.console("g", ConsoleCall::default()).await?.output)?;
        anyhow::ensure!(text.contains("checker: ready") && text.contains("got x."), "{text}");
        Ok(())
    })
    .await;
}
