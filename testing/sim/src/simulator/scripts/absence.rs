//! A node that does not know says so.

use super::*;
use crate::simulator::ledger::LEDGER;
use crate::simulator::operator::OWNER;

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

#[test]
fn an_empty_ledger_denies_no_guest_while_its_host_is_silent() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.fault(Kind::KillHost, A, ms(15_000)).await;
        scene.roll_back(Backup::default()).await;
        for _ in 0..12 {
            sleep(ms(1000)).await;
            assert!(scene.call(CONTROLLER, GuestCall::Show).await.unwrap_err().retryable);
        }
    });
}

#[test]
fn a_folder_that_cannot_be_read_denies_no_snapshot() {
    play(|scene| async move {
        let call =
            GuestCall::Snapshot { request_id: "it".into(), caller: None, max_hold: ms(30_000) };
        let GuestReply::Snapshot(taken) = scene.call(A, call).await.unwrap() else {
            panic!("a snapshot is answered with the snapshot")
        };
        scene.node(A).disk.troubles.failing.fetch_add(1, Relaxed);
        for _ in 0..50 {
            let id = taken.id.clone();
            let shown =
                scene.operator.ask("snapshot", |api| async move { api.snapshot(&id).await });
            assert!(shown.await.err().is_none_or(|problem| problem.retryable));
        }
        scene.node(A).disk.troubles.failing.fetch_sub(1, Relaxed);
    });
}

#[test]
fn a_process_that_neither_its_daemon_nor_the_ledger_knows_keeps_its_host_from_being_safe() {
    play(|scene| async move {
        scene.fault(Kind::FreezeGuest, A, ms(15_000)).await;
        scene.fault(Kind::KillHost, A, ms(50)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(5000)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(A, Default::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();
        sleep(ms(5000)).await;
        let (_, hosts) = scene.operator.watch().await.unwrap();
        assert!(hosts[0].cordoned && !hosts[0].safe_to_reboot, "{hosts:?}");
    });
}

#[test]
fn a_controller_that_is_cut_off_from_the_ledger_takes_no_revoked_token() {
    play_with_three_controllers(|scene| async move {
        scene.cut(Some(LEDGER), Some("c1"), ms(10_000)).await;
        let door = scene.node("c0").fleet_door().unwrap();
        door.life
            .spawn(async move { door.service.revoke_token(TOKEN).await })
            .await
            .unwrap()
            .unwrap();
        sleep(ms(3000)).await;
        for concern in [Concern::Fleet, Concern::Guest("g")] {
            let (door, due) = (scene.node("c1").token_door().unwrap(), Instant::now() + ms(1000));
            let check = async move {
                door.service.check_token(&Bearer::of(TOKEN), concern, due.into_std()).await
            };
            door.life.spawn(check).await.unwrap().unwrap_err();
        }
    });
}

#[test]
fn a_list_awaits_the_hosts_that_an_empty_ledger_knows_only_from_a_move() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        // Its reports arrive, but it can audit no host.
        scene.record(A, Harm::HostDisturbed, ms(8000));
        scene.fleet.wires.lose_all("heartbeat", ms(8000));
        scene.roll_back(Backup::default()).await;
        drop(reached);
        sleep(ms(5000)).await;
        let list = |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
        let page = scene.operator.ask("guests", list).await.unwrap();
        assert_eq!(page.items.len(), 1, "{page:?}");
        assert!(page.awaited.contains(&page.items[0].host), "{page:?}");
        let list =
            |api: Arc<dyn FleetService>| async move { api.snapshots(Filter::default()).await };
        let unlisted = scene.operator.ask("snapshots", list).await.unwrap().unlisted;
        assert!(unlisted.iter().any(|it| it.host == page.items[0].host), "{unlisted:?}");
    });
}

#[test]
fn one_controllers_bad_path_retires_no_host() {
    play_with_three_controllers(|scene| async move {
        for controller in ["c0", "c1", "c2"] {
            let cut = scene.cut(Some(controller), Some(A), ms(12_000)).await;
            scene.cut(Some(A), Some(controller), ms(12_000)).await;
            let door = scene.node(controller).fleet_door().unwrap();
            let retired = door.life.spawn(async move { door.service.retire(A, "retire").await });
            retired.await.unwrap().unwrap_err();
            cut.await.unwrap();
        }
    });
}

#[test]
fn a_daemon_that_cannot_read_its_notes_does_not_start_without_their_revocations() {
    play(|scene| async move {
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        sleep(ms(2000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(30_000)).await;
        scene.node(A).disk.troubles.failing.fetch_add(1, Relaxed);
        for _ in 0..20 {
            scene.fault(Kind::KillHost, A, ms(10)).await;
            sleep(ms(500)).await;
            assert!(scene.node(A).guest_door().ok().is_none_or(|it| it.service.is_revoked(TOKEN)));
        }
        scene.node(A).disk.troubles.failing.fetch_sub(1, Relaxed);
    });
}

#[test]
fn a_host_that_a_new_guest_has_left_does_not_let_an_empty_ledger_create_it_again() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.fleet.wires.lose_all("heartbeat", ms(1000));
        let guest =
            NewGuest { name: "h".into(), request_id: Some("create-h".into()), ..the_guest() };
        scene.operator.create_as(guest).await.unwrap();
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(B) }).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        for host in [B, "h2"] {
            scene.fault(Kind::KillHost, host, ms(20_000)).await;
        }
        scene.roll_back(Backup::default()).await;
        sleep(ms(10_000)).await;
        assert!(scene.operator.repeat_create("h").await.unwrap_err().retryable);
    });
}

#[test]
fn a_host_that_was_down_at_a_create_does_not_let_an_empty_ledger_make_it_again() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let away = scene.fault(Kind::KillHost, B, ms(10_000)).await;
        sleep(ms(6000)).await;
        let guest =
            NewGuest { name: "h".into(), request_id: Some("create-h".into()), ..the_guest() };
        scene.operator.create_as(guest).await.unwrap();
        for host in [A, "h2"] {
            scene.fault(Kind::KillHost, host, ms(30_000)).await;
        }
        scene.roll_back(Backup::default()).await;
        away.await.unwrap();
        sleep(ms(10_000)).await;
        let problem = scene.operator.repeat_create("h").await.unwrap_err();
        assert!(problem.retryable && problem.detail.contains("may exist"), "{problem}");
    });
}

#[test]
fn a_host_that_is_heard_is_not_retired_though_the_ledger_has_yet_to_record_it() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        // Its heartbeats arrive, and every audit of it fails.
        scene.record(A, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all(r#"h0 {"inventory""#, ms(20_000));
        scene.roll_back(Backup::default()).await;
        sleep(ms(8000)).await;
        let retire = |api: Arc<dyn FleetService>| async move { api.retire(A, "retire").await };
        let problem = scene.operator.ask("retire", retire).await.unwrap_err();
        assert!(problem.detail.contains("is alive"), "{problem}");
    });
}

#[test]
fn a_ledger_on_an_old_disk_sends_no_call_to_a_host_that_was_retired_since() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let old = scene.fleet.store.memory.backup();
        let away = scene.fault(Kind::KillHost, A, ms(15_000)).await;
        scene.node(A).written_off.store(true, Relaxed);
        scene.fleet.truth.write_off(A);
        let overrule =
            |api: Arc<dyn FleetService>| async move { api.retire_with(A, "retire h0", true).await };
        scene.operator.retire_the_dead().await.expect_err("its machine answers");
        while scene.operator.ask("retire", overrule).await.is_err() {}
        while scene.operator.retire_the_dead().await.is_err() {}
        sleep(ms(2000)).await;
        let down = scene.fault(Kind::KillController, CONTROLLER, ms(15_000)).await;
        away.await.unwrap();
        // No audit gives the retirement back, and the host has never heard of it.
        scene.fleet.wires.lose_all("with_graves", ms(15_000));
        scene.roll_back(old).await;
        down.await.unwrap();
        for _ in 0..100 {
            sleep(ms(10)).await;
            scene.call(CONTROLLER, GuestCall::Show).await.map(drop).unwrap_err();
        }
        scene.fleet.begin_outage(&scene.node(A));
        scene.node(A).computer.lose_power();
        scene.node(A).is_dead.store(true, Relaxed);
    });
}

#[test]
fn a_daemon_on_an_old_disk_asks_a_controller_before_it_takes_a_token() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let old = scene.node(A).disk.files.lock().clone();
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        sleep(ms(2000)).await;
        scene.swap_disk(A, old).await;
        let door = loop {
            match scene.node(A).host_door() {
                Ok(door) => break door,
                Err(_) => sleep(ms(1)).await,
            }
        };
        let verdict =
            door.life.spawn(async move { door.service.check_token(&Bearer::of(TOKEN)).await });
        assert_eq!(verdict.await.unwrap(), Err(revoked_token()));
    });
}

impl Scene {
    async fn is_silent(&self, host: &str) -> bool {
        let (_, hosts) = self.operator.watch().await.unwrap();
        hosts.iter().any(|it| it.name == host && it.state == HostState::Silent)
    }

    /// Loses all that is sent to host B, and its heartbeats, after one that got through.
    async fn deafen_b(&self, time: Duration) {
        self.fleet.wires.lose_all("h1", time);
        self.record(B, Harm::HostDisturbed, time + ms(2000));
        self.cut(Some(B), None, time).await;
    }
}

#[test]
fn a_call_that_began_long_before_a_host_heard_again_does_not_make_it_silent() {
    play(|scene| async move {
        for deaf_ms in (3000..5500).step_by(100) {
            scene.deafen_b(ms(deaf_ms)).await;
            sleep(ms(deaf_ms + 550)).await;
            let mut was_silent = scene.is_silent(B).await;
            for _ in 0..40 {
                sleep(ms(50)).await;
                let is_silent = scene.is_silent(B).await;
                assert!(was_silent || !is_silent, "after {deaf_ms} ms");
                was_silent = is_silent;
            }
        }
    });
}

#[test]
fn a_move_to_a_host_that_hears_again_is_neither_refused_for_good_nor_aborted() {
    play(|scene| async move {
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon("h2", Default::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();
        for deaf_ms in (3500..6000).step_by(250) {
            scene.deafen_b(ms(deaf_ms)).await;
            sleep(ms(deaf_ms + 10)).await;
            let id = loop {
                let order = NewMigration { to: None, ..move_to(B) };
                match scene
                    .operator
                    .ask("migrate", |api| async move { api.migrate(order).await })
                    .await
                {
                    Ok(migration) => break migration.id,
                    Err(problem) => assert!(problem.retryable, "{problem}"),
                }
                sleep(ms(20)).await;
            };
            assert_eq!(scene.outcome_of(&id).await, Outcome::Committed, "after {deaf_ms} ms");
            scene.end_of(&scene.start(move_to(A)).await).await;
        }
    });
}
