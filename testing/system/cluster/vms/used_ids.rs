//! Calls to a VM's supervisor that must not succeed unless they have done as they were asked.

use rustix::process::Signal;

use super::backups::take;
use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk};

async fn with_vm() -> Option<Lab> {
    let lab = lab_for("a VM's calls", |_| {}).await?;
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    Some(lab)
}

#[tokio::test]
async fn a_repeat_begins_no_backup_after_another() {
    let Some(lab) = with_vm().await else { return };
    let new = NewBackup { request_id: Some("once".into()), ..NewBackup::default() };
    let first = lab.api.begin_backup("g", new.clone()).await.unwrap();
    lab.api.end_backup("g", &first.id).await.unwrap();
    take(&lab, scratch().path()).await;
    refused(lab.api.begin_backup("g", new).await, Code::TooLate);
}

#[tokio::test]
async fn a_repeat_begins_no_backup_after_a_move() {
    let Some(lab) = with_vm().await else { return };
    let new = NewBackup { request_id: Some("once".into()), ..NewBackup::default() };
    lab.api.begin_backup("g", new.clone()).await.unwrap();
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    refused(lab.api.begin_backup("g", new).await, Code::TooLate);
}

#[tokio::test]
async fn a_console_refuses_other_input_under_a_used_id() {
    let Some(lab) = with_vm().await else { return };
    let call = |input: &str| {
        let request_id = Some("once".into());
        lab.api.console("g", ConsoleCall { input: input.into(), request_id, ..Default::default() })
    };
    call("a").await.unwrap();
    call("a").await.unwrap();
    refused(call("b").await, Code::Invalid);
}

#[tokio::test]
async fn a_console_that_is_interrupted_before_the_end_of_its_input_fails() {
    let Some(lab) = with_vm().await else { return };
    lab.pause("g").await;
    let endless = std::fs::File::open("/dev/zero").unwrap();
    let console = lab.command("guest console g").stdin(endless).spawn().unwrap();
    let tasks = format!("/proc/{}/status", console.id().unwrap());
    eventually("it catches SIGTERM", async || {
        let status = std::fs::read_to_string(&tasks)?;
        let caught = status.lines().find_map(|it| it.strip_prefix("SigCgt:\t")).unwrap();
        anyhow::ensure!(u64::from_str_radix(caught, 16)? & 1 << (libc::SIGTERM - 1) != 0);
        Ok(())
    })
    .await;
    Process::find(console.id().unwrap()).unwrap().signal(Signal::TERM);
    finish(console).await.assert_fails(1, "interrupted");
    let unreadable = std::fs::File::open("/").unwrap();
    run(lab.command("guest console g").stdin(unreadable)).await.assert_fails(1, "cannot read");
}
