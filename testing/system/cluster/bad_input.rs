//! Bad input gets an error that names the cause, and changes nothing.

use std::time::Duration;

use stillpoint_protocol::{Identity, Network, Peer};
use stillpoint_transport::TlsNetwork;
use stillpoint_transport::pki::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

#[track_caller]
fn assert_names<T: std::fmt::Debug>(outcome: Result<T>, code: Code, cause: &str) {
    let problem = refused(outcome, code);
    assert!(problem.detail.contains(cause), "{problem:?} does not name {cause:?}");
}

/// Only the guest `g` exists, and nothing has happened to it.
async fn assert_unchanged(lab: &Lab, before: &Guest) {
    let after = lab.assert_runs("g").await;
    assert_eq!((&after.host, after.pid, after.epoch), (&before.host, before.pid, before.epoch));
    assert_eq!(lab.api.guests(Filter::default()).await.unwrap().items.len(), 1);
    assert_eq!(lab.api.migrations(Filter::default()).await.unwrap().items, []);
    assert_eq!(lab.api.drains(Filter::default()).await.unwrap().items, []);
    assert!(!lab.host(A).await.cordoned);
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_bad_guest_is_refused() {
    let lab = Lab::with(|config| config.host_memory = unit("64MiB")).await;
    let before = lab.create(small("g")).await;
    let typo = [("vpcus".to_owned(), 2.into())].into();
    let too_full = Workload { fill: 1.5, ..Workload::default() };
    for (guest, code, cause) in [
        (NewGuest { vcpus: 65, ..small("new") }, Code::Invalid, "65"),
        (NewGuest { vcpus: 1, ..small("new") }, Code::Invalid, "2 to 64"),
        (NewGuest { unknown: typo, ..small("new") }, Code::Invalid, "vpcus"),
        (NewGuest { workload: too_full, ..small("new") }, Code::Invalid, "fill"),
        (small("../new"), Code::Invalid, "name"),
        (small("g"), Code::AlreadyExists, "g"),
        (NewGuest { host: Some("nowhere".into()), ..small("new") }, Code::NotFound, "nowhere"),
        (full("new", "60MiB"), Code::NoCapacity, A),
        (NewGuest { host: None, ..full("new", "65MiB") }, Code::NoCapacity, "65MiB"),
    ] {
        assert_names(lab.api.create_guest(guest).await, code, cause);
    }
    assert_unchanged(&lab, &before).await;
}

#[tokio::test]
async fn a_bad_move_or_drain_is_refused() {
    let lab = Lab::start().await;
    let before = lab.create(small("g")).await;
    assert_names(lab.api.migrate(moving("g", A)).await, Code::Invalid, A);
    assert_names(lab.api.migrate(moving("g", "nowhere")).await, Code::NotFound, "nowhere");
    assert_names(lab.api.migrate(moving("nobody", B)).await, Code::NotFound, "nobody");
    let drain = |hosts: &[&str]| {
        let hosts = hosts.iter().map(|host| host.to_string()).collect();
        lab.api.start_drain(NewDrain { hosts, ..NewDrain::default() })
    };
    assert_names(drain(&[A, "nowhere"]).await, Code::NotFound, "nowhere");
    assert_names(drain(&[]).await, Code::Invalid, "host");
    assert_unchanged(&lab, &before).await;
}

#[tokio::test]
async fn a_move_without_room_or_of_a_moving_guest_is_refused() {
    let lab = Lab::with(|config| config.host_memory = unit("32MiB")).await;
    lab.create(full("g", "24MiB")).await;
    lab.create(NewGuest { host: Some(B.into()), ..full("squatter", "16MiB") }).await;
    assert_names(lab.api.migrate(moving("g", B)).await, Code::NoCapacity, B);

    let (id, reached) = lab.hold_at(Step::Copying, moving("g", C)).await;
    refused(lab.api.migrate(moving("g", C)).await, Code::AlreadyMigrating);
    assert_names(lab.api.migrate(moving("squatter", C)).await, Code::NoCapacity, C);
    drop(reached);
    lab.assert_commits(&id).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_wrong_token_is_refused_by_controllers_and_hosts() {
    let (lab, other) = tokio::join!(Lab::start(), Lab::with(|config| config.hosts = 0));
    let before = lab.create(small("g")).await;
    for token in ["wrong", &other.client_config().token] {
        for node in [CONTROLLER, A] {
            let (api, token) = (vec![lab.node(node).unwrap().api], token.to_owned());
            let client = Client::new(&ClientConfig { api, token, ..lab.client_config().clone() });
            assert_names(client.unwrap().pause("g", forever()).await, Code::Unauthorized, "token");
        }
    }
    assert_unchanged(&lab, &before).await;
}

#[tokio::test]
async fn a_bad_command_line_exits_with_2() {
    let lab = Lab::start().await;
    let before = lab.create(small("g")).await;
    for (arguments, cause) in [
        ("guest create new --vcpus 2 --memory 512", "unit"),
        ("guest create new --vcpus 65 --memory 8MiB", "65"),
        ("guest pause g --ttl 5", "unit"),
        ("migrate g --to host-0", A),
    ] {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(arguments.split(' ')).env("STILLPOINT_CONFIG", lab.lab_file());
        let output = command.output().await.unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.code() == Some(2) && message.contains(cause),
            "{arguments}: {message}"
        );
    }
    assert_unchanged(&lab, &before).await;
}

fn flag(lab: &Lab, node: &str, flag: &str) -> String {
    lab.node(node).unwrap().argv.into_iter().skip_while(|word| word != flag).nth(1).unwrap()
}

#[tokio::test]
async fn a_malformed_frame_ends_only_its_own_connection() {
    let lab = Lab::start().await;
    let before = lab.create(small("g")).await;
    let host = Identity::Host(A.into());
    for (caller, node, identity) in [(CONTROLLER, A, host), (B, CONTROLLER, Identity::Controller)] {
        let credentials = Credentials::load(flag(&lab, caller, "--identity").as_ref()).unwrap();
        let network = TlsNetwork::bind("127.0.0.1:0".parse().unwrap(), &credentials).await.unwrap();
        let peer = Peer { identity, address: flag(&lab, node, "--listen") };
        let reply = network.call(&peer, "{\"no such call".into(), Duration::from_secs(20)).await;
        assert!(String::from_utf8_lossy(&reply.unwrap()).contains("malformed"));

        let without_tls = tokio::net::TcpStream::connect(&peer.address).await.unwrap();
        let (reader, writer) = without_tls.into_split();
        let pages = network.open_stream(&peer).await.unwrap();
        for mut stream in [pages, Box::new(tokio::io::join(reader, writer))] {
            // Either call may be the one that finds the connection closed.
            let _ = stream.write_all(&[0xff; 4096]).await.and(stream.flush().await);
            let _ = patiently("the close", stream.read_to_end(&mut Vec::new())).await;
        }
    }
    assert_unchanged(&lab, &before).await;
    lab.move_to("g", B).await;
}

#[tokio::test]
async fn a_fault_that_cannot_hit_its_node_is_refused() {
    for (arguments, cause) in [
        ("--node ledger --fault kill_guest", "no such fault"),
        ("--fault melt", "the faults are kill,"),
        ("--with wipe", "NODE:FAULT"),
    ] {
        run(&mut stillpoint(&format!("lab table {arguments}"))).await.assert_fails(2, cause);
    }
}
