//! A late repeat of a change undoes no later one.

use super::*;

/// Labels the guest and its host with the number, and gives a rack that uplink.
async fn change(lab: &Lab, number: u64) -> (String, String, Option<u64>) {
    let request_id = Some(format!("change-{number}"));
    let labels = Some(Some([("n".to_owned(), Some(number.to_string()))].into()));
    let rules = GuestChange {
        labels: labels.clone(),
        request_id: request_id.clone(),
        ..GuestChange::default()
    };
    let settings = HostChange { labels, request_id: request_id.clone(), ..HostChange::default() };
    let uplink = RackChange { uplink: Some(Limit(Some(Rate(number << 30)))), request_id };
    (
        lab.api.change_guest("g", rules).await.unwrap().rules.labels["n"].clone(),
        lab.api.change_host(A, settings).await.unwrap().labels["n"].clone(),
        lab.api.change_rack("r", uplink).await.unwrap().uplink_bytes_s,
    )
}

#[tokio::test]
async fn a_change_of_rules_or_settings_is_recognised_after_many_others_and_a_restart() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for number in 1..12 {
        change(&lab, number).await;
    }
    let last = change(&lab, 12).await;
    lab.bounce(FaultKind::Kill, CONTROLLER).await;
    for number in [1, 4, 5] {
        assert_eq!(change(&lab, number).await, last);
    }
}

#[tokio::test]
async fn a_used_id_is_refused_for_another_change() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let others_are_refused = async |number: u64| {
        let host = format!("host set {A} --link 1Gbit");
        for other in ["guest set g --pinned", &host, "rack set r --uplink 2Gbit"] {
            let line = format!("{other} --request-id change-{number}");
            lab.cli(&line).await.assert_fails(2, "request id was used");
        }
    };
    for number in 1..9 {
        change(&lab, number).await;
    }
    let last = change(&lab, 9).await;
    // The first has only a receipt by now.
    others_are_refused(1).await;
    others_are_refused(9).await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    assert_eq!(change(&lab, 2).await, last);
    others_are_refused(2).await;
}

#[tokio::test]
async fn a_change_before_the_last_eight_is_not_repeated_after_a_lost_ledger() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for number in 1..9 {
        change(&lab, number).await;
    }
    let last = change(&lab, 9).await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    assert_eq!(change(&lab, 9).await, last);
    let host = format!("host set {A} --label n=1");
    for first in ["guest set g --label n=1", &host, "rack set r --uplink 1GiB/s"] {
        let repeat = lab.cli(&format!("{first} --request-id change-1")).await;
        repeat.assert_fails(3, "has probably been served");
    }
    assert!(change(&lab, 9).await == last, "the repeat has undone later changes");
    assert_eq!(change(&lab, 10).await, ("10".into(), "10".into(), Some(10 << 30)));
}

#[tokio::test]
async fn a_migration_before_a_guests_latest_is_not_repeated_after_a_lost_ledger() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let order = NewMigration { request_id: Some("once".into()), ..moving("g", B) };
    let first = lab.api.migrate(order.clone()).await.unwrap().id;
    lab.assert_commits(&first).await;
    lab.move_to("g", C).await;
    lab.assert_tidy().await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    let repeat =
        eventually("the repeat is answered", async || match lab.api.migrate(order.clone()).await {
            Err(problem) if problem.retryable => Err(problem.into()),
            outcome => Ok(outcome),
        });
    assert!(!repeat.await.is_ok_and(|it| it.id != first), "the repeat has begun another move");
}

#[tokio::test]
async fn a_migration_that_aborted_is_not_repeated_after_a_lost_ledger() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (request_id, deadline) = (Some("once".into()), Some(unit("1ms")));
    let order = NewMigration { request_id, deadline, ..moving("g", B) };
    let first = lab.api.migrate(order.clone()).await.unwrap().id;
    assert_eq!(lab.outcome_of(&first).await.outcome, Some(Outcome::Aborted));
    lab.until_noted(C, "order/").await;
    lab.assert_tidy().await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    let repeat =
        eventually("the repeat is answered", async || match lab.api.migrate(order.clone()).await {
            Err(problem) if problem.retryable => Err(problem.into()),
            outcome => Ok(outcome),
        });
    match repeat.await {
        Ok(again) => assert_eq!(again.id, first),
        Err(problem) => assert_eq!(problem.code, Code::TooOld),
    }
}
