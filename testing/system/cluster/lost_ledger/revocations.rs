//! No node takes a token on the word of a list that may lack its revocation.

use std::fs;

use super::*;

#[tokio::test]
async fn a_revocation_fails_and_names_each_host_that_has_not_stored_it() {
    let lab = Lab::start().await;
    let leaver = lab.new_token("leaver").await;
    let away = lab.fault(FaultKind::Kill, C).await;
    let problem = refused(lab.api.revoke_token(&leaver.record.id).await, Code::Unreachable);
    assert!(problem.detail.contains(C), "{problem}");
    refused(lab.client_with(&leaver).census().await, Code::Unauthorized);

    lab.recover(away).await;
    lab.api.revoke_token(&leaver.record.id).await.unwrap();
    for host in [A, B, C] {
        assert!(fs::read_to_string(lab.notes_of(host)).unwrap().contains(&leaver.record.id));
    }
}

#[tokio::test]
async fn a_restart_forgets_no_revocation_that_a_slow_disk_has_yet_to_take() {
    let lab = Lab::start().await;
    let leaver = lab.new_token("leaver").await;
    let before = lab.until_noted(A, &leaver.record.id).await;
    lab.api.revoke_token(&leaver.record.id).await.unwrap();
    lab.fault(FaultKind::Kill, CONTROLLER).await;

    let api = vec![lab.node(A).unwrap().api];
    let config = ClientConfig { api, token: leaver.token, ..lab.client_config().clone() };
    // As such a disk leaves them, and then as a damaged one does.
    for on_disk in [&before[..], "{"] {
        let down = lab.fault(FaultKind::Kill, A).await;
        fs::write(lab.notes_of(A), on_disk).unwrap();
        lab.undo(down).await.unwrap();
        let admin = lab.host_client(A).unwrap();
        eventually("the daemon answers", async || Ok(admin.own_token().await?)).await;
        refused(Client::new(&config).unwrap().own_token().await, Code::Unauthorized);
    }
}

#[tokio::test]
async fn a_controller_that_is_rebuilt_from_its_keys_takes_no_token_until_a_host_answers() {
    let lab = Lab::start().await;
    let leaver = lab.new_token("leaver").await;
    lab.api.revoke_token(&leaver.record.id).await.unwrap();
    let mut hosts = Vec::new();
    for host in [A, B, C] {
        hosts.push(lab.fault(FaultKind::Kill, host).await);
    }

    // A backup from before the revocation, and then one from before any host had joined.
    for (missing, takes_the_first_token) in [("revoked", false), ("hosts.json", true)] {
        let lost = lab.fault(FaultKind::Wipe, CONTROLLER).await;
        fs::remove_file(lab.identity_of(CONTROLLER).join(missing)).unwrap();
        lab.undo(lost).await.unwrap();
        lab.gathered().await;
        refused(lab.client_with(&leaver).tokens().await, Code::Unreachable);
        assert_eq!(lab.api.tokens().await.is_ok(), takes_the_first_token);
    }

    for fault in hosts {
        lab.undo(fault).await.unwrap();
    }
    lab.ready().await.unwrap();
    refused(lab.client_with(&leaver).census().await, Code::Unauthorized);
}

#[tokio::test]
async fn the_list_of_tokens_names_the_hosts_that_may_bring_more() {
    let lab = Lab::start().await;
    lab.until_noted(A, C).await;
    lab.until_noted(B, C).await;
    lab.fault(FaultKind::Kill, C).await;
    lab.restart_controller(FaultKind::Wipe).await;
    eventually("only the silent host is awaited", async || {
        let listed = lab.cli("token list --json").await;
        ensure!(listed.json()["awaited"] == serde_json::json!([C]), "{listed:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_lost_ledger_takes_no_name_for_new_though_no_host_knows_of_a_guest() {
    let lab = Lab::start().await;
    let known_hosts = lab.identity_of(CONTROLLER).join("hosts.json");
    eventually("the controller has noted its hosts", async || Ok(fs::metadata(&known_hosts)?))
        .await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    let guest =
        eventually("it is made", async || Ok(lab.api.create_guest(small("g")).await?)).await;
    assert!(guest.epoch > 1 << 32, "an earlier guest's stamp could match {}", guest.epoch);
}

#[tokio::test]
async fn a_daemon_that_has_heard_no_controller_since_it_started_deletes_no_guest() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    let direct = lab.host_client(A).unwrap();
    eventually("the daemon answers", async || Ok(direct.guest("g").await?)).await;
    refused(direct.delete_guest("g").await, Code::Unreachable);
    lab.recover(outage).await;
    eventually("it is deleted", async || Ok(direct.delete_guest("g").await?)).await;
}

/// Host A misses a revocation, and comes back while these nodes are down. It then gets the token.
async fn use_revoked_token_without(down: &[&str]) -> Result<Guest, Code> {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let leaver = lab.new_token("leaver").await;
    lab.until_stops_are_durable("g").await;
    let away = lab.fault(FaultKind::Kill, A).await;
    let refusal = refused(lab.api.revoke_token(&leaver.record.id).await, Code::Unreachable);
    assert!(refusal.detail.contains(&format!("may still take it: {A}")), "{refusal}");
    for node in down {
        lab.fault(FaultKind::Kill, node).await;
    }
    lab.undo(away).await.unwrap();
    let direct = lab.host_client(A).unwrap();
    eventually("the daemon answers", async || Ok(direct.guest("g").await?)).await;
    lab.bearing(&leaver, A).guest("g").await.map_err(|it| it.code)
}

impl Lab {
    /// Its host then knows its neighbours.
    async fn until_stops_are_durable(&self, guest: &str) {
        eventually("a stop is durable", async || {
            let paused = self.api.pause(guest, forever()).await?;
            self.resume(guest, paused.epoch).await;
            ensure!(paused.durable == Some(true));
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_host_that_is_cut_off_refuses_a_token_that_was_revoked_meanwhile() {
    use_revoked_token_without(&[CONTROLLER]).await.expect_err("the revoked token is taken");
}

#[tokio::test]
#[should_panic(expected = "the revoked token is taken")]
async fn a_host_that_reaches_no_other_node_refuses_a_token_that_was_revoked_meanwhile() {
    use_revoked_token_without(&[CONTROLLER, B, C]).await.expect_err("the revoked token is taken");
}

#[tokio::test]
async fn what_a_revoked_first_token_makes_after_a_rebuild_ends_when_the_hosts_are_back() {
    let lab = Lab::start().await;
    let first = lab.api.own_token().await.unwrap().id;
    let alice = lab.client_with(&lab.new_token("alice").await);
    alice.create_guest(small("g")).await.unwrap();
    alice.revoke_token(&first).await.unwrap();
    let mut hosts = Vec::new();
    for host in [A, B, C] {
        hosts.push(lab.fault(FaultKind::Kill, host).await);
    }
    let lost = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    for missing in ["revoked", "hosts.json"] {
        fs::remove_file(lab.identity_of(CONTROLLER).join(missing)).unwrap();
    }
    lab.undo(lost).await.unwrap();
    let new = |name| NewToken::new(name, Scope::Admin);
    let late = eventually("it makes one", async || Ok(lab.api.create_token(new("late")).await?));
    let late = late.await;
    let later = lab.client_with(&late).create_token(new("later")).await.unwrap();
    // Nor does it help them to revoke their maker once more.
    lab.client_with(&late).revoke_token(&first).await.unwrap();

    for fault in hosts {
        lab.undo(fault).await.unwrap();
    }
    let guest = eventually("the hosts are back", async || Ok(alice.guest("g").await?)).await;
    for token in [late, later] {
        refused(lab.client_with(&token).census().await, Code::Unauthorized);
        let (api, ca) = (vec![lab.node(&guest.host).unwrap().api], lab.client_config().ca.clone());
        let on_host = Client::new(&ClientConfig { api, ca, token: token.token }).unwrap();
        refused(on_host.guest("g").await, Code::Unauthorized);
        let listed = alice.tokens().await.unwrap();
        assert!(listed.iter().any(|it| it.id == token.record.id && it.revoked));
    }
}
