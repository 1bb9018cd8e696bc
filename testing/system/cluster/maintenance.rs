//! What a tenant sees of a drain, and may say to it.

use anyhow::Context;

use crate::harness::*;

#[tokio::test]
async fn a_confined_token_reads_and_acknowledges_only_what_concerns_its_own_guest() {
    let lab = Lab::start().await;
    // An earlier guest of the name was another tenant's.
    lab.create(small("mine")).await;
    let foreign = lab.api.migrate(moving("mine", B)).await.unwrap().id;
    lab.assert_commits(&foreign).await;
    lab.cli("guest delete mine").await.done();
    for (name, team) in [("mine", "a"), ("theirs", "b")] {
        lab.create(NewGuest { host: Some(A.into()), ..small(name) }).await;
        lab.cli(&format!("guest set {name} --label team={team} --notice 1h")).await.done();
    }
    let token = lab.cli("token create tenant --scope holds --label team=a").await.done().into();
    let tenant = Client::new(&ClientConfig { token, ..lab.client_config().clone() }).unwrap();
    let of = |guest: &str| EventQuery { guest: Some(guest.into()), ..EventQuery::default() };
    let moves_of = |guest: &str| Filter { guest: Some(guest.into()), ..Filter::default() };
    lab.cli("guest maintenance mine --ack").await.assert_fails(3, "has no notice");

    lab.cli(&format!("drain {A} --detach")).await.done();
    let notice = eventually("it is told", async || {
        let events = tenant.events(&of("mine")).await?.events;
        events.into_iter().find(|it| it.kind == "notice_given").context("no notice yet")
    })
    .await;
    let id = notice.subject.unwrap();
    refused(tenant.acknowledge("theirs", &id).await, Code::Forbidden);
    tenant.acknowledge("mine", &id).await.unwrap();
    let moves = eventually("it is moved", async || {
        let moves = tenant.migrations(moves_of("mine")).await?.items;
        moves.first().context("no move yet").cloned().map(|_| moves)
    })
    .await;
    assert!(moves.iter().all(|it| Some(&it.guest_id) == notice.guest_id.as_ref()), "{moves:?}");
    tenant.migration(&moves[0].id).await.unwrap();
    let events = tenant.events(&of("mine")).await.unwrap().events;
    assert!(events.iter().all(|it| it.guest_id == notice.guest_id), "{events:?}");

    refused(tenant.events(&of("theirs")).await, Code::Forbidden);
    refused(tenant.events(&EventQuery::default()).await, Code::Forbidden);
    refused(tenant.migrations(moves_of("theirs")).await, Code::Forbidden);
    refused(tenant.migrations(Filter::default()).await, Code::Forbidden);
    refused(tenant.maintenance("theirs").await, Code::Forbidden);
    assert!(tenant.migration(&foreign).await.is_err());

    assert!(lab.cli("guest maintenance theirs").await.done().contains("to be moved in 3"));
    assert_eq!(lab.show("theirs").await.host, A);
    assert!(lab.cli("guest maintenance theirs --ack").await.done().contains("acknowledged"));
}
