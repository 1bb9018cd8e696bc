//! Drains and cordons, while controllers and the ledger fail.

mod cut_paths;
mod last_resorts;
mod majority;
mod slow_hosts;
mod uncalled;

use super::*;
use crate::simulator::operator::OWNER;

/// Each controller misses one abort on each host, so one of them is the planner and not its mover.
#[test]
fn a_drain_goes_on_after_an_abort_that_its_planner_did_not_see() {
    play_with_three_controllers(|scene| async move {
        for controller in ["c0", "c1", "c2"] {
            for (host, next) in [(A, B), (B, "h2"), ("h2", A)] {
                let (sprung, token) = oneshot::channel();
                *scene.fleet.storm.trap.lock() = Some((Step::Copying, sprung));
                let order = NewDrain { hosts: vec![host.into()], ..NewDrain::default() };
                let start =
                    |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
                let drain = scene.operator.ask("drain", start).await.unwrap().id;
                let reached = token.await.unwrap();
                let frozen = scene.fault(Kind::FreezeController, controller, ms(1500)).await;
                scene.fault(Kind::LedgerRestarts, controller, ms(0)).await;
                frozen.await.unwrap();
                drop(reached);
                sleep(ms(15_000)).await;
                assert!(scene.node(host).computer.processes().is_empty(), "{host} kept its guest");

                let which = Uncordon { drain: Some(drain), ..Uncordon::default() };
                let end = |api: Arc<dyn FleetService>| async move {
                    api.uncordon(host, which, OWNER).await
                };
                scene.operator.ask("uncordon", end).await.unwrap();
                if scene.node(next).computer.processes().is_empty() {
                    let id = scene.start(move_to(next)).await;
                    assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
                }
                sleep(ms(500)).await;
            }
        }
    });
}

#[test]
fn a_wiped_host_that_an_old_ledger_finds_empty_keeps_the_cordons_that_others_carry() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let cordon = async |owner: &'static str| {
            let take = |api: Arc<dyn FleetService>| async move {
                api.cordon(B, NewCordon::default(), owner).await
            };
            scene.operator.ask("cordon", take).await.unwrap();
        };
        // So that the old disk has a cordon that has yet to be found safe.
        scene.record(B, Harm::HostDisturbed, ms(500));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(500));
        cordon(OWNER).await;
        let old = scene.fleet.store.memory.backup();
        cordon("another").await;
        sleep(ms(3000)).await;
        for carrier in [A, "h2"] {
            scene.fault(Kind::KillHost, carrier, ms(1800)).await;
        }
        scene.swap_disk(B, Files::new()).await;
        scene.roll_back(old).await;
        sleep(ms(8000)).await;
        let host = scene.operator.ask("host", |api| async move { api.host(B).await }).await;
        assert_eq!(host.unwrap().cordons.len(), 2);
    });
}

#[test]
fn a_ledger_that_goes_back_unnoticed_ends_no_cordon_by_writing_to_the_old_mark() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let old = scene.fleet.store.memory.backup();
        let take = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, NewCordon::default(), "patcher").await
        };
        let cordon = scene.operator.ask("cordon", take).await.unwrap().cordon;
        sleep(ms(2000)).await;

        // No host can give the cordon back before the write.
        for host in [A, B, "h2"] {
            scene.cut(Some(host), None, ms(1500)).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(300)).await;
        let end = |api: Arc<dyn FleetService>| async move {
            api.uncordon(B, Uncordon::default(), OWNER).await
        };
        let forgetful = scene.operator.ask("host", |api| async move { api.host(B).await }).await;
        assert!(!forgetful.unwrap().cordoned);
        let left = scene.operator.ask("uncordon", end).await.unwrap().cordons;
        assert!(left.iter().all(|it| it.id == cordon), "{left:?}");
        let ledger = stillpoint_ledger::LedgerSource::open(&scene.fleet.store.memory).await;
        let (receipts, _) = ledger.unwrap().range("receipt/").await.unwrap();
        let read = |value| serde_json::from_slice::<serde_json::Value>(value).unwrap();
        let receipts = receipts.iter().map(|it| read(&it.value));
        let uncordons = receipts.filter(|it| it.get("forced").is_some());
        let cordoned = Vec::from_iter(uncordons.map(|mut it| it["cordoned"].take()));
        assert_eq!(cordoned, [false], "the uncordon has not written to the old mark");

        sleep(ms(8000)).await;
        let host =
            scene.operator.ask("host", |api| async move { api.host(B).await }).await.unwrap();
        assert_eq!(Vec::from_iter(host.cordons.iter().map(|it| &it.id)), [&cordon]);
        assert!(host.safe_to_reboot);
    });
}

#[test]
fn a_ledger_that_goes_back_unnoticed_to_an_ended_cordon_calls_no_host_with_a_guest_safe() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        let id = scene.operator.ask("drain", start).await.unwrap().id;
        let is_safe = async || {
            let id = id.clone();
            let drain = scene.operator.ask("drain", |api| async move { api.drain(&id).await });
            let host = scene.operator.ask("host", |api| async move { api.host(B).await });
            let (drain, host) = tokio::join!(biased; drain, host);
            [drain.unwrap().hosts[0].safe_to_reboot, host.unwrap().safe_to_reboot]
        };
        sleep(ms(2000)).await;
        assert_eq!(is_safe().await, [true; 2]);
        let old = scene.fleet.store.memory.backup();
        let end = |api: Arc<dyn FleetService>| async move {
            api.uncordon(B, Uncordon::default(), OWNER).await
        };
        scene.operator.ask("uncordon", end).await.unwrap();
        let moved = scene.start(move_to(B)).await;
        assert_eq!(scene.outcome_of(&moved).await, Outcome::Committed);
        sleep(ms(2000)).await;

        for host in [A, B, "h2"] {
            scene.cut(Some(host), None, ms(1500)).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(300)).await;
        assert_eq!(is_safe().await, [false; 2], "a host with a guest is called safe");
    });
}

#[test]
fn a_hosts_word_that_it_is_empty_is_not_shared_across_an_uncordon_that_the_ledger_loses() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        scene.operator.ask("drain", start).await.unwrap();
        let is_safe = async || {
            let host = scene.operator.ask("host", |api| async move { api.host(B).await });
            host.await.is_ok_and(|host| host.safe_to_reboot)
        };
        sleep(ms(2000)).await;
        assert!(is_safe().await);
        let old = scene.fleet.store.memory.backup();
        let end = |api: Arc<dyn FleetService>| async move {
            api.uncordon(B, Uncordon::default(), OWNER).await
        };
        scene.operator.ask("uncordon", end).await.unwrap();
        let (_, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        for _ in 0..20 {
            assert!(!is_safe().await, "a host with an inbound copy is called safe");
            sleep(ms(5)).await;
        }
        drop(reached);
    });
}

#[test]
fn an_uncordon_leaves_the_cordon_of_another_callers_drain() {
    play(|scene| async move {
        let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, "job").await };
        scene.operator.ask("drain", start).await.unwrap();
        let end = |api: Arc<dyn FleetService>| async move {
            api.uncordon(B, Uncordon::default(), OWNER).await
        };
        drop(scene.operator.ask("uncordon", end).await);
        let host = scene.operator.ask("host", |api| async move { api.host(B).await });
        assert!(host.await.unwrap().cordoned, "another's cordon has ended");
    });
}

#[test]
fn a_cancel_under_the_id_of_an_earlier_resume_cancels_the_rollout() {
    play(|scene| async move {
        let (id, mut state) = (scene.roll(&[B]).await, RolloutState::Running);
        let resume = RolloutOrder::Resume(Default::default());
        for order in [RolloutOrder::Pause, resume, RolloutOrder::Cancel, RolloutOrder::Cancel] {
            let id = id.clone();
            let steer = |api: Arc<dyn FleetService>| async move {
                api.steer_rollout(&id, order, "night").await
            };
            state = scene.operator.ask("steer", steer).await.unwrap().state;
        }
        assert_eq!(state, RolloutState::Cancelled);
    });
}
