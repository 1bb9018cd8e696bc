//! A saved copy and a restart inherit every kind of command, also from a controller's reminder.

use super::successors::{lease, stamp};
use super::*;
use crate::simulator::ledger::LEDGER;

const OFF: Command = Command::Shutdown { timeout: Duration::ZERO, force: true };

impl Scene {
    /// The guest `h` moves from B to C, which no other node hears of its start.
    async fn move_h_unheard(&self) -> String {
        let order = NewMigration { guest: "h".into(), ..unhurried(C) };
        let (id, reached) = self.hold_at(Step::Committed, order).await;
        for node in [A, B, CONTROLLER] {
            self.cut(Some(C), Some(node), ms(60_000)).await;
        }
        drop(reached);
        id
    }

    async fn recover_saved_h(&self) -> Guest {
        self.until_h(|it| it.rescued.is_some()).await;
        sleep(ms(3000)).await;
        let order = Recover { powered_off: self.operator.powered_off(), ..Recover::default() };
        let recover =
            |api: Arc<dyn FleetService>| async move { api.recover_guest("h", order).await };
        self.operator.ask("recover", recover).await.unwrap()
    }

    /// C has a whole copy of `h`, which gets the command on B. Then B loses power.
    async fn recover_h_from_before(&self, id: &str, command: Command) -> Guest {
        let order = NewMigration { guest: "h".into(), ..move_to(C) };
        let (_, reached) = self.hold_at(Step::Verified, order).await;
        sleep(ms(100)).await;
        assert!(!self.tell_h(id, command).await.unwrap().is_uncopied());
        self.fault(Kind::PowerOff, B, ms(100)).await;
        drop(reached);
        self.recover_saved_h().await
    }

    /// B's disk goes with it.
    async fn restart_h_after_uncopied(&self, command: Command) -> Guest {
        self.cut_b_from_its_neighbours(ms(4000)).await;
        assert!(self.tell_h("last", command).await.unwrap().is_uncopied());
        self.lose_and_retire(B).await;
        self.try_to_boot_h(Recover::default()).await.unwrap()
    }
}

#[test]
fn a_recovery_does_not_hide_that_a_hold_may_have_lapsed_since_the_save() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let by_job = |id, command| {
            let call = CommandCall { caller: Some("job".into()), ..CommandCall::new(id, command) };
            scene.call_h(CONTROLLER, GuestCall::Command(call))
        };
        by_job("pause", lease()).await.unwrap();
        scene.move_h_unheard().await;
        scene.until_copy(C, runs).await;
        scene.lose_and_retire(C).await;
        let epoch = scene.recover_saved_h().await.holds[0].epoch;
        let resumed = by_job("resume", Command::Resume { epoch }).await;
        assert_eq!(resumed.expect_err("the guest has run").code, Code::HoldLapsed);
    });
}

#[test]
fn steps_and_reboots_do_not_go_back_in_a_recovery() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.move_h_unheard().await;
        scene.send(C, "h", Command::Reboot).await.unwrap();
        sleep(ms(5000)).await;
        let Ok(GuestReply::Guest(before)) = scene.call_h(C, GuestCall::Show).await else {
            panic!()
        };
        scene.lose_and_retire(C).await;
        let back = scene.recover_saved_h().await;
        assert!(back.reboots >= 1 && back.steps >= before.steps, "{before:?} {back:?}");
    });
}

#[test]
fn a_recovery_keeps_a_timed_pause_that_came_after_a_lifted_final_pause() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let id = stillpoint_runstate::automatic_id(7);
        let back = scene.recover_h_from_before(&id, lease()).await;
        assert_eq!(Vec::from_iter(back.holds.iter().map(|it| &*it.holder)), ["job"]);
        scene.let_run(&back).await;
    });
}

#[test]
fn a_recovery_keeps_a_reboot_that_came_after_a_lifted_final_pause() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let epoch = stamp(scene.tell_h("stop", forever()).await);
        let back = scene.recover_h_from_before("reset", Command::Reboot).await;
        scene.tell_h("end", Command::Resume { epoch }).await.unwrap();
        scene.until_h(|it| it.reboots == back.reboots + 1).await;
    });
}

#[test]
fn a_restart_undoes_no_timed_pause_that_only_a_controller_knows() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let back = scene.restart_h_after_uncopied(lease()).await;
        assert!(is_in_doubt(&back), "{back:?}");
        scene.let_run(&back).await;
    });
}

#[test]
fn a_restart_undoes_no_start_that_only_a_controller_knows() {
    async fn script(scene: Scene, start: Command) {
        let scene = scene.with_h().await;
        scene.tell_h("off", OFF).await.unwrap();
        sleep(ms(2000)).await;
        let back = scene.restart_h_after_uncopied(start).await;
        assert_eq!(
            (back.state, back.shutdown, back.holds),
            (GuestState::Running, None, Vec::new())
        );
    }
    play(|scene| script(scene, Command::Start { after: None }));
    play(|scene| script(scene, Command::Reboot));
}

#[test]
fn a_stop_that_neither_another_host_nor_the_ledger_has_is_not_confirmed() {
    play_on_etcd(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut_b_from_its_neighbours(ms(6000)).await;
        let cut = scene.cut(Some(CONTROLLER), Some(LEDGER), ms(6000)).await;
        for (id, stop) in [("a", forever()), ("b", lease()), ("c", Command::Suspend)] {
            assert_eq!(scene.tell_h(id, stop).await.unwrap_err().code, Code::Unreachable);
        }
        assert_eq!(scene.tell_h("c", Command::Suspend).await.unwrap_err().code, Code::Unreachable);
        cut.await.unwrap();
        sleep(ms(5000)).await;
        let epoch = stamp(scene.tell_h("c", Command::Suspend).await);
        scene.tell_h("end", Command::Wake { epoch }).await.unwrap();
        scene.until_h(|it| it.state == GuestState::Running).await;
    });
}

#[test]
fn a_controller_remembers_a_stop_however_many_came_before_it() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut_b_from_its_neighbours(ms(30_000)).await;
        let began = Instant::now();
        let pause_and_resume = async || {
            for _ in 0..15 {
                let epoch = stamp(scene.send(CONTROLLER, "h", forever()).await);
                scene.send(CONTROLLER, "h", Command::Resume { epoch }).await.unwrap();
            }
        };
        futures_util::future::join_all((0..10).map(|_| pause_and_resume())).await;
        assert!(scene.tell_h("stop", Command::Suspend).await.unwrap().is_uncopied());
        assert!(began.elapsed() < ms(30_000));
        scene.fleet.lose_for_good(&scene.node(B));
        tokio::time::sleep_until(began + ms(32_000)).await;
        scene.lose_and_retire(B).await;
        assert!(is_in_doubt(&scene.boot_h(&[]).await));
    });
}

#[test]
fn no_repeat_takes_back_that_its_command_was_durable() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let mut sent = Vec::new();
        let mut tell = async |id: &'static str, command: Command| {
            let answer = scene.tell_h(id, command.clone()).await;
            sent.push((id, command, answer.clone().unwrap()));
            answer
        };
        let epoch = stamp(tell("lease", lease()).await);
        tell("renew", Command::Renew { epoch, ttl: Some(ms(30_000)) }).await.unwrap();
        let epoch = stamp(tell("pause", forever()).await);
        tell("resume", Command::Resume { epoch }).await.unwrap();
        let epoch = stamp(tell("suspend", Command::Suspend).await);
        tell("wake", Command::Wake { epoch }).await.unwrap();
        tell("reboot", Command::Reboot).await.unwrap();
        scene.cut_b_from_its_neighbours(ms(10_000)).await;
        assert!(scene.tell_h("later", lease()).await.unwrap().is_uncopied());
        for (id, command, first) in sent {
            assert_eq!(scene.tell_h(id, command).await.unwrap(), first, "{id}");
        }
        scene.until_h(|it| it.state == GuestState::Running).await;
    });
}

#[test]
fn a_later_host_does_not_deny_that_a_timed_pause_or_its_resume_was_durable() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let resume = Command::Resume { epoch: stamp(scene.tell_h("lease", lease()).await) };
        scene.tell_h("resume", resume.clone()).await.unwrap();
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(C) }).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        for host in [A, B] {
            scene.cut(Some(C), Some(host), ms(6000)).await;
        }
        assert!(scene.tell_h("later", lease()).await.unwrap().is_uncopied());
        for (id, command) in [("lease", lease()), ("resume", resume)] {
            let repeat = scene.tell_h(id, command).await;
            assert!(!repeat.as_ref().is_ok_and(Answer::is_uncopied), "{repeat:?}");
        }
        scene.until_h(|it| it.state == GuestState::Running).await;
    });
}
