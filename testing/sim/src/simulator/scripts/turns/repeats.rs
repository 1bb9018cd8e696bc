//! A late repeat of a request must not act on a host's later turn.

use super::*;

impl Scene {
    async fn say(&self, id: &str, said: &Finish) -> Result<RolloutHost> {
        let (id, said) = (id.to_owned(), said.clone());
        self.operator.ask("finish", |api| async move { api.finish_patch(&id, B, said).await }).await
    }

    async fn begin_b_as(&self, id: &str, request: &'static str) -> Result<RolloutHost> {
        let id = id.to_owned();
        self.operator
            .ask("begin", |api| async move { api.begin_patch(&id, B, request).await })
            .await
    }
}

#[test]
fn a_repeated_begin_or_finish_leaves_a_later_patch_alone() {
    async fn script(scene: Scene, loses_ledger: bool) {
        let order = NewRollout { patch_timeout: Some(Span(ms(30_000))), ..rolling(&[B], 1) };
        let id = scene.order(order).await.unwrap().id;
        scene.until_b_is(&id, TurnState::Ready).await;
        scene.begin_b_as(&id, "first").await.unwrap();
        let outage = scene.fault(Kind::KillHost, B, ms(40_000)).await;
        let said = Finish { request_id: Some("first".into()), ..Finish::new(Ok(())) };
        scene.say(&id, &said).await.unwrap();
        outage.await.unwrap();
        sleep(ms(3000)).await;
        scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        if loses_ledger {
            scene.roll_back(Backup::default()).await;
        }
        sleep(ms(15_000)).await;
        assert_eq!(scene.begin_b_as(&id, "first").await.unwrap_err().code, Code::TooLate);
        scene.begin_b_as(&id, "second").await.unwrap();
        assert_eq!(scene.say(&id, &said).await.unwrap().state, TurnState::Patching);
        scene.say(&id, &Finish::new(Ok(()))).await.unwrap();
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}
