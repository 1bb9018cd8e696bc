//! Requests to retire, excuse or uncordon a host that come very early, or very late.

use super::*;

impl Scene {
    async fn retire_b_as(&self, request: usize) -> Result<Retirement> {
        let door = self.node(CONTROLLER).fleet_door()?;
        let retire = async move { door.service.retire(B, &request.to_string()).await };
        door.life.spawn(retire).await.unwrap()
    }

    async fn excuse_b_as(&self, request: usize) -> Result<Host> {
        let request = request.to_string();
        self.operator.ask("excuse", |api| async move { api.excuse(B, &request).await }).await
    }

    async fn empty_the_ledger(&self) {
        sleep(ms(3000)).await;
        self.roll_back(Backup::default()).await;
        sleep(ms(10_000)).await;
    }
}

#[test]
fn an_old_excuse_does_not_act_again_after_a_lost_ledger() {
    play(|scene| async move {
        for request in 0..12 {
            scene.excuse_b_as(request).await.unwrap();
        }
        scene.excuse_b_as(0).await.unwrap();
        scene.fault(Kind::KillHost, B, ms(30_000)).await;
        scene.empty_the_ledger().await;
        assert_eq!(scene.excuse_b_as(0).await.expect_err("it acted").code, Code::TooOld);
        assert!(scene.excuse_b_as(11).await.unwrap().awaited);
        assert!(!scene.excuse_b_as(12).await.unwrap().awaited);
    });
}

#[test]
fn an_old_retirement_is_not_taken_for_a_new_one_after_a_lost_ledger() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.fleet.lose_for_good(&scene.node(B));
        sleep(ms(10_000)).await;
        for request in (0..12).chain([0]) {
            scene.retire_b_as(request).await.unwrap();
        }
        scene.empty_the_ledger().await;
        assert_eq!(scene.retire_b_as(0).await.expect_err("it is new").code, Code::TooOld);
        scene.retire_b_as(11).await.unwrap();
        scene.retire_b_as(12).await.unwrap();
    });
}

#[test]
fn the_first_try_retires_a_host_that_has_just_died_together_with_a_controller() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(20_000)).await;
        scene.fault(Kind::KillController, "c2", ms(40_000)).await;
        scene.fleet.lose_for_good(&scene.node(B));
        scene.retire_b_as(0).await.unwrap();
    });
}

#[test]
fn an_old_uncordon_by_id_is_too_old_after_a_lost_ledger() {
    play(|scene| async move {
        let uncordon = |which: Uncordon| {
            scene.operator.ask("uncordon", |api| async move { api.uncordon(B, which, "me").await })
        };
        let mut orders = Vec::new();
        for request in 0..6 {
            let cordon = |api: Arc<dyn FleetService>| async move {
                api.cordon(B, NewCordon::default(), "me").await
            };
            let id = Some(scene.operator.ask("cordon", cordon).await.unwrap().cordon);
            orders.push(Uncordon {
                id,
                request_id: Some(request.to_string()),
                ..Uncordon::default()
            });
            uncordon(orders[request].clone()).await.unwrap();
        }
        scene.empty_the_ledger().await;
        assert_eq!(uncordon(orders[0].clone()).await.unwrap_err().code, Code::TooOld);
    });
}
