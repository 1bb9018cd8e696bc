//! Three etcd members and three controllers, of which any one may fail.

mod monitoring;

use std::time::Duration;

use futures_util::TryStreamExt;
use stillpoint_etcd::{Etcd, EtcdConfig};
use stillpoint_lab::LedgerKind;
use stillpoint_ledger::{LedgerSource, keeps_majority};

use crate::harness::*;

const MEMBERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];
const CONTROLLERS: [&str; 3] = [CONTROLLER, "controller-1", "controller-2"];

async fn start() -> Lab {
    Lab::with(|config| {
        (config.ledger, config.controllers, config.network) =
            (LedgerKind::Etcd, 3, Some(Network::default()));
    })
    .await
}

/// A call can fall into an election, so this retries as an operator's tool would.
async fn move_somehow(lab: &Lab, guest: &str, to: &str) {
    let migration = NewMigration { request_id: Some(new_request_id()), ..moving(guest, to) };
    let started = async || Ok(lab.api.migrate(migration.clone()).await?);
    lab.assert_commits(&eventually("the move starts", started).await.id).await;
}

#[tokio::test]
async fn guests_move_while_etcds_leader_is_dead_frozen_or_cut_off() {
    let lab = start().await;
    lab.create(small("g")).await;
    for (kind, to) in [(FaultKind::Kill, B), (FaultKind::Freeze, C), (FaultKind::Partition, A)] {
        let leader = lab.ledger_node().await.unwrap();
        let fault = lab.fault(kind, &leader).await;
        assert_ne!(lab.ledger_node().await.unwrap(), leader);
        move_somehow(&lab, "g", to).await;
        lab.assert_at("g", to, GuestState::Running).await;
        lab.recover(fault).await;
    }
    lab.assert_tidy().await;
}

#[tokio::test]
async fn the_leader_cannot_be_spared_while_the_others_are_cut_apart() {
    let lab = start().await;
    let argv = lab.node(CONTROLLER).unwrap().argv;
    let flag = |name| argv.iter().skip_while(|word| *word != name).nth(1).unwrap();
    let config = EtcdConfig {
        urls: flag("--ledger").split(',').map(str::to_owned).collect(),
        identity: flag("--identity").into(),
        cluster_id: "onlooker".into(),
        from: None,
        history: EtcdConfig::DEFAULT_HISTORY,
    };
    let (etcd, leader) = (Etcd::connect(&config).unwrap(), lab.ledger_node().await.unwrap());
    let until_spare_is = async |wanted: bool| {
        eventually("the leader is judged so", async || {
            let members = etcd.open().await?.members().await?;
            let is_spare = keeps_majority(&members, |member| member.name == leader);
            // A member that is only slow to answer must not pass for the cut.
            let is_whole = members.iter().all(|member| member.is_serving);
            let has_abdicated = lab.ledger_node().await? != leader;
            anyhow::ensure!(is_spare == wanted && (is_whole || has_abdicated), "{members:?}");
            Ok(())
        })
        .await;
    };
    until_spare_is(true).await;
    let others = Vec::from_iter(MEMBERS.into_iter().filter(|name| *name != leader));
    let cut = lab.cut(&others[..1], &others[1..]).await.unwrap();
    let hears_the_cut = async || {
        let deaf = etcd.open().await?.hard_of_hearing().await;
        anyhow::ensure!(deaf.iter().eq(&others), "{deaf:?}");
        Ok(())
    };
    eventually("the cut shows", hears_the_cut).await;
    until_spare_is(false).await;
    eventually("it still shows once etcd has noticed it", hears_the_cut).await;
    lab.undo(cut).await.unwrap();
    until_spare_is(true).await;
}

#[tokio::test]
async fn nothing_is_forgotten_when_each_member_in_turn_has_an_old_or_empty_disk() {
    let lab = start().await;
    let old = lab.copy_disk(MEMBERS[0]).await.unwrap();
    lab.create(small("g")).await;
    let moved = lab.move_to("g", B).await;
    lab.recover(lab.roll_back(&old).await.unwrap()).await;
    for member in &MEMBERS[1..] {
        lab.bounce(FaultKind::Wipe, member).await;
    }
    // Only the ledger remembers a finished migration, and a restarted controller has to ask it.
    lab.bounce(FaultKind::Kill, CONTROLLER).await;
    assert!(lab.host_client(CONTROLLER).unwrap().migration(&moved.id).await.unwrap().activated);
    move_somehow(&lab, "g", C).await;
}

/// The second fault comes at each stage of the first member's return.
#[tokio::test]
async fn the_leader_can_lose_its_disk_just_after_another_member_has_restarted() {
    let lab = start().await;
    lab.create(small("g")).await;
    for delay_ms in [0, 100, 200, 400, 800] {
        let outage = lab.fault(FaultKind::Kill, &lab.ledger_node().await.unwrap()).await;
        let leader = lab.ledger_node().await.unwrap();
        lab.undo(outage).await.unwrap();
        sleep(Duration::from_millis(delay_ms)).await;
        lab.bounce(FaultKind::Wipe, &leader).await;
    }
    move_somehow(&lab, "g", B).await;
}

#[tokio::test]
async fn pauses_go_on_while_all_of_etcd_is_down() {
    let lab = start().await;
    lab.create(small("g")).await;
    let mut outages = Vec::new();
    for member in MEMBERS {
        outages.push(lab.fault(FaultKind::Kill, member).await);
    }
    for _ in 0..20 {
        let hold = lab.pause("g").await;
        sleep(Duration::from_millis(300)).await;
        lab.resume("g", hold.epoch).await;
    }
    for outage in outages {
        lab.undo(outage).await.unwrap();
    }
    lab.ready().await.unwrap();
    move_somehow(&lab, "g", B).await;
    lab.assert_tidy().await;
}

/// Two of the three fail in each turn, so one turn or another hits the one in charge.
async fn drains_outlive_controllers(kind: FaultKind) {
    let lab = start().await;
    let mut guests = Vec::new();
    for (host, survivor) in [A, B, C].into_iter().zip(CONTROLLERS) {
        for _ in 0..6 {
            let guest = small(&format!("guest-{}", guests.len()));
            guests.push(lab.create(NewGuest { host: Some(host.into()), ..guest }).await.name);
        }
        let trap = lab.trap(Step::Copying, |_| true).unwrap();
        let id = lab.drain(&[host]).await;
        let reached = patiently("the first attempt", trap.sprung()).await;
        let mut faults = Vec::new();
        for controller in CONTROLLERS.into_iter().filter(|controller| *controller != survivor) {
            faults.push(lab.fault(kind, controller).await);
        }
        drop(reached);
        lab.wait_for_drain(&id, DrainState::Done).await;
        lab.api.uncordon(host).await.unwrap();
        for fault in faults {
            lab.recover(fault).await;
        }
        lab.assert_tidy().await;
        assert_eq!(lab.host(host).await.guests, 0, "a controller that came back did harm");
    }
    for guest in guests {
        lab.assert_runs(&guest).await;
    }
}

#[tokio::test]
async fn a_drain_outlives_the_death_of_its_controller() {
    drains_outlive_controllers(FaultKind::Kill).await;
}

#[tokio::test]
async fn a_frozen_controller_is_replaced_and_does_no_harm_when_it_thaws() {
    drains_outlive_controllers(FaultKind::Freeze).await;
}

#[tokio::test]
async fn the_lead_leaves_a_member_with_a_slow_disk_and_goes_to_no_other_that_has_one() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers, config.fallible_syncs) = (LedgerKind::Etcd, 3, true);
    })
    .await;
    lab.create(small("g")).await;
    let leader = lab.ledger_node().await.unwrap();
    let sound = MEMBERS.into_iter().find(|member| *member != leader).unwrap();
    for member in MEMBERS.into_iter().filter(|member| *member != sound) {
        // Too quick for etcd to hold an election by itself.
        lab.slow_syncs(member, Duration::from_millis(120)).unwrap();
    }
    eventually("the sound member leads", async || {
        anyhow::ensure!(lab.ledger_node().await? == sound);
        Ok(())
    })
    .await;
    move_somehow(&lab, "g", B).await;
}

#[tokio::test]
async fn gauges_refusals_and_aborts_name_a_ledger_that_is_away() {
    let lab = start().await;
    lab.create(small("g")).await;
    let client = lab.host_client(CONTROLLER).unwrap();
    let shows = async |serving: u32| {
        let gauge = |name, value| format!("\nstillpoint_ledger_members{name} {value}.0\n");
        let wanted = [gauge("", 3), gauge("_serving", serving)];
        eventually("the gauges count the members", async || {
            let pieces: Vec<_> = client.metrics().await?.try_collect().await?;
            let metrics = String::from_utf8(pieces.concat())?;
            anyhow::ensure!(wanted.iter().all(|line| metrics.contains(line)), "{metrics}");
            Ok(())
        })
        .await;
    };
    shows(3).await;
    let dead = lab.fault(FaultKind::Kill, MEMBERS[0]).await;
    shows(2).await;
    lab.recover(dead).await;
    shows(3).await;

    let order = NewMigration { deadline: Some(unit("10s")), ..moving("g", B) };
    let (_, reached) = lab.hold_at(Step::Copying, order).await;
    let _cut = lab.cut(&CONTROLLERS, &MEMBERS).await.unwrap();
    drop(reached);
    shows(0).await;
    let refusal = refused(client.migrations(Filter::default()).await, Code::Unreachable);
    let source = lab.host_client(A).unwrap();
    let abort = eventually("the source gives up", async || {
        let reason = source.handoffs().await?.handoffs.pop().and_then(|part| part.reason);
        reason.ok_or_else(|| anyhow::anyhow!("it still waits"))
    });
    for words in [refusal.detail, abort.await] {
        assert!(words.contains("the ledger did not answer in time: https://"), "{words}");
    }
}
