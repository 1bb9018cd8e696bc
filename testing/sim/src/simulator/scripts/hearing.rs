//! Hosts that only some controllers hear, or that are heard in one direction only.

use super::recoveries::Shutdown;
use super::*;
use crate::simulator::ledger::LEDGER;
use crate::simulator::operator::OWNER;

const CALLS_TO_B: &str = "h1 {";

impl Scene {
    async fn through_c0<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        call: impl FnOnce(Arc<dyn FleetService>) -> F,
    ) -> T {
        let door = self.node(CONTROLLER).fleet_door().unwrap();
        door.life.spawn(call(door.service)).await.unwrap()
    }

    async fn separate(&self, one: &str, others: &[&str], time: Duration) {
        for other in others {
            self.cut(Some(one), Some(other), time).await;
            self.cut(Some(other), Some(one), time).await;
        }
    }

    async fn try_to_retire_b(&self) -> Result<Retirement> {
        self.through_c0(|api| async move { api.retire(B, "retire h1").await }).await
    }

    /// B's daemon is down for 20 s, and its guests run on.
    async fn retire_b_alive(&self) -> JoinHandle<()> {
        sleep(ms(3000)).await;
        let away = self.fault(Kind::KillHost, B, ms(20_000)).await;
        self.node(B).written_off.store(true, Relaxed);
        self.fleet.truth.write_off(B);
        let overrule =
            |api: Arc<dyn FleetService>| async move { api.retire_with(B, "retire h1", true).await };
        while self.through_c0(overrule).await.is_err() {}
        away
    }

    async fn boot_with_b_called_off(&self, guest: &'static str) -> Result<Guest> {
        // While only its daemon is down, a knock would refute the word alone.
        let lacks_daemon = self.node(B).life().is_none() && !self.node(B).is_dead.load(Relaxed);
        let (powered_off, excuse) =
            (vec![B.into()], Vec::from_iter(lacks_daemon.then(|| B.into())));
        let order = Recover { afresh: true, powered_off, excuse, ..Recover::default() };
        self.through_c0(|api| async move { api.recover_guest(guest, order).await }).await
    }

    async fn show_through_c2(&self, name: &'static str) -> Result<Guest> {
        let door = self.node("c2").guest_door()?;
        let show = async move { door.service.guest_call(name, GuestCall::Show).await };
        match door.life.spawn(show).await.unwrap()? {
            GuestReply::Guest(guest) => Ok(*guest),
            other => panic!("{other:?}"),
        }
    }

    async fn cordon_b(&self) {
        let cordon =
            self.through_c0(|api| async move { api.cordon(B, Default::default(), OWNER).await });
        cordon.await.unwrap();
    }

    fn running_on_b(&self) -> Vec<String> {
        let processes = self.node(B).computer.processes();
        processes.iter().filter(|it| it.inspect(runs)).map(|it| it.shape.name.clone()).collect()
    }

    fn switch_b_off(&self) {
        self.fleet.lose_for_good(&self.node(B));
    }
}

#[test]
fn a_host_that_only_a_controller_without_a_ledger_hears_is_not_retired() {
    async fn script(scene: Scene, restarted: &[&str]) {
        sleep(ms(3000)).await;
        scene.separate("c2", &[LEDGER, "c0"], ms(90_000)).await;
        scene.separate(B, &["c0", "c1"], ms(90_000)).await;
        scene.fleet.wires.lose_all(CALLS_TO_B, ms(90_000));
        sleep(ms(10_000)).await;
        for controller in restarted {
            scene.fault(Kind::KillController, controller, ms(100)).await;
        }
        sleep(ms(10_000)).await;
        for _ in 0..5 {
            let refusal = scene.try_to_retire_b().await.expect_err("it was retired");
            assert!(refusal.detail.contains("the controller c2"), "{refusal}");
            sleep(ms(3050)).await;
        }
    }
    play_with_three_controllers(|scene| script(scene, &[]));
    play_with_three_controllers(|scene| script(scene, &["c0", "c1", "c2"]));
}

#[test]
fn a_controller_that_has_only_just_begun_to_listen_calls_no_host_silent() {
    async fn script(scene: Scene, fault: Kind, time: Duration) {
        sleep(ms(3000)).await;
        scene.separate("c2", &[LEDGER], ms(200_000)).await;
        scene.separate(B, &["c0", "c1"], ms(200_000)).await;
        scene.fleet.wires.lose_all(CALLS_TO_B, ms(200_000));
        sleep(ms(10_000)).await;
        for round in 0..10 {
            sleep(ms(300 * round)).await;
            scene.fault(fault, "c2", time).await.await.unwrap();
            let refusal = scene.try_to_retire_b().await.expect_err("it was retired");
            assert!(refusal.detail.contains("the controller c2"), "{refusal}");
        }
    }
    play_with_three_controllers(|scene| script(scene, Kind::KillController, ms(100)));
    play_with_three_controllers(|scene| script(scene, Kind::FreezeController, ms(6000)));
}

#[test]
fn a_dead_controller_keeps_no_host_from_being_retired_and_recovered() {
    play_with_three_controllers(|scene| async move {
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        scene.separate("c2", &[LEDGER, "c0", "c1", A, B, "h2"], ms(30_000)).await;
        scene.switch_b_off();
        sleep(ms(12_000)).await;
        scene.try_to_retire_b().await.unwrap();
        scene.boot_with_b_called_off("h").await.unwrap();
    });
}

#[test]
fn a_retired_machine_behind_a_firewall_pauses_its_second_copy_and_gets_no_other() {
    play_with_three_controllers(|scene| async move {
        scene.create_idle("first", B).await;
        scene.create_idle("second", B).await;
        let away = scene.retire_b_alive().await;
        scene.boot_with_b_called_off("first").await.unwrap();
        scene.fleet.wires.lose_all(CALLS_TO_B, ms(60_000));
        away.await.unwrap();
        sleep(ms(1000)).await;
        let refusal = scene.boot_with_b_called_off("second").await.expect_err("it runs twice");
        assert!(refusal.detail.contains("is alive on h1"), "{refusal}");
        assert_eq!(scene.running_on_b(), ["second"]);
        let host = scene.through_c0(|api| async move { api.host(B).await }).await.unwrap();
        assert!(host.problems.iter().any(|it| it.code == "second_copy"), "{host:?}");
        scene.switch_b_off();
        scene.boot_with_b_called_off("second").await.unwrap();
    });
}

#[test]
fn a_retired_machine_that_reaches_only_a_controller_without_a_ledger_pauses_its_second_copy() {
    async fn script(scene: Scene, restarts: bool) {
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        scene.separate("c2", &[LEDGER], ms(60_000)).await;
        scene.separate(B, &["c0", "c1"], ms(60_000)).await;
        let away = scene.retire_b_alive().await;
        scene.boot_with_b_called_off("h").await.unwrap();
        if restarts {
            scene.fault(Kind::KillController, "c2", ms(100)).await;
        }
        away.await.unwrap();
        sleep(ms(10_000)).await;
        assert!(scene.running_on_b().is_empty(), "it runs twice");
        scene.switch_b_off();
    }
    play_with_three_controllers(|scene| script(scene, false));
    play_with_three_controllers(|scene| script(scene, true));
}

#[test]
fn a_controller_without_a_ledger_takes_no_retired_hosts_guest_for_its_namesake() {
    async fn script(scene: Scene, cut_from: &[&str], restarts: bool, first_home: &str) {
        scene.create_idle("h", first_home).await;
        sleep(ms(3000)).await;
        scene.separate("c2", cut_from, ms(80_000)).await;
        sleep(ms(5000)).await;
        if first_home != B {
            let (guest, order) = ("h".into(), move_to(B));
            let order = NewMigration { guest, ..order };
            scene.through_c0(|api| async move { api.migrate(order).await }).await.unwrap();
        }
        let away = scene.retire_b_alive().await;
        scene.separate(B, &["c0", "c1"], ms(50_000)).await;
        let new = scene.boot_with_b_called_off("h").await.unwrap();
        if restarts {
            // Or that host's claim to the name would raise the doubt.
            scene.separate("c2", &[&new.host], ms(50_000)).await;
            scene.fault(Kind::KillController, "c2", ms(100)).await;
        }
        away.await.unwrap();
        for _ in 0..20 {
            let shown = scene.show_through_c2("h").await;
            assert!(shown.ok().is_none_or(|it| it.id == new.id), "it shows the deleted guest");
            sleep(ms(500)).await;
        }
        if !restarts {
            scene.show_through_c2("g").await.expect("other hosts' guests are served");
        }
        scene.switch_b_off();
    }
    const ALL: &[&str] = &[LEDGER, "c0", "c1"];
    play_with_three_controllers(|scene| script(scene, &[LEDGER], false, B));
    play_with_three_controllers(|scene| script(scene, ALL, false, B));
    play_with_three_controllers(|scene| script(scene, ALL, false, "h2"));
    play_with_three_controllers(|scene| script(scene, ALL, true, B));
}

#[test]
fn a_controller_without_a_ledger_serves_a_guest_whose_former_host_has_died() {
    play_with_three_controllers(|scene| async move {
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        scene.separate("c2", &[LEDGER], ms(40_000)).await;
        scene.fault(Kind::KillController, "c2", ms(100)).await;
        sleep(ms(10_000)).await;
        assert_eq!(scene.show_through_c2("h").await.unwrap().host, B);
        scene.separate("c2", &[B], ms(30_000)).await;
        let order = NewMigration { guest: "h".into(), ..move_to("h2") };
        scene.through_c0(|api| async move { api.migrate(order).await }).await.unwrap();
        sleep(ms(6000)).await;
        assert_eq!(scene.show_through_c2("h").await.expect("it is not served").host, "h2");
    });
}

#[test]
fn a_host_whose_heartbeats_are_lost_has_its_facts_taken_from_its_answers() {
    async fn script(scene: Scene, is_of_0_4: bool) {
        let shutdown = Arc::new(Shutdown::default());
        *scene.node(B).platform.lock() = Some(shutdown.clone());
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        sleep(ms(3000)).await;
        if is_of_0_4 {
            *scene.fleet.wires.dialect.lock() = Some((B, &[("lost_heartbeat", "unknown")]));
        }
        scene.record(B, Harm::HostDisturbed, ms(40_000));
        scene.fleet.wires.lose_all("h1>heartbeat", ms(40_000));
        for is_due in [true, false, true, false] {
            shutdown.0.store(is_due, Relaxed);
            sleep(ms(5000)).await;
            let host = scene.through_c0(|api| async move { api.host(B).await }).await.unwrap();
            assert_eq!(host.problems.iter().any(|it| it.code == "shutdown_due"), is_due);
        }
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_dead_host_is_missing_and_its_snapshots_are_in_doubt_unless_it_was_drained() {
    async fn script(scene: Scene, is_drained: bool) {
        if is_drained {
            scene.cordon_b().await;
        }
        sleep(ms(3000)).await;
        scene.switch_b_off();
        sleep(ms(8000)).await;
        let census = scene.through_c0(|api| async move { api.census().await }).await.unwrap();
        assert_eq!((census.hosts_silent, census.hosts_missing), (1, usize::from(!is_drained)));
        let gave_up = scene.try_to_retire_b().await.unwrap().gave_up.unwrap();
        assert_eq!(gave_up.may_have_more_snapshots, !is_drained);
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_daemon_that_restarts_while_its_heartbeats_are_lost_can_still_be_found_safe() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all("h1>heartbeat", ms(20_000));
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        scene.cordon_b().await;
        sleep(ms(12_000)).await;
        let host = scene.through_c0(|api| async move { api.host(B).await }).await.unwrap();
        assert!(host.safe_to_reboot, "{host:?}");
    });
}

#[test]
fn an_excused_host_behind_a_firewall_pauses_a_guest_that_was_deleted_as_lost() {
    play(|scene| async move {
        let guest = scene.create_idle("h", "h2").await;
        sleep(ms(3000)).await;
        let old = scene.fleet.store.memory.backup();
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(B) }).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        sleep(ms(3000)).await;
        // Only B now knows of the move.
        let away = scene.fault(Kind::KillHost, B, ms(25_000)).await;
        scene.fault(Kind::PowerOff, "h2", ms(100)).await.await.unwrap();
        scene.swap_disk("h2", Files::new()).await;
        scene.roll_back(old).await;
        sleep(ms(10_000)).await;
        scene.through_c0(|api| async move { api.excuse(B, "excuse").await }).await.unwrap();
        scene.delete_idle(guest).await;
        scene.record(B, Harm::HostDisturbed, ms(30_000));
        scene.fleet.wires.lose_all(CALLS_TO_B, ms(30_000));
        away.await.unwrap();
        sleep(ms(6000)).await;
        assert_eq!(scene.node(B).computer.processes().len(), 1);
        assert!(scene.running_on_b().is_empty(), "the deleted guest runs");
        scene.fault(Kind::KillGuest, B, ms(0)).await;
    });
}

#[test]
fn a_revocation_succeeds_once_a_host_behind_a_firewall_has_it_on_disk() {
    async fn script(scene: Scene, cut_from: &[&str]) {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(40_000));
        scene.separate(B, cut_from, ms(40_000)).await;
        scene.fleet.wires.lose_all(CALLS_TO_B, ms(40_000));
        let revoke =
            || scene.through_c0(|api| async move { api.revoke_token(&"1".repeat(32)).await });
        scene.node(B).disk.lags.lock().1 = ms(10_000);
        let refusal = revoke().await.expect_err("it is only in the host's memory");
        assert!(refusal.detail.contains("may still take it: h1"), "{refusal}");
        *scene.node(B).disk.lags.lock() = Default::default();
        sleep(ms(15_000)).await;
        revoke().await.unwrap();
    }
    play(|scene| script(scene, &[]));
    play_with_three_controllers(|scene| script(scene, &["c0"]));
}

#[test]
fn a_retirement_admits_that_it_may_miss_a_snapshot_that_only_the_dead_host_knew_of() {
    play(|scene| async move {
        scene.create_idle("h", B).await;
        scene.separate(B, &[CONTROLLER], ms(5000)).await;
        let take =
            GuestCall::Snapshot { request_id: "one".into(), caller: None, max_hold: ms(30_000) };
        let door = scene.node(B).guest_door().unwrap();
        let taken = door.life.spawn(async move { door.service.guest_call("h", take).await });
        taken.await.unwrap().unwrap();
        scene.switch_b_off();
        sleep(ms(15_000)).await;
        let gave_up = scene.try_to_retire_b().await.unwrap().gave_up.unwrap();
        assert!(gave_up.may_have_more_snapshots);
        assert_eq!(gave_up.snapshots.snapshot_count, 0);
    });
}
