//! What a tenant sees of its guest and of a drain, and may say to it.

use std::time::Duration;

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

/// Its token is for the guest `g`, which is on A.
async fn lab_with_tenant() -> (Lab, Client) {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.cli("guest set g --label tenant=alice").await.done();
    let token = lab.cli("token create alice --scope read --label tenant=alice").await.done().into();
    let tenant = Client::new(&ClientConfig { token, ..lab.client_config().clone() }).unwrap();
    (lab, tenant)
}

/// A call must be waiting by the time of the change, which no client can see. So each try leaves more time.
const TRIES: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(3), Duration::from_secs(9)];

async fn next_of(lab: &Lab, kind: &str, wait: Duration) -> EventQuery {
    let after = Some(lab.api.events(&EventQuery::default()).await.unwrap().next);
    let (guest, kind, wait) = (Some("g".into()), Some(kind.into()), Some(Span(wait)));
    EventQuery { after, guest, kind, wait, ..EventQuery::default() }
}

#[tokio::test]
async fn an_open_poll_ends_when_its_guest_passes_to_another_tenant() {
    let (lab, tenant) = lab_with_tenant().await;
    for lead in TRIES {
        let query = next_of(&lab, "migration_committed", 5 * lead).await;
        let hand_over = async {
            sleep(lead).await;
            lab.cli("guest set g --label tenant=bob").await.done();
            lab.cli("migrate g --max-blackout 20s").await.done();
        };
        let (page, ()) = tokio::join!(tenant.events(&query), hand_over);
        let sent = page.map_or(Vec::new(), |page| page.events);
        assert!(sent.is_empty(), "the former tenant is sent the next one's events: {sent:?}");
        lab.cli("guest set g --label tenant=alice").await.done();
    }
}

#[tokio::test]
async fn a_tenant_that_follows_a_name_gets_the_events_of_a_guest_that_is_booted_afresh() {
    let (lab, tenant) = lab_with_tenant().await;
    for lead in TRIES {
        Process::kill_all(&[lab.process_of("g").await]).unwrap();
        lab.assert_lost("g").await;
        let query = next_of(&lab, "guest_recovered", 4 * lead).await;
        let boot = async {
            sleep(lead).await;
            lab.cli("guest recover g --afresh").await.done();
        };
        let (first, ()) = tokio::join!(tenant.events(&query), boot);
        let first = first.unwrap();
        let rest = EventQuery { after: Some(first.next), wait: Some(Span(lead)), ..query };
        let is_told =
            !first.events.is_empty() || !tenant.events(&rest).await.unwrap().events.is_empty();
        assert!(is_told, "the cursor has passed the recovery");
    }
}
