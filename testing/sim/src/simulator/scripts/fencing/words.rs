//! Operators who say that a machine is off.

use super::*;

impl Scene {
    async fn ask_to_retire_b(&self, has_been_off: bool) -> Result<Retirement> {
        let retire = |api: Arc<dyn FleetService>| async move {
            api.retire_with(B, "retire", has_been_off).await
        };
        self.operator.ask("retire", retire).await
    }

    async fn give_up_b(&self, has_been_off: bool) {
        self.node(B).written_off.store(true, Relaxed);
        self.fleet.truth.write_off(B);
        self.record(B, Harm::HostGivenUp, s(3600));
        self.ask_to_retire_b(has_been_off).await.unwrap();
    }

    async fn recover_h(&self, powered_off: &[&str]) -> Result<Guest> {
        let powered_off = powered_off.iter().map(|it| it.to_string()).collect();
        let order = Recover { afresh: true, powered_off, ..Recover::default() };
        self.operator.ask("boot", |api| async move { api.recover_guest("h", order).await }).await
    }

    async fn assert_h_boots_only_once_b_is_off(&self, sign: &str) {
        let refusal = self.ask_to_retire_b(false).await.expect_err("a living host was retired");
        assert!(refusal.detail.contains(sign), "{refusal}");
        self.give_up_b(true).await;
        let refusal = self.recover_h(&[B]).await.expect_err("the word was taken");
        assert!(refusal.detail.contains(sign), "{refusal}");
        self.fleet.lose_for_good(&self.node(B));
        self.recover_h(&[B]).await.unwrap();
    }
}

#[test]
fn a_recovery_does_not_take_the_word_against_the_switch() {
    play_fenced(6, |scene| async move {
        scene.create_idle("h", B).await;
        scene.wall_off_one(B, s(60)).await;
        sleep(s(8)).await;
        scene.assert_h_boots_only_once_b_is_off("says \"on\"").await;
    });
}

#[test]
fn no_word_is_taken_for_a_machine_that_answers_a_knock() {
    play_fenced(6, |scene| async move {
        scene.create_idle("h", B).await;
        scene.fleet.switchboard.is_mute.store(true, Relaxed);
        scene.fault(Kind::KillHost, B, s(90)).await;
        sleep(s(15)).await;
        let word = FenceHost { powered_off: true, ..FenceHost::default() };
        let refusal = scene.fence(B, word).await.expect_err("the word was taken");
        assert!(refusal.detail.contains("a machine answers"), "{refusal}");
        scene.assert_h_boots_only_once_b_is_off("a machine answers").await;
    });
}

#[test]
fn a_host_that_was_fenced_when_it_was_retired_needs_no_word() {
    play_fenced(6, |scene| async move {
        scene.create_idle("h", B).await;
        scene.fleet.lose_for_good(&scene.node(B));
        sleep(s(20)).await;
        assert_eq!(scene.host_as_listed(B).await.state, HostState::Fenced);
        scene.give_up_b(false).await;
        scene.recover_h(&[]).await.unwrap();
    });
}

#[test]
fn an_empty_host_is_retired_although_its_machine_is_on() {
    play_fenced(6, |scene| async move {
        scene.fault(Kind::KillHost, B, s(90)).await;
        sleep(s(15)).await;
        scene.give_up_b(false).await;
        scene.fleet.lose_for_good(&scene.node(B));
    });
}

#[test]
fn no_word_is_taken_while_a_controller_that_only_hosts_reach_hears_the_machine() {
    play_fenced(6, |scene| async move {
        scene.fleet.switchboard.is_mute.store(true, Relaxed);
        let nodes = Vec::from_iter(scene.fleet.nodes().map(|it| it.name.clone()));
        let walls = nodes.iter().filter(|it| *it != "c2").map(|it| (A, &**it));
        for (one, other) in Vec::from_iter(walls.chain([LEDGER, "c0", "c1"].map(|it| ("c2", it)))) {
            scene.cut(Some(one), Some(other), s(90)).await;
            scene.cut(Some(other), Some(one), s(90)).await;
        }
        sleep(s(50)).await;
        scene.assert_unharmed();
        let word = FenceHost { powered_off: true, ..FenceHost::default() };
        let door = scene.node(CONTROLLER).fleet_door().unwrap();
        let answer = door.life.spawn(async move { door.service.fence(A, word).await });
        let refusal = answer.await.unwrap().expect_err("the word was taken");
        assert!(refusal.detail.contains("the controller c2"), "{refusal}");
    });
}
