//! Tokens through their life, and whose hold is whose.

use anyhow::Context;
use stillpoint_http::access::Scope;

use crate::harness::*;

impl Lab {
    pub async fn issue(&self, name: &str, scope: Scope) -> IssuedToken {
        let new = NewToken::new(name, scope);
        self.api.create_token(new).await.unwrap()
    }

    /// Signs it with the controller's own keys.
    pub async fn with_a_new_token(&self) -> Client {
        let argv = self.node(CONTROLLER).unwrap().argv;
        let identity = argv.iter().skip_while(|word| *word != "--identity").nth(1).unwrap();
        let signed =
            run(stillpoint("token sign admin --scope admin --json --identity").arg(identity)).await;
        self.bearing(&serde_json::from_value(signed.json()).unwrap(), CONTROLLER)
    }

    pub fn bearing(&self, issued: &IssuedToken, node: &str) -> Client {
        let (api, token) = (vec![self.node(node).unwrap().api], issued.token.clone());
        Client::new(&ClientConfig { api, token, ..self.client_config().clone() }).unwrap()
    }
}

pub async fn assert_comes_to_refuse(client: &Client) {
    eventually("the token is refused as revoked", async || {
        let outcome = client.own_token().await;
        anyhow::ensure!(
            outcome.as_ref().is_err_and(|no| no.detail.contains("revoked")),
            "{outcome:?}"
        );
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn only_an_administrator_breaks_anothers_hold_and_that_is_logged() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let backup = lab.bearing(&lab.issue("backup", Scope::Holds).await, CONTROLLER);
    let rival = lab.bearing(&lab.issue("rival", Scope::Holds).await, CONTROLLER);
    let paused = backup.pause("vm", forever()).await.unwrap();
    lab.move_to("vm", B).await;

    let by_id = Resume { pause_request_id: Some(paused.request_id.clone()), ..Resume::default() };
    refused(rival.resume("vm", by_id).await, Code::Forbidden);
    refused(rival.resume("vm", Resume::of(&paused)).await, Code::Forbidden);
    refused(rival.renew("vm", Renew::new(paused.epoch, unit("1ms"))).await, Code::Forbidden);
    assert_eq!(lab.assert_still("vm").await.holds[0].owner.as_deref(), Some("backup"));

    let log = || std::fs::read_to_string(lab.log_of(CONTROLLER)).unwrap();
    lab.resume("vm", lab.pause("vm").await.epoch).await;
    assert_eq!(lab.resume("vm", paused.epoch).await.holds_left, 0);
    let broken = format!("Resume {{ epoch: {} }}", paused.epoch);
    eventually("it is logged", async || log().find(&broken).context("not yet")).await;
    assert_eq!(log().matches("another caller's hold by=\"admin\"").count(), 1, "{}", log());
}

#[tokio::test]
async fn a_revocation_outlives_every_controller_and_any_one_disk() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let (kept, revoked) =
        (lab.issue("kept", Scope::Holds).await, lab.issue("x", Scope::Read).await);
    assert!(lab.api.revoke_token(&revoked.record.id).await.unwrap().revoked);
    refused(lab.bearing(&revoked, CONTROLLER).guest("vm").await, Code::Unauthorized);
    assert_comes_to_refuse(&lab.bearing(&revoked, A)).await;

    let down = lab.fault(FaultKind::Kill, CONTROLLER).await;
    refused(lab.bearing(&revoked, A).guest("vm").await, Code::Unauthorized);
    lab.bearing(&kept, A).pause("vm", forever()).await.unwrap();
    lab.recover(down).await;

    for node in [CONTROLLER, A] {
        lab.bounce(FaultKind::Wipe, node).await;
        assert_comes_to_refuse(&lab.bearing(&revoked, node)).await;
        lab.bearing(&kept, node).own_token().await.unwrap();
    }
}

#[tokio::test]
async fn a_host_that_lost_its_disk_has_the_revocations_before_it_takes_a_guest() {
    let lab = Lab::start().await;
    let revoked = lab.issue("x", Scope::Read).await;
    lab.api.revoke_token(&revoked.record.id).await.unwrap();
    let down = lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.undo(lab.fault(FaultKind::Wipe, A).await).await.unwrap();
    lab.undo(down).await.unwrap();

    eventually("A takes a guest", async || Ok(lab.api.create_guest(small("vm")).await?)).await;
    refused(lab.bearing(&revoked, A).guest("vm").await, Code::Unauthorized);
}

#[tokio::test]
async fn a_host_that_lost_its_disk_takes_no_token_until_a_controller_has_told_it() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let (kept, revoked) = (lab.issue("kept", Scope::Read).await, lab.issue("x", Scope::Read).await);
    lab.api.revoke_token(&revoked.record.id).await.unwrap();
    let down = lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.undo(lab.fault(FaultKind::Wipe, A).await).await.unwrap();
    eventually("the host says what it lacks", async || {
        let problem = refused(lab.bearing(&revoked, A).guest("vm").await, Code::Unreachable);
        anyhow::ensure!(problem.detail.contains("revoked tokens"), "{problem}");
        Ok(())
    })
    .await;

    lab.recover(down).await;
    eventually("it serves", async || Ok(lab.bearing(&kept, A).guest("vm").await?)).await;
    refused(lab.bearing(&revoked, A).guest("vm").await, Code::Unauthorized);
}

#[tokio::test]
async fn a_used_id_gives_no_token_of_another_ttl() {
    let lab = Lab::start().await;
    for (id, first, second) in [
        (1, "", " --ttl 1h"),
        (2, " --ttl 1h", ""),
        (3, " --ttl 30d", " --ttl 1h"),
        (4, " --ttl 1h", " --ttl 30d"),
    ] {
        let create = |ttl| format!("token create page --scope read --request-id {id}{ttl}");
        lab.cli(&create(first)).await.done();
        lab.cli(&create(second)).await.assert_fails(2, "request id was used");
    }
}

#[tokio::test]
async fn tokens_are_made_listed_and_recovered_from_the_command_line() {
    let lab = Lab::start().await;
    let create = "token create page --scope read --ttl 1h --request-id once";
    assert_eq!(lab.cli(create).await.done(), lab.cli(create).await.done());
    lab.cli(&create.replace("read", "admin")).await.assert_fails(2, "request id was used");
    lab.cli("token create page --scope join").await.assert_fails(2, "read, holds or admin");
    assert_eq!(lab.cli("token list --json").await.json()["tokens"][0]["name"], "page");

    let own = lab.api.own_token().await.unwrap().id;
    assert!(lab.cli(&format!("token revoke {own}")).await.done().ends_with("revoked"));
    lab.cli("host list").await.assert_fails(3, "revoked");
    assert_eq!(lab.with_a_new_token().await.tokens().await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_token_with_labels_reaches_only_those_guests_at_any_node() {
    let lab = Lab::start().await;
    let tenant = |name: &str| Labels::from([("tenant".into(), name.into())]);
    lab.create(NewGuest { labels: tenant("a"), ..small("mine") }).await;
    lab.create(NewGuest { labels: tenant("b"), ..small("theirs") }).await;
    let (own, foreign) = (lab.show("mine").await, lab.show("theirs").await);
    let snapshot =
        async |guest| lab.api.take_snapshot(guest, NewSnapshot::default()).await.unwrap().id;
    let (own_file, foreign_file) = (snapshot("mine").await, snapshot("theirs").await);
    let hold = lab.pause("theirs").await;
    let new = NewToken { labels: tenant("a"), ..NewToken::new("tenant", Scope::Admin) };
    let issued = lab.api.create_token(new).await.unwrap();
    for node in [CONTROLLER, A] {
        let client = lab.bearing(&issued, node);
        assert_eq!(client.own_token().await.unwrap().scope.unwrap(), "admin of tenant=a");
        let paused = eventually("it pauses", async || Ok(client.pause("mine", forever()).await?));
        client.resume("mine", Resume::of(&paused.await)).await.unwrap();
        drop(client.snapshot_file(&own_file).await.unwrap());
        let by_id = Resume { guest_id: Some(foreign.id.clone()), ..Resume::of(&hold) };
        let by_request =
            Resume { pause_request_id: Some(hold.request_id.clone()), ..Resume::default() };
        let by_try = Resume { try_id: Some("guess".into()), ..by_request.clone() };
        let refusals = [
            client.resume("theirs", by_try).await.err(),
            client.guest("theirs").await.err(),
            client.pause(&foreign.id, forever()).await.err(),
            client.resume("mine", by_id).await.err(),
            client.resume("theirs", by_request).await.err(),
            client.snapshot_file(&foreign_file).await.err(),
            client.delete_snapshot(&foreign_file).await.err(),
            client.delete_guest(&own.id).await.err(),
            client.cordon(B).await.err(),
            client.create_token(NewToken::new("wider", Scope::Admin)).await.err(),
        ];
        assert_eq!(refusals.map(|it| it.map(|it| it.code)), [Some(Code::Forbidden); 10], "{node}");
    }
    lab.assert_still("theirs").await;

    let client = lab.bearing(&issued, CONTROLLER);
    let narrowed = |label: &str| Filter { label: Some(label.into()), ..Filter::default() };
    refused(client.guests(Filter::default()).await, Code::Forbidden);
    refused(client.guests(narrowed("tenant=b")).await, Code::Forbidden);
    let listed = client.guests(narrowed("tenant=a")).await.unwrap().items;
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.name)), ["mine"]);

    lab.cli("guest set mine --label tenant=b").await.done();
    refused(client.pause("mine", forever()).await, Code::Forbidden);
    lab.cli("token create x --scope patches --label a=b").await.assert_fails(2, "no labels");
}

#[tokio::test]
async fn a_token_for_patches_runs_a_rollout_and_does_nothing_else() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let id = lab.cli("rollout start host-0 --detach").await.done().to_owned();
    let issued = lab.issue("runner", Scope::Patches).await;
    let runner = lab.bearing(&issued, CONTROLLER);
    refused(runner.pause("g", forever()).await, Code::Forbidden);
    refused(runner.cordon(B).await, Code::Forbidden);

    let file = tempfile::NamedTempFile::new().unwrap();
    let with = async |issued: &IssuedToken, line: String| {
        let config = ClientConfig { token: issued.token.clone(), ..lab.client_config().clone() };
        std::fs::write(&file, serde_json::to_vec(&config).unwrap()).unwrap();
        run(stillpoint(&line).env("STILLPOINT_CONFIG", file.path())).await
    };
    let backup = lab.issue("backup", Scope::Holds).await;
    with(&backup, format!("rollout run {id} -- true")).await.assert_fails(3, "scope patches");
    with(&issued, format!("rollout cancel {id}")).await.assert_fails(3, "scope admin");
    with(&issued, format!("rollout run {id} -- true")).await.done();
    assert_eq!(lab.api.rollout(&id).await.unwrap().state, RolloutState::Done);
}

#[tokio::test]
async fn the_event_log_hides_the_request_id_from_which_a_token_follows() {
    let lab = Lab::start().await;
    lab.issue("owner", Scope::Admin).await;
    let query = EventQuery { kind: Some("token_created".into()), ..EventQuery::default() };
    let made = lab.api.events(&query).await.unwrap().events.pop().unwrap();
    assert_eq!((&*made.kind, made.request_id), ("token_created", None));
}
