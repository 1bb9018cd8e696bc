//! `--before`, and what an operator does about a patch that has failed.

use crate::harness::*;
use crate::rollouts::{patch_script, ran_in};

#[tokio::test]
async fn a_host_is_put_off_fails_shows_its_output_and_is_tried_again() {
    let (lab, dir, checks) = (Lab::start().await, scratch(), scratch());
    let body = "[ $(wc -l < ran) != 1 ] || { echo healing; exit 1; }";
    let before = format!("--before {}", patch_script(checks.path(), body).display());
    // The daemon keeps the output open.
    let body = r"[ $(wc -l < ran) != 1 ] || { seq 5000; sleep 5 & printf 'no \033[2Jspace' >&2; exit 100; }";
    let script = patch_script(dir.path(), body).display().to_string();
    let id = lab.cli(&format!("rollout start {A} {before} --detach")).await.done().to_owned();
    let id = id.trim();
    lab.cli(&format!("rollout run {id} -- {script}")).await.assert_fails(2, "give --before");

    let ran = lab.cli(&format!("rollout run {id} {before} -- {script}")).await;
    ran.assert_fails(1, &format!("{A} is put off: healing"));
    let log = lab.cli(&format!("rollout log {id} {A}")).await.done().to_owned();
    assert!(log.ends_with("\n5000\nno \\u{1b}[2Jspace") && log.len() < 4200, "{log}");

    let retried = lab.cli(&format!("rollout retry {id} {A}")).await;
    retried.done();
    assert!(retried.stderr.contains(&format!("run {id} --before PROGRAM")), "{retried:?}");
    lab.cli(&format!("rollout run {id} {before} -- {script}")).await.done();
    assert_eq!([ran_in(checks.path()).len(), ran_in(dir.path()).len()], [3, 2]);
    assert_eq!(lab.cli(&format!("rollout log {id} {A}")).await.done().trim(), "");
}
