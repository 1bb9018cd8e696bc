//! What reports say of a night.

use super::*;

#[tokio::test]
async fn a_rollout_has_a_report_before_the_ledger_has_a_log() {
    let never = ("STILLPOINT_UPGRADE_LEDGER", "never".into());
    let lab = Lab::with(|config| config.env.push(never)).await;
    let id = lab.roll(crate::rollouts::rolling(&[A])).await;
    lab.patch_next(&id).await;
    lab.until_rollout(&id, |it| it.state == stillpoint_api::RolloutState::Done).await;
    assert!(lab.cli(&format!("rollout report {id}")).await.done().contains(A));
}

#[tokio::test]
async fn the_report_says_who_repaired_a_failed_host() {
    let lab = Lab::start().await;
    let me = lab.api.own_token().await.unwrap().name.unwrap();
    assert_ne!(lab.cli(&format!("rollout start {A} -- false")).await.code, 0);
    let id = first_of(&lab, "rollout_started").await.drain.unwrap();
    lab.cli(&format!("rollout finish {id} {A} --ok --force")).await.done();
    assert_eq!(first_of(&lab, "rollout_done").await.lost, Some(0));
    let report = lab.cli(&format!("rollout report {id}")).await;
    let repairs = report.done().split("\n\n").find(|it| it.starts_with("REPAIRED HOSTS"));
    assert!(repairs.is_some_and(|it| it.contains(&me) && it.contains(A)), "{report:?}");
}

#[tokio::test]
async fn the_census_does_not_count_a_fenced_host_as_up() {
    let lab = Lab::with(|config| config.fence = Some(stillpoint_lab::Fencing::PowerOff)).await;
    let test = async {
        lab.cli("host fence host-0").await.done();
        let census = eventually("it is fenced", async || {
            let census = lab.api.census().await?;
            ensure!(census.hosts_fenced == 1);
            Ok(census)
        });
        let census = census.await;
        assert_eq!(census.hosts_up + census.hosts_silent, 2);
    };
    tokio::select! {
        never = lab.serve_switches() => match never {},
        () = test => {}
    }
}
