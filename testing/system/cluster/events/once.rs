//! Each change has one event, and nothing else has any.

use super::*;

#[tokio::test]
async fn a_cancelled_move_names_who_cancelled_it() {
    let lab = Lab::start().await;
    let me = lab.api.own_token().await.unwrap().name.unwrap();
    lab.create(small("g")).await;
    let (id, held) = lab.hold_at(Step::Copying, unhurried("g", C)).await;
    for _ in 0..2 {
        lab.api.cancel_migration(&id).await.unwrap();
    }
    drop(held);
    lab.assert_aborts(&id).await;
    let cancels = all_of(&lab, "migration_cancel_requested").await;
    assert_eq!(
        Vec::from_iter(cancels.into_iter().map(|it| (it.actor, it.migration))),
        [(me, Some(id))]
    );
}

#[tokio::test]
async fn a_rollout_whose_failed_hosts_hold_its_turns_is_logged_as_halted() {
    let lab = Lab::start().await;
    let id = lab.cli(&format!("rollout start {A} {B} --detach")).await.done().to_owned();
    lab.cli(&format!("rollout run {id} -- false")).await.assert_fails(1, "halted");
    first_of(&lab, "rollout_halted").await;
    let resumed = lab.cli(&format!("rollout resume {id} --max-failures 2 -- true")).await;
    assert_eq!(all_of(&lab, "rollout_resumed").await, []);
    resumed.assert_fails(1, "--ok --force");
    lab.cli(&format!("rollout finish {id} {A} --ok --force")).await.done();
    first_of(&lab, "rollout_resumed").await;
}

#[tokio::test]
async fn the_repeat_of_a_settled_move_leaves_its_place_in_the_log() {
    let lab = Lab::with(|config| config.hosts = 2).await;
    lab.create(small("g")).await;
    let (request_id, deadline) = (Some("once".into()), Some(unit("6s")));
    let order = NewMigration { to: None, request_id, deadline, ..unhurried("g", B) };
    let (id, held) = lab.hold_at(Step::Committed, order.clone()).await;
    let outage = lab.fault(FaultKind::PowerOff, B).await;
    drop(held);
    eventually("its source has pledged", async || {
        ensure!(lab.api.migration(&id).await?.outcome.is_some());
        Ok(())
    })
    .await;
    lab.recover(outage).await;
    let first = first_of(&lab, "migration_committed").await;
    let ended = lab.api.migration(&id).await.unwrap();
    assert!(ended.outcome == Some(Outcome::Committed) && !ended.activated, "{ended:?}");
    assert_eq!(lab.api.migrate(order).await.unwrap().id, id);
    assert_eq!(all_of(&lab, "migration_committed").await, [first]);
}
