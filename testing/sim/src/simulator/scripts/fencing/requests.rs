//! Operators' fences that are repeated, or that meet something else.

use super::*;

fn cut() -> FenceHost {
    FenceHost { request_id: Some("once".into()), ..FenceHost::default() }
}

fn word() -> FenceHost {
    FenceHost { powered_off: true, ..cut() }
}

impl Scene {
    async fn lose_the_ledger(&self) {
        self.roll_back(Backup::default()).await;
        sleep(s(15)).await;
    }

    /// Host B is off for a while, and no switch can tell.
    async fn black_out_b(&self) -> JoinHandle<()> {
        self.fleet.switchboard.is_mute.store(true, Relaxed);
        let outage = self.fault(Kind::PowerOff, B, s(30)).await;
        sleep(s(12)).await;
        outage
    }

    async fn silence(&self, host: &str) {
        self.wall_off_one(host, s(40)).await;
        sleep(s(12)).await;
    }

    async fn fence_the_rack(&self) -> Result<FencedRack> {
        let order = FenceRack { powered_off: true, request_id: Some("once".into()) };
        self.operator.ask("fence", |api| async move { api.fence_rack("r", order).await }).await
    }
}

#[test]
fn a_repeated_cut_spares_the_next_boot_though_its_controller_died() {
    play_fenced(6, |scene| async move {
        *scene.fleet.switchboard.holds_next_off.lock() = Some(s(1));
        let door = scene.node("c1").fleet_door().unwrap();
        door.life.spawn(async move { door.service.fence(B, cut()).await });
        scene.within(s(10), "it is sent", || scene.offs_sent().len() == 1).await;
        scene.fault(Kind::KillController, "c1", s(2)).await;
        sleep(s(100)).await;
        assert_eq!(scene.fence(B, cut()).await.unwrap().state, HostState::Up);
        assert_eq!(scene.offs_sent(), [B]);
    });
}

#[test]
fn a_repeat_finishes_a_cut_that_never_reached_the_switch() {
    play_fenced(6, |scene| async move {
        let delay = &scene.fleet.switchboard.delays_next_off;
        *delay.lock() = Some(s(3));
        let door = scene.node("c1").fleet_door().unwrap();
        door.life.spawn(async move { door.service.fence(B, cut()).await });
        scene.within(s(10), "the agent starts", || delay.lock().is_none()).await;
        scene.fault(Kind::KillController, "c1", s(2)).await;
        sleep(s(10)).await;
        assert_eq!(scene.fence(B, cut()).await.unwrap().state, HostState::Fenced);
        assert_eq!(scene.offs_sent(), [B]);
    });
}

#[test]
fn a_repeated_cut_spares_the_next_boot_after_a_lost_ledger() {
    play_fenced(6, |scene| async move {
        scene.fence(B, cut()).await.unwrap();
        sleep(s(30)).await;
        scene.lose_the_ledger().await;
        assert_eq!(scene.fence(B, cut()).await.expect_err("it acted").code, Code::TooOld);
        assert_eq!(scene.offs_sent(), [B]);
    });
}

#[test]
fn a_repeated_word_fences_no_later_silence_after_a_lost_ledger() {
    play_fenced(6, |scene| async move {
        let outage = scene.black_out_b().await;
        scene.fence(B, word()).await.unwrap();
        outage.await.unwrap();
        sleep(s(5)).await;
        scene.lose_the_ledger().await;
        scene.silence(B).await;
        assert_eq!(scene.fence(B, word()).await.expect_err("it acted").code, Code::TooOld);
    });
}

#[test]
fn a_repeated_word_on_a_rack_fences_no_other_host() {
    async fn script(scene: Scene, loses_the_ledger: bool) {
        for host in [B, "h2"] {
            scene.put_in_rack(host, "r").await;
        }
        let outage = scene.black_out_b().await;
        assert_eq!(scene.fence_the_rack().await.unwrap().fenced, [B]);
        outage.await.unwrap();
        sleep(s(5)).await;
        if loses_the_ledger {
            scene.lose_the_ledger().await;
        }
        scene.silence("h2").await;
        let repeat = scene.fence_the_rack().await.map(|it| it.fenced).map_err(|it| it.code);
        assert_eq!(repeat, if loses_the_ledger { Err(Code::TooOld) } else { Ok(vec![]) });
    }
    play_fenced(6, |scene| script(scene, false));
    play_fenced(6, |scene| script(scene, true));
}

#[test]
fn a_fences_id_is_refused_with_other_terms() {
    play_fenced(6, |scene| async move {
        scene.fence(B, cut()).await.unwrap();
        assert_eq!(scene.fence(B, word()).await.expect_err("it passed").code, Code::Invalid);
    });
}

#[test]
fn a_cleared_move_does_not_land_on_a_host_that_is_being_cut() {
    play_fenced(6, |scene| async move {
        scene.record(A, Harm::HostDisturbed, s(10));
        let (id, held) = scene.hold_at(Step::FinalPause, unhurried(B)).await;
        *scene.fleet.switchboard.holds_next_off.lock() = Some(s(10));
        let door = scene.node("c1").fleet_door().unwrap();
        door.life.spawn(async move { door.service.fence(B, cut()).await });
        scene.within(s(10), "it is sent", || scene.offs_sent().len() == 1).await;
        drop(held);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn an_election_does_not_reopen_a_cut_that_has_ended() {
    play_fenced(6, |scene| async move {
        scene.fence(B, cut()).await.unwrap();
        sleep(s(25)).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        sleep(s(5)).await;
        assert_eq!(scene.host_as_listed(B).await.problems, []);
    });
}

#[test]
fn a_host_that_is_heard_and_takes_no_call_can_be_fenced() {
    play_fenced(6, |scene| async move {
        scene.record(B, Harm::HostDisturbed, s(30));
        scene.fleet.wires.lose_all("h1 {", s(30));
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, Default::default(), "me").await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();
        sleep(s(15)).await;
        scene.assert_spared(B, "calls to it get no answer").await;
        assert_eq!(scene.fence(B, cut()).await.unwrap().state, HostState::Fenced);
    });
}

#[test]
fn a_change_of_the_file_calls_off_an_ordered_cut() {
    play_fenced(6, |scene| async move {
        let delay = &scene.fleet.switchboard.delays_next_off;
        *delay.lock() = Some(s(3));
        let door = scene.node("c1").fleet_door().unwrap();
        let answer = door.life.spawn(async move { door.service.fence(B, cut()).await });
        scene.within(s(10), "the agent starts", || delay.lock().is_none()).await;
        scene.fleet.switchboard.are_unlisted.store(true, Relaxed);
        let answer = answer.await.unwrap();
        sleep(s(5)).await;
        scene.assert_unharmed();
        // The controller cannot know how far the agent had come.
        assert_eq!(answer.unwrap_err().code, Code::Unreachable);
    });
}

#[test]
fn a_lost_ledger_takes_no_word_against_the_switch() {
    play_fenced(6, |scene| async move {
        scene.silence(B).await;
        scene.lose_the_ledger().await;
        let door = scene.node(CONTROLLER).fleet_door().unwrap();
        let answer = door.life.spawn(async move { door.service.fence(B, word()).await });
        let refusal = answer.await.unwrap().expect_err("the word was taken");
        assert!(refusal.detail.contains("says \"on\""), "{refusal}");
    });
}

#[test]
fn a_lost_ledger_calls_no_switch_broken() {
    play_fenced(6, |scene| async move {
        scene.silence(B).await;
        scene.lose_the_ledger().await;
        let check = FenceHost { check: true, ..FenceHost::default() };
        scene.fence(B, check).await.expect_err("an unknown UUID has matched");
        let problems = scene.host_as_listed(B).await.problems;
        assert!(problems.iter().all(|it| it.code != HostProblem::SWITCH_BROKEN), "{problems:?}");
    });
}
