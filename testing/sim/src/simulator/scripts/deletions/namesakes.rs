//! A delete by name, through a view that still has the name's earlier guest.

use super::*;

impl Scene {
    async fn replace_by_namesake(&self) -> Arc<Client> {
        self.delete_through(CONTROLLER).await.unwrap();
        let order = NewGuest { host: Some(B.into()), request_id: Some("2".into()), ..the_guest() };
        loop {
            if let Ok(namesake) = self.operator.create_as(order.clone()).await {
                return namesake;
            }
        }
    }

    async fn delete_by_name(&self, node: &str) -> Result<GuestReply> {
        let (door, name) = (self.node(node).guest_door()?, the_guest().name);
        let delete = async move { door.service.guest_call(&name, GuestCall::Delete).await };
        door.life.spawn(delete).await.unwrap()
    }
}

#[test]
fn a_controller_without_a_ledger_does_not_say_that_it_has_deleted_a_namesake() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(2000)).await;
        let cut = scene.cut(Some(LEDGER), Some("c2"), ms(40_000)).await;
        let namesake = scene.replace_by_namesake().await;
        assert!(scene.delete_by_name("c2").await.expect_err("the namesake runs on").retryable);
        cut.await.unwrap();
        sleep(ms(5000)).await;
        namesake.intend_to_delete();
        scene.delete_by_name("c2").await.unwrap();
        assert_eq!(namesake.show().await.unwrap_err().code, Code::NotFound);
    });
}

#[test]
fn a_controller_without_a_ledger_deletes_a_living_guest_by_name() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(2000)).await;
        let cut = scene.cut(Some(LEDGER), Some("c2"), ms(20_000)).await;
        sleep(ms(5000)).await;
        scene.client.intend_to_delete();
        scene.delete_by_name("c2").await.unwrap();
        cut.await.unwrap();
        scene.assert_stays_deleted().await;
    });
}
