//! An invitation admits one machine, however often it or its request is repeated.

use serde_json::{Value, json};
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_transport::pki::NewKey;

use crate::keys::{CONTROLLER, two_hosts};
use crate::site::Site;

fn invite(site: &Site, host: &str) -> Value {
    let body = json!({"addresses": [format!("{}.11", site.network)], "request_id": "once"});
    let place = format!("1:7400/v1/hosts/{host}/invite");
    let (_, answer) = site.call(&site.client_token(), &place, Some(&body.to_string()));
    serde_json::from_str::<Value>(&answer).unwrap()["token"].take()
}

fn join(site: &Site, invitation: &Value, key: &NewKey) -> u16 {
    let body = json!({"public_key": key.public_pem()}).to_string();
    site.call(invitation, "1:7400/v1/join", Some(&body)).0
}

fn new_key() -> NewKey {
    NewKey::generate().unwrap()
}

#[test]
fn a_repeated_invite_lets_no_revoked_host_back() {
    let site = two_hosts();
    assert!(invite(&site, "a").is_string() && invite(&site, "a").is_string());
    site.ok("host revoke a");
    assert_eq!(invite(&site, "a"), Value::Null);
}

#[test]
fn an_invitation_serves_one_key_as_often_as_that_asks() {
    let mut site = two_hosts();
    site.stop(1);
    site.ok("host retire a --request-id dead");
    let answers = ["a", "new"].map(|host| {
        let (invitation, key) = (invite(&site, host), new_key());
        [&key, &key, &new_key()].map(|key| join(&site, &invitation, key))
    });
    assert_eq!(answers, [[200, 200, 401]; 2]);
}

#[test]
fn an_invitation_stays_used_after_a_lost_ledger() {
    let mut site = two_hosts();
    let (invitation, key) = (invite(&site, "new"), new_key());
    assert_eq!(join(&site, &invitation, &key), 200);
    site.stop(0);
    std::fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start(CONTROLLER);
    site.ok("guest create later --memory 1MiB --request-id later");
    assert_ne!(join(&site, &invitation, &new_key()), 200, "it admits a second machine");
    assert_eq!(join(&site, &invitation, &key), 200);
}

#[test]
fn an_invitation_of_0_5_0_serves_only_a_name_that_has_not_joined() {
    let site = two_hosts();
    let signer = Signer::load(&site.path("first/controller")).unwrap();
    let answers = ["a", "new"].map(|host| {
        let addresses = vec![format!("{}.11", site.network)];
        let claims = Claims { addresses, ..Claims::new(host, Scope::Join, None) };
        join(&site, &signer.sign(&claims).into(), &new_key())
    });
    assert_eq!(answers, [401, 200]);
}
