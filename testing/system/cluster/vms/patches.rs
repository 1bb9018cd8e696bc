//! A patch that replaces or breaks QEMU under a daemon that runs on.

use std::fs;
use std::os::unix::fs::symlink;

use anyhow::ensure;
use stillpoint_qemu::probe;

use super::*;
use crate::rollouts::{ok, rolling};
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk};

#[tokio::test]
async fn a_vm_on_a_replaced_qemu_is_listed_as_outdated_until_it_has_moved() {
    let folder = tempfile::tempdir().unwrap();
    let (own, sound) = (folder.path().join("qemu"), probe::locate(probe::PROGRAM.as_ref()));
    let install = || std::process::Command::new("install").args([&sound, &own]).status().unwrap();
    install();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_QEMU", own.clone().into()));
    let Some(lab) = lab_for("a patch of QEMU", name).await else { return };
    let outdated = async || lab.cli("guest list --outdated --json").await.json()["guests"].clone();
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    assert_eq!(outdated().await, serde_json::json!([]));
    install();
    assert_eq!(outdated().await[0]["name"], "g");
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert_eq!(outdated().await, serde_json::json!([]));
}

#[tokio::test]
async fn a_host_is_done_only_once_its_qemu_works_again() {
    let folder = tempfile::tempdir().unwrap();
    let (link, sound) = (folder.path().join("qemu"), probe::locate(probe::PROGRAM.as_ref()));
    let install = |program: &Path| {
        drop(fs::remove_file(&link));
        symlink(program, &link).unwrap();
    };
    install(&sound);
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_QEMU", link.clone().into()));
    let Some(lab) = lab_for("a patch of QEMU", name).await else { return };
    let is_usable = async |expected: bool| {
        eventually("the host says how its QEMU is", async || {
            let problems = lab.host(A).await.problems;
            ensure!(
                problems.iter().all(|it| it.code != "qemu_unusable") == expected,
                "{problems:?}"
            );
            Ok(())
        })
        .await
    };
    let id = lab.roll(rolling(&[A])).await;
    lab.next_in(&id, TurnState::Ready).await;
    lab.api.begin_patch(&id, A, "begin").await.unwrap();

    install(Path::new("/bin/false"));
    assert_eq!(lab.api.finish_patch(&id, A, &ok()).await.unwrap().state, TurnState::Patching);
    let says_why =
        |it: &Rollout| it.hosts[0].detail.as_ref().is_some_and(|it| it.contains("qemu_unusable"));
    lab.until_rollout(&id, says_why).await;
    is_usable(false).await;
    assert!(lab.cli("events --kind host_problem").await.done().contains("QEMU"));

    // Now nobody asks the daemon to try.
    lab.api.finish_patch(&id, A, &Finish::new(Err("no QEMU".into()))).await.unwrap();
    let repaired = format!("rollout finish {id} {A} --ok --force");
    lab.cli(&repaired).await.assert_fails(3, "qemu_unusable");
    install(&sound);
    is_usable(true).await;
    eventually("it is done", async || {
        Ok(lab.api.finish_patch(&id, A, &Finish { force: true, ..ok() }).await?)
    })
    .await;
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
}
