//! Folders of backups that have rotted, and what a failure leaves behind.

use std::fs;
use std::os::unix::fs::FileExt;

use super::backups::take;
use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk};

async fn backed_up() -> Option<(Lab, tempfile::TempDir, Backup)> {
    let (lab, dir) = (lab_for("a backup", |_| {}).await?, scratch());
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let backup = take(&lab, dir.path()).await;
    Some((lab, dir, backup))
}

#[tokio::test]
async fn a_changed_record_fails_verify_and_one_of_0_5_0_passes() {
    let Some((lab, dir, backup)) = backed_up().await else { return };
    let file = dir.path().join(format!("{}.backup.json", backup.id));
    let text = fs::read_to_string(&file).unwrap();
    let verify = async |text: String| {
        fs::write(&file, text).unwrap();
        run(lab.command("backup verify .").current_dir(&dir)).await
    };
    verify(text.replace("\"number\": 1", "\"number\": 0")).await.assert_fails(1, "digest");
    verify(text.replace('\n', "\r\n")).await.done();
    verify(text.lines().filter(|line| !line.contains("record_blake3")).collect()).await.done();
}

#[tokio::test]
async fn no_backup_rests_on_a_damaged_one() {
    let Some((lab, dir, backup)) = backed_up().await else { return };
    let file = dir.path().join(backup_file(&backup.id, "disk0"));
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(file, bytes).unwrap();
    assert_eq!(take(&lab, dir.path()).await.parent, None);
}

#[tokio::test]
async fn a_restore_sends_nothing_to_a_host_that_takes_no_guests() {
    let Some((lab, dir, _)) = backed_up().await else { return };
    lab.cli(&format!("host cordon {B}")).await.done();
    let mut restore = lab.command(&format!("backup restore . --host {B} --name twin --disks-in ."));
    run(restore.current_dir(&dir)).await.assert_fails(3, "cordoned");
    lab.check_local_folder(B, &[]).unwrap();
}

#[tokio::test]
async fn a_killed_take_blocks_no_later_one_into_its_folder() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let (disk, dir, other) = (idle_image(&lab, "disk"), scratch(), scratch());
    let file = fs::File::options().write(true).open(&disk).unwrap();
    file.write_all_at(&vec![7; 4 << 20], 1 << 20).unwrap();
    lab.create(on_disk("g", &disk, false, None)).await;
    // The kernel kills it in the middle of its file.
    let command = lab.command(&format!("backup take g {}", dir.path().display()));
    let (command, mut doomed) = (command.as_std(), tokio::process::Command::new("prlimit"));
    doomed
        .args(["--fsize=1048576", "--core=0"])
        .arg(command.get_program())
        .args(command.get_args());
    doomed.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let killed = doomed.output().await.unwrap();
    assert_eq!(killed.status.code(), None, "{killed:?}");

    // As in a copy of the folder.
    fs::copy(dir.path().join(".request"), other.path().join(".request")).unwrap();
    let elsewhere = lab.cli(&format!("backup take g {}", other.path().display())).await;
    elsewhere.assert_fails(3, "under way");
    take(&lab, dir.path()).await;
}

#[tokio::test]
async fn the_image_of_a_restore_that_got_no_further_is_listed() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let (upload, path, data) = ("once".into(), "left.qcow2".into(), vec![7; 512]);
    let piece = ImagePiece { upload, path, file_bytes: 512, offset: 0, data };
    for _repeat in 0..2 {
        assert!(lab.api.store_image(B, &piece).await.unwrap().stored);
    }
    let left = super::claims::until_orphans_are(&lab, &["left.qcow2"]).await;
    lab.cli(&format!("disk delete {} --orphaned", left[0].id)).await.done();
    assert!(!lab.local_folder(B).join("left.qcow2").exists());
}

#[tokio::test]
async fn a_broken_switch_keeps_no_restore_away() {
    let fenced = |config: &mut LabConfig| config.fence = Some(stillpoint_lab::Fencing::PowerOff);
    let (Some(lab), dir) = (lab_for("a backup", fenced).await, scratch()) else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    take(&lab, dir.path()).await;
    fs::remove_file(lab.fence_file()).unwrap();
    let noticed = eventually("its switch is broken", async || {
        let problems = lab.host(B).await.problems;
        anyhow::ensure!(problems.iter().any(|it| it.code == HostProblem::SWITCH_BROKEN));
        Ok(())
    });
    tokio::select! {
        never = lab.serve_switches() => match never {},
        () = noticed => {}
    }
    let mut restore = lab.command(&format!("backup restore . --host {B} --name twin --disks-in ."));
    run(restore.current_dir(&dir)).await.done();
}
