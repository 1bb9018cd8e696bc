//! Turns that have ended: on a ledger's old disk, and after later rollouts.

use super::*;
use crate::simulator::operator::OWNER;

impl Scene {
    async fn turn_of_b(&self, id: &str) -> Result<TurnState> {
        let (id, seen) = (id.to_owned(), Seen::default());
        let read = |api: Arc<dyn FleetService>| async move { api.rollout(&id, seen).await };
        let rollout = self.operator.ask("rollout", read).await?;
        Ok(rollout.hosts.iter().find(|host| host.name == B).unwrap().state)
    }

    pub(super) async fn until_b_is(&self, id: &str, state: TurnState) {
        while self.turn_of_b(id).await.unwrap() != state {
            sleep(ms(20)).await;
        }
    }
}

#[test]
fn a_turn_that_has_ended_is_not_shown_as_open_just_after_an_old_disk() {
    let script = |scene: Scene| async move {
        let (operator, order) =
            (&scene.operator, NewRollout { hosts: vec![B.into()], ..NewRollout::default() });
        let start =
            operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await });
        let id = start.await.unwrap().id;
        scene.until_b_is(&id, TurnState::Ready).await;
        let (first, second) = (id.clone(), id.clone());
        let begin =
            |api: Arc<dyn FleetService>| async move { api.begin_patch(&first, B, "b").await };
        operator.ask("begin", begin).await.unwrap();
        let disk = scene.fleet.store.memory.backup();
        let finish = |api: Arc<dyn FleetService>| async move {
            api.finish_patch(&second, B, Finish { force: true, ..Finish::new(Ok(())) }).await
        };
        operator.ask("finish", finish).await.unwrap();
        scene.until_b_is(&id, TurnState::Done).await;
        sleep(ms(2000)).await;

        scene.roll_back(disk).await;
        for _ in 0..100 {
            let shown = scene.turn_of_b(&id).await;
            assert!(matches!(shown, Ok(TurnState::Done) | Err(_)), "it is shown as {shown:?}");
            sleep(ms(1)).await;
        }
        assert_eq!(scene.turn_of_b(&id).await.unwrap(), TurnState::Done);
    };
    play(script);
    play_on_etcd(script);
}

impl Scene {
    /// B's patch ends so, and it is left without a cordon.
    async fn patch_b(&self, outcome: std::result::Result<(), String>) -> String {
        let order =
            NewRollout { hosts: vec![B.into()], max_failures: Some(1), ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        let id = self.operator.ask("roll", start).await.unwrap().id;
        self.until_b_is(&id, TurnState::Ready).await;
        let (own, has_failed) = (id.clone(), outcome.is_err());
        let patch = |api: Arc<dyn FleetService>| async move {
            api.begin_patch(&own, B, &own).await?;
            api.finish_patch(&own, B, Finish::new(outcome)).await
        };
        self.operator.ask("patch", patch).await.unwrap();
        self.until_b_is(&id, if has_failed { TurnState::Failed } else { TurnState::Done }).await;
        sleep(ms(1000)).await;
        if has_failed {
            let uncordon = |api: Arc<dyn FleetService>| async move {
                api.uncordon(B, Uncordon::default(), OWNER).await
            };
            self.operator.ask("uncordon", uncordon).await.unwrap();
        }
        id
    }
}

#[test]
fn a_failed_host_is_shown_as_failed_however_many_rollouts_follow() {
    play(|scene| async move {
        let first = scene.patch_b(Err("it broke".into())).await;
        for _ in 0..12 {
            scene.patch_b(Ok(())).await;
        }
        assert_eq!(scene.turn_of_b(&first).await.unwrap(), TurnState::Failed);
    });
}

#[test]
fn a_turn_that_has_ended_is_not_shown_as_open_while_the_hosts_that_know_are_silent() {
    play(|scene| async move {
        let (operator, order) =
            (&scene.operator, NewRollout { hosts: vec![B.into()], ..NewRollout::default() });
        let start =
            operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await });
        let id = start.await.unwrap().id;
        scene.until_b_is(&id, TurnState::Ready).await;
        let (first, second) = (id.clone(), id.clone());
        let begin =
            |api: Arc<dyn FleetService>| async move { api.begin_patch(&first, B, "b").await };
        operator.ask("begin", begin).await.unwrap();
        let disk = scene.fleet.store.memory.backup();
        let finish = |api: Arc<dyn FleetService>| async move {
            api.finish_patch(&second, B, Finish { force: true, ..Finish::new(Ok(())) }).await
        };
        operator.ask("finish", finish).await.unwrap();
        scene.until_b_is(&id, TurnState::Done).await;
        sleep(ms(2000)).await;

        for host in &scene.fleet.hosts {
            scene.fault(Kind::KillHost, &host.name, ms(10_000)).await;
        }
        scene.roll_back(disk).await;
        sleep(ms(2000)).await;
        let shown = scene.turn_of_b(&id).await;
        assert!(matches!(shown, Ok(TurnState::Done) | Err(_)), "an ended turn is shown as open");
    });
}

#[test]
fn a_turn_is_unconfirmed_until_its_host_has_answered_a_ledger_that_has_restarted() {
    play(|scene| async move {
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let start =
            scene.operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await });
        let id = start.await.unwrap().id;
        scene.until_b_is(&id, TurnState::Ready).await;
        scene.fault(Kind::KillHost, B, ms(10_000)).await;
        scene.roll_back(scene.fleet.store.memory.backup()).await;
        for is_away in [true, false] {
            sleep(ms(7000)).await;
            let id = id.clone();
            let read = scene
                .operator
                .ask("rollout", |api| async move { api.rollout(&id, Seen::default()).await });
            assert_eq!(read.await.unwrap().hosts[0].unconfirmed, is_away);
        }
        let cancel = |api: Arc<dyn FleetService>| async move {
            api.steer_rollout(&id, RolloutOrder::Cancel, "cancel").await
        };
        scene.operator.ask("cancel", cancel).await.unwrap();
    });
}

#[test]
fn a_repeated_begin_is_refused_once_the_turns_cordon_has_ended() {
    play(|scene| async move {
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        let id = scene.operator.ask("roll", start).await.unwrap().id;
        scene.until_b_is(&id, TurnState::Ready).await;
        let begin = |id: String| {
            scene.operator.ask("begin", |api| async move { api.begin_patch(&id, B, "b").await })
        };
        begin(id.clone()).await.unwrap();
        begin(id.clone()).await.unwrap();
        let all = Uncordon { force: true, ..Uncordon::default() };
        let uncordon =
            |api: Arc<dyn FleetService>| async move { api.uncordon(B, all, OWNER).await };
        scene.operator.ask("uncordon", uncordon).await.unwrap();
        assert_eq!(begin(id.clone()).await.expect_err("it is handed out").code, Code::TooLate);
        let finish = |api: Arc<dyn FleetService>| async move {
            api.finish_patch(&id, B, Finish::new(Ok(()))).await
        };
        scene.operator.ask("finish", finish).await.unwrap();
    });
}
