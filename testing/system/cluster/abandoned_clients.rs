//! A client whose terminal, program or server goes away neither hangs nor leaves a hold.

use std::os::unix::process::CommandExt;

use futures_util::StreamExt;
use rustix::process::Signal;

use crate::harness::*;

async fn until_held(lab: &Lab, is_held: bool) {
    eventually("the hold is as wanted", async || {
        anyhow::ensure!(lab.api.guest("vm").await?.holds.is_empty() != is_held);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_hangup_ends_a_job_and_its_hold_unless_it_is_ignored() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let done = lab.lab_file().with_file_name("done");
    for (disposition, code) in [("--default-signal=HUP", 1), ("--ignore-signal=HUP", 0)] {
        let mut job = std::process::Command::new("env");
        job.args([disposition, PROGRAM]).args("guest pause vm --ttl forever -- sh -c".split(' '));
        job.arg("until [ -e $0 ]; do sleep 0.05; done").arg(&done).process_group(0);
        job.env("STILLPOINT_CONFIG", lab.lab_file());
        let mut job = tokio::process::Command::from(job).spawn().unwrap();
        until_held(&lab, true).await;
        let group = rustix::process::Pid::from_raw(job.id().unwrap() as i32).unwrap();
        rustix::process::kill_process_group(group, Signal::HUP).unwrap();
        if code == 0 {
            sleep(A_WHILE).await;
            std::fs::write(&done, "").unwrap();
        }
        assert_eq!(patiently("the job", job.wait()).await.unwrap().code(), Some(code));
        until_held(&lab, false).await;
    }
}

#[tokio::test]
async fn a_job_whose_program_is_replaced_still_leaves_a_process_to_end_its_hold() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let program = lab.lab_file().with_file_name("stillpoint");
    std::fs::hard_link(PROGRAM, &program).unwrap();
    let mut job = tokio::process::Command::new(&program);
    job.args("guest pause vm --ttl forever -- sh -c".split(' '));
    job.arg("touch $0.began; while [ -e $0 ]; do sleep 0.05; done").arg(&program);
    let mut job = job.env("STILLPOINT_CONFIG", lab.lab_file()).spawn().unwrap();
    eventually("it has begun", async || Ok(std::fs::read(program.with_extension("began"))?)).await;
    let faults =
        [lab.fault(FaultKind::Kill, CONTROLLER).await, lab.fault(FaultKind::Kill, A).await];
    std::fs::remove_file(&program).unwrap();
    assert!(!job.wait().await.unwrap().success());
    for fault in faults {
        lab.undo(fault).await.unwrap();
    }
    until_held(&lab, false).await;
}

#[tokio::test]
async fn a_job_whose_program_is_replaced_still_spares_a_job_within_it() {
    let lab = Lab::start().await;
    tokio::join!(lab.create(small("outer")), lab.create(small("vm")));
    let program = lab.lab_file().with_file_name("stillpoint");
    std::fs::hard_link(PROGRAM, &program).unwrap();
    let inner = r#"sh -c 'trap "" TERM; touch $0.began; sleep 100' $0"#;
    let script = format!("rm $0; ln $1 $0; $0 guest pause vm --ttl forever -- {inner}");
    let mut job = tokio::process::Command::new(&program);
    job.args("guest pause outer --ttl 3s -- sh -c".split(' ')).arg(script).arg(&program);
    let job = job.arg(PROGRAM).env("STILLPOINT_CONFIG", lab.lab_file()).spawn().unwrap();
    eventually("it has begun", async || Ok(std::fs::read(program.with_extension("began"))?)).await;
    Process::find(job.id().unwrap()).unwrap().signal(Signal::TERM);
    until_held(&lab, false).await;
    assert_eq!(finish(job).await.code, 1);
}

#[tokio::test]
async fn a_download_fails_once_its_server_is_silent() {
    let lab = Lab::start().await;
    lab.create(full("vm", "64MiB")).await;
    let snapshot = lab.api.take_snapshot("vm", Once::default()).await.unwrap();
    let mut file = lab.api.snapshot_file(&snapshot.id).await.unwrap();
    file.next().await.unwrap().unwrap();
    let _frozen = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    assert!(patiently("the download", file.any(async |chunk| chunk.is_err())).await);
}

#[tokio::test]
async fn a_shutdown_that_does_not_finish_prints_its_reply() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    lab.pause("vm").await;
    let ran = lab.cli("guest shutdown vm --timeout 1s --json").await;
    ran.assert_fails(1, "has not shut down");
    assert!(ran.json()["epoch"].is_u64());
}

#[tokio::test]
async fn nested_jobs_that_are_told_to_quit_end_both_holds() {
    let lab = Lab::start().await;
    lab.create(small("outer")).await;
    lab.create(small("vm")).await;
    let began = lab.lab_file().with_file_name("began");
    for signal in [Signal::TERM, Signal::QUIT] {
        // The outer one kills after its ttl, and the inner one would wait much longer.
        let mut job = lab.command("guest pause outer --ttl 3s --");
        job.arg(PROGRAM).args("guest pause vm --ttl forever -- sh -c".split(' '));
        let job = job.arg("trap '' TERM; touch $0; sleep 100").arg(&began).spawn().unwrap();
        eventually("it has begun", async || Ok(std::fs::remove_file(&began)?)).await;
        Process::find(job.id().unwrap()).unwrap().signal(signal);
        until_held(&lab, false).await;
        assert_eq!(finish(job).await.code, 1);
    }
}
