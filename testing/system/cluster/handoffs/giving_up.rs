//! How a move ends whose source is no longer heard, or has lost its guest.

use anyhow::ensure;

use crate::harness::*;

#[tokio::test]
async fn a_mute_source_gets_its_guest_back_whatever_else_is_sent_to_it() {
    let lab = Lab::with(|it| (it.hosts, it.network) = (2, Some(Network::default()))).await;
    let guests = [lab.create(small("g")).await, lab.create(small("h")).await];
    let neighbour = lab.create(NewGuest { host: Some(B.into()), ..small("neighbour") }).await;
    let (id, first) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    let (_, second) = lab.hold_at(Step::Verified, unhurried("h", B)).await;
    let _mute = lab.fault(FaultKind::Mute, A).await;
    let [source, destination] = [A, B].map(|host| lab.host_client(host).unwrap());
    // Each leaves a call to the source unacknowledged.
    let (api, look) = (lab.api.clone(), id.clone());
    tokio::spawn(async move { api.migration(&look).await });
    tokio::spawn(async move { destination.pause(&neighbour.id, forever()).await });
    drop((first, second));
    eventually("both guests go on at the source", async || {
        let told = source.handoffs().await?.handoffs;
        ensure!(told.len() == guests.len(), "{told:?}");
        ensure!(told.iter().all(|it| it.mark == "kept" && it.finished), "{told:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_guest_that_dies_in_the_copy_has_not_landed_on_its_source() {
    let lab = Lab::with(|config| config.link = unit("4MiB/s")).await;
    lab.create(full("g", "64MiB")).await;
    let id = lab.start_copying(moving("g", B)).await;
    let _dead = lab.fault(FaultKind::KillGuest, A).await;
    assert_eq!(lab.landing_of(&id).await, Landed::Lost);
}
