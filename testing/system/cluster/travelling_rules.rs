//! A guest's own host has its rules, wherever it goes.

use stillpoint_lab::{LedgerKind, host_name};

use crate::harness::*;

fn pin() -> GuestChange {
    GuestChange { pinned: Some(Some(true)), ..GuestChange::default() }
}

/// Only six hosts carry the rules anyway.
#[tokio::test]
async fn a_guest_arrives_with_its_rules_and_with_a_change_that_was_made_on_its_way() {
    let lab = Lab::with(|config| config.hosts = 12).await;
    lab.create(NewGuest { min_progress: Some(0.2), ..small("g") }).await;
    for (number, host) in (1..12).map(|number| (number, host_name(number))) {
        let (id, held) = lab.hold_at(Step::Copying, unhurried("g", &host)).await;
        if number > 7 {
            let min_progress = Some(Some(f64::from(20 - number) / 100.0));
            let change = GuestChange { min_progress, ..GuestChange::default() };
            lab.api.change_guest("g", change).await.unwrap();
        }
        let rules = lab.show("g").await.rules;
        drop(held);
        lab.assert_commits(&id).await;
        let arrived = lab.host_client(&host).unwrap().guest("g").await.unwrap();
        assert_eq!(arrived.rules, rules, "on {host}");
    }
}

#[tokio::test]
async fn a_controller_without_the_ledger_shows_the_rules_that_the_host_has() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers) = (LedgerKind::Etcd, 2);
        config.network = Some(Network::default());
    })
    .await;
    let [alone, sound] = [CONTROLLER, "controller-1"].map(|it| lab.host_client(it).unwrap());
    lab.create(NewGuest { min_progress: Some(0.1), ..small("g") }).await;
    alone.guest("g").await.unwrap();
    let _cut = lab.cut(&["ledger-0", "ledger-1", "ledger-2"], &[CONTROLLER]).await.unwrap();
    let clear = GuestChange { pinned: Some(None), min_progress: Some(None), ..pin() };
    for change in [pin(), clear] {
        let changed = async || Ok(sound.change_guest("g", change.clone()).await?);
        let rules = eventually("the change is made", changed).await.rules;
        let shown = eventually("it answers", async || Ok(alone.guest("g").await?)).await;
        assert_eq!(shown.rules, rules, "it shows old rules");
    }
}

#[tokio::test]
async fn a_controller_without_the_ledger_shows_the_rules_that_a_host_has_lost() {
    let lab = Lab::with(|config| {
        config.ledger = LedgerKind::Etcd;
        config.network = Some(Network::default());
    })
    .await;
    let rules = lab.create(NewGuest { pinned: true, ..small("g") }).await.rules;
    let _cut = lab.cut(&["ledger-0", "ledger-1", "ledger-2"], &[CONTROLLER]).await.unwrap();
    lab.undo(lab.fault(FaultKind::Wipe, A).await).await.unwrap();
    let shown = eventually("it answers", async || Ok(lab.api.guest("g").await?)).await;
    assert_eq!(shown.rules, rules, "it shows no rules");
}

/// Each write of the notes takes longer than a call may wait, and they change all the time.
#[tokio::test]
async fn slow_disks_store_cordons_and_rules_amid_other_changes() {
    let lab = Lab::with(|config| config.fallible_syncs = true).await;
    [A, B, C].into_iter().for_each(|host| lab.slow_syncs(host, unit::<Span>("500ms").0).unwrap());
    let trickle = async {
        for vcpus in 100.. {
            let change = HostChange { vcpus: Some(Some(vcpus)), ..HostChange::default() };
            let api = lab.api.clone();
            tokio::spawn(async move { api.change_host(C, change).await });
            sleep(unit::<Span>("300ms").0).await;
        }
    };
    let work = async {
        let new = NewGuest { min_progress: Some(0.1), ..small("g") };
        let new = NewGuest { request_id: Some("once".into()), ..new };
        eventually("it is created", async || Ok(lab.api.create_guest(new.clone()).await?)).await;
        lab.move_to("g", B).await;
        eventually("its cordon is stored", async || Ok(lab.api.cordon(C).await?)).await;
    };
    tokio::select! {
        () = trickle => {}
        () = work => {}
    }
}
