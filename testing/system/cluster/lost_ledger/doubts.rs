//! What the commands do with guests whose fate or host is in doubt.

use super::*;

impl Lab {
    async fn until_doubted(&self, test: fn(Doubts) -> bool) {
        eventually("the guest is in doubt", async || {
            let guests = self.api.guests(Filter::default()).await?.items;
            ensure!(guests.iter().any(|guest| test(guest.doubts)), "{guests:?}");
            Ok(())
        })
        .await
    }
}

#[tokio::test]
async fn recovering_a_host_leaves_a_guest_that_may_have_been_deleted() {
    let lab = Lab::with(|config| config.hosts = 2).await;
    let id = lab.create(on(A, "g")).await.id;
    lab.until_noted(A, &format!("guest/{id}")).await;
    let outage = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    lab.host_client(A).unwrap().delete_guest(&id).await.unwrap();
    let witness = lab.fault(FaultKind::Kill, B).await;
    lab.undo(lab.fault(FaultKind::Wipe, A).await).await.unwrap();
    lab.undo(outage).await.unwrap();
    lab.assert_lost("g").await;
    lab.undo(witness).await.unwrap();
    lab.until_doubted(|it| it.maybe_deleted).await;

    assert!(lab.cli("guest list").await.done().contains("lost or deleted"));
    lab.cli(&format!("host recover {A}")).await.assert_fails(1, "may have been deleted");
    assert!(lab.guest_processes(None).is_empty());
}

#[tokio::test]
async fn recovering_a_host_that_died_with_the_ledger_includes_a_guest_that_had_moved_there() {
    let lab = Lab::start().await;
    let id = lab.create(on(A, "g")).await.id;
    lab.until_noted(A, &format!("guest/{id}")).await;
    lab.move_to("g", B).await;
    lab.fault(FaultKind::PowerOff, B).await;
    lab.restart_controller(FaultKind::Wipe).await;
    eventually("the host is retired", async || Ok(lab.api.retire(B).await?)).await;
    lab.until_doubted(|it| it.host_unknown).await;
    let recover = format!("host recover {B} --powered-off {B}");
    lab.cli(&recover).await.assert_fails(1, "g may have been deleted");
    lab.cli(&format!("{recover} --include-maybe-deleted")).await.assert_fails(1, "had is unknown");
    assert_ne!(lab.show("g").await.id, id);
}

#[tokio::test]
async fn a_silent_hosts_guest_still_shows_its_definition() {
    let lab = Lab::start().await;
    lab.create(NewGuest { vcpus: 3, ..on(A, "g") }).await;
    lab.fault(FaultKind::Kill, A).await;
    lab.until_doubted(|it| it.unconfirmed).await;
    let ran = lab.cli("guest show g").await;
    assert!(ran.code != 0 && ran.stdout.contains("3 vCPUs"), "{ran:?}");
}
