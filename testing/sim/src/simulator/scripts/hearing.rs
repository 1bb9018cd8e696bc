//! Machines that are taken for dead while some controller hears them.

use super::*;
use crate::simulator::ledger::LEDGER;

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
        while self.try_to_retire_b().await.is_err() {}
        away
    }

    async fn boot_with_b_called_off(&self, guest: &'static str) -> Result<Guest> {
        let order = Recover { afresh: true, powered_off: vec![B.into()], ..Recover::default() };
        self.through_c0(|api| async move { api.recover_guest(guest, order).await }).await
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
    play_with_three_controllers(|scene| async move {
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        scene.separate("c2", &[LEDGER], ms(60_000)).await;
        scene.separate(B, &["c0", "c1"], ms(60_000)).await;
        let away = scene.retire_b_alive().await;
        scene.boot_with_b_called_off("h").await.unwrap();
        away.await.unwrap();
        sleep(ms(10_000)).await;
        assert!(scene.running_on_b().is_empty(), "it runs twice");
        scene.switch_b_off();
    });
}
