//! Keys that outlast their revocation or rotation.

use super::*;

#[tokio::test]
#[should_panic(expected = "a client has given its token to a revoked host")]
async fn a_client_refuses_the_certificate_of_a_revoked_host() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.cli(&format!("host revoke {A}")).await.done();
    // It could ask the controller first.
    let api = [A, CONTROLLER].map(|node| lab.node(node).unwrap().api).into();
    let client = Client::new(&ClientConfig { api, ..lab.client_config().clone() }).unwrap();
    let is_served =
        within(PATIENCE, async || client.guest("g").await.is_ok_and(|it| it.pid.is_some())).await;
    assert!(!is_served, "a client has given its token to a revoked host");
}
