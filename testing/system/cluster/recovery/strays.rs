//! A process of a guest that was given up is reported, and can be ended.

use anyhow::ensure;

use super::*;

async fn until_second_copy_is(lab: &Lab, shown: bool) {
    eventually("the host's problems are true", async || {
        let problems = lab.host(A).await.problems;
        ensure!(problems.iter().any(|it| it.code == "second_copy") == shown, "{problems:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_deleted_guest_that_a_retired_host_still_runs_is_named_until_it_is_ended() {
    let lab = Lab::start().await;
    let guest = lab.create(small("g")).await;
    let outage = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.assert_lost("g").await;
    lab.api.delete_guest("g").await.unwrap();
    lab.undo(outage).await.unwrap();
    until_second_copy_is(&lab, true).await;
    lab.api.delete_guest(&guest.id).await.unwrap();
    until_second_copy_is(&lab, false).await;
}

#[tokio::test]
async fn a_deleted_guest_that_a_retired_host_still_runs_is_named_after_a_lost_ledger() {
    let lab = Lab::start().await;
    let guest = lab.create(small("g")).await;
    let outage = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.assert_lost("g").await;
    lab.api.delete_guest("g").await.unwrap();
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    lab.undo(outage).await.unwrap();
    eventually("it is named", async || {
        let hosts = lab.api.hosts(Filter::default()).await?.items;
        ensure!(hosts.iter().flat_map(|it| &it.problems).any(|it| it.code == "second_copy"));
        Ok(())
    })
    .await;
    lab.api.delete_guest(&guest.id).await.unwrap();
    until_second_copy_is(&lab, false).await;
}
