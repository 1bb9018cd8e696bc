//! What a tenant's token is told by the event log.

use std::time::Duration;

use super::*;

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
#[should_panic(expected = "the former tenant is sent the next one's events")]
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
#[should_panic(expected = "the cursor has passed the recovery")]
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

#[test]
#[should_panic(expected = "unknown field `request_id`")]
fn an_export_and_an_acknowledgement_take_a_request_id_like_any_other_call() {
    use serde_json::{from_value, json};
    from_value::<NewExport>(json!({"guest_id": "1", "request_id": "once"})).unwrap();
    from_value::<Acknowledgement>(json!({"notice": "1", "request_id": "once"})).unwrap();
}
