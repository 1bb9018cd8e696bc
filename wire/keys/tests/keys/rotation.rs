use std::fs;
use std::sync::atomic::Ordering::SeqCst;

use stillpoint_api::Code;
use stillpoint_protocol::{KeyClient, KeyJudge};
use stillpoint_transport::pki::{CA_KEY_FILE, KEYRING_FILE};

use crate::rig::{Folders, LONG};

#[tokio::test]
async fn a_power_cut_after_any_message_shuts_nobody_out_and_another_controller_goes_on() {
    for messages in 0.. {
        let folders = Folders::new();
        let cluster = folders.start().await;
        let old = cluster.nodes[0].token();
        cluster.fuse.store(messages, SeqCst);
        if cluster.replace_keys(0).await.is_ok() {
            return assert!(messages > 60, "it took only {messages} messages");
        }
        assert!(cluster.fuse.load(SeqCst) < 0, "it failed by itself");
        let certified_by = cluster.nodes[0].keeper.show().certified_by;
        let is_announced = cluster.revoked_before.load(SeqCst) >= certified_by;
        assert!(is_announced, "a host that is left out can no longer be told of the drop");
        drop(cluster);

        let cluster = folders.start().await;
        cluster.assert_whole().await;
        cluster.replace_keys(1).await.unwrap();
        cluster.assert_rotated();
        assert!(cluster.nodes.iter().all(|node| !node.takes(&old)));
    }
}

#[tokio::test]
async fn no_call_fails_during_a_rotation_and_one_from_before_it_is_answered() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    let (controller, host) = (&cluster.nodes[0], &cluster.nodes[2]);
    let rotate = async {
        host.daemon.waiting.notified().await;
        tokio::select! {
            rotated = cluster.replace_keys(0) => rotated.unwrap(),
            () = async { loop { cluster.assert_whole().await } } => {}
        }
        cluster.assert_whole().await;
        host.daemon.released.notify_one();
    };
    assert_eq!(tokio::join!(controller.call(host, "wait"), rotate).0.unwrap(), "wait");
    cluster.assert_rotated();
}

#[tokio::test]
async fn old_keys_work_until_the_finish_and_then_not_even_on_an_open_connection() {
    let folders = Folders::new();
    let (cluster, copy) = (folders.start().await, folders.open("a").await);
    let (controller, old) = (&cluster.nodes[0], cluster.nodes[0].token());
    cluster.wardens[0].rotate("id", &[]).await.unwrap();
    assert!(copy.call(controller, "hello").await.is_ok() && controller.takes(&old));

    cluster.wardens[0].finish(cluster.newest(0), &[], false).await.unwrap();
    for _open_and_then_new in 0..2 {
        copy.call(controller, "hello").await.unwrap_err();
    }
    assert!(!controller.takes(&old));
    controller.keeper.checker().check_signature(&old).expect("it can still withdraw its pause");
}

#[tokio::test]
async fn rotations_that_two_controllers_begin_apart_end_in_one_set_of_keys() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    for (warden, other) in cluster.wardens.iter().zip([1, 0]) {
        warden
            .rotate("id", std::slice::from_ref(&cluster.nodes[other].peer.address))
            .await
            .unwrap();
    }
    let [one, other] = [0, 1].map(|controller| cluster.newest(controller));
    assert_ne!(one, other);
    _ = tokio::join!(
        cluster.wardens[0].finish(one, &[], false),
        cluster.wardens[1].finish(other, &[], false)
    );
    cluster.assert_whole().await;
    cluster.wardens[0].finish(one.max(other), &[], false).await.unwrap();
    cluster.assert_rotated();
}

#[tokio::test]
async fn a_node_that_cannot_store_the_keys_is_named_and_nothing_is_signed_with_them() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    fs::rename(folders.of("b"), folders.of("away")).unwrap();
    let refusal = cluster.wardens[0].rotate("id", &[]).await.unwrap_err();
    assert!(refusal.code == Code::NotReady && refusal.detail.contains("\nb: "), "{refusal}");
    cluster.wardens[0].finish(cluster.newest(0), &[], false).await.unwrap_err();
    cluster.assert_whole().await;
}

#[tokio::test]
async fn a_node_gets_only_the_kinds_of_secret_that_it_had() {
    let folders = Folders::new();
    fs::remove_file(folders.of("second").join(CA_KEY_FILE)).unwrap();
    let cluster = folders.start().await;
    assert_eq!(cluster.replace_keys(1).await.unwrap_err().code, Code::NotHere);
    cluster.replace_keys(0).await.unwrap();
    let secrets = |name| {
        let stored = fs::read_to_string(folders.of(name).join(KEYRING_FILE)).unwrap();
        ["PRIVATE KEY", "token_pkcs8"].map(|word| stored.contains(word))
    };
    assert_eq!(["first", "second", "a"].map(secrets), [[true; 2], [false, true], [false; 2]]);
    cluster.assert_whole().await;
}

#[tokio::test]
async fn a_node_takes_no_keys_from_a_host_and_none_that_would_shut_it_out() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    cluster.wardens[0].rotate("id", &["b".into()]).await.unwrap();
    let [controller, _, a, b] = &cluster.nodes[..] else { panic!() };
    let mut keyring = controller.keeper.keyring().for_hosts();
    let from_host = KeyClient { network: &*a.network, peer: &b.peer, budget: LONG };
    assert_eq!(from_host.keys_merge(keyring.clone()).await.unwrap_err().code, Code::Forbidden);

    keyring.signs_certificates = keyring.newest();
    keyring.drop_before(keyring.newest());
    let from_controller = KeyClient { network: &*controller.network, ..from_host };
    let refusal = from_controller.keys_merge(keyring).await.unwrap_err();
    assert!(refusal.detail.contains("does not vouch"), "{refusal}");
    assert!(!folders.of("b").join(KEYRING_FILE).exists());
}

#[tokio::test]
async fn a_controller_that_is_left_out_makes_no_host_doubt_its_keys() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    let [first, left_out, host, _] = &cluster.nodes[..] else { panic!("there are four nodes") };
    let without = [left_out.peer.address.clone()];
    cluster.wardens[0].rotate("id", &without).await.unwrap();
    let bearer =
        stillpoint_api::Bearer::from(&*host.keeper.checker().check(&first.token()).unwrap());
    // It dials that controller after each step, and so also while it has a new certificate and both authorities.
    for steps in 0.. {
        cluster.fuse.store(steps, std::sync::atomic::Ordering::SeqCst);
        let finished = cluster.wardens[0].finish(cluster.newest(0), &without, false).await;
        drop(host.call(left_out, "hello").await);
        assert_eq!(host.keeper.check_key_of(&bearer), Ok(()), "it refuses a good token");
        if finished.is_ok() {
            break;
        }
    }
}

#[tokio::test]
async fn a_host_that_restarts_in_a_rotation_that_has_signed_nothing_takes_the_only_tokens() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    fs::rename(folders.of("b"), folders.of("away")).unwrap();
    cluster.wardens[0].rotate("id", &[]).await.unwrap_err();
    let keeper = folders.open("a").await.keeper;
    assert_eq!(keeper.show().stage.sets.len(), 2);
    let claims = keeper.checker().check(&cluster.nodes[0].token()).unwrap();
    assert_eq!(keeper.check_key_of(&(&*claims).into()), Ok(()), "no token is left that it takes");
}

#[tokio::test]
async fn a_neighbour_makes_a_host_doubt_its_tokens_if_the_rotation_has_ended_without_it() {
    let folders = Folders::new();
    let cluster = folders.start().await;
    let [controller, _, _, b] = &cluster.nodes[..] else { panic!("there are four nodes") };
    let (dropped, warden, without) = (controller.token(), &cluster.wardens[0], ["a".to_owned()]);
    fs::rename(folders.of("b"), folders.of("away")).unwrap();
    warden.rotate("id", &[]).await.unwrap_err();
    fs::rename(folders.of("away"), folders.of("b")).unwrap();
    warden.rotate("again", &without).await.unwrap();
    warden.finish(cluster.newest(0), &without, false).await.unwrap();

    let a = folders.open("a").await;
    a.call(b, "hello").await.unwrap_err();
    let claims = a.keeper.checker().check(&dropped).unwrap();
    assert!(a.keeper.check_key_of(&(&*claims).into()).is_err(), "it takes a dropped token");
}
