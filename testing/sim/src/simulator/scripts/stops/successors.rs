//! A guest that keeps its id keeps what it has acknowledged, whatever becomes of its process.

use tokio::time::sleep_until;

use super::*;
use crate::simulator::ledger::LEDGER;

pub(super) fn lease() -> Command {
    Command::Pause { ttl: Some(ms(20_000)), holder: "job".into() }
}

pub(super) fn stamp(answer: Result<Answer>) -> Epoch {
    match answer {
        Ok(Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. }) => epoch,
        other => panic!("expected a stamp, got {other:?}"),
    }
}

fn says_not_durable(answer: &Answer) -> bool {
    format!("{answer:?}").contains("durable: Some(false)")
}

impl Scene {
    pub(super) async fn with_restarting_h(self) -> Self {
        let scene = self.with_h().await;
        scene.let_h_restart().await;
        scene
    }

    pub(super) async fn let_h_restart(&self) {
        self.fleet.truth.allow_restarts("h");
        let change =
            GuestChange { restart: Some(Some(Restart::OnFailure)), ..GuestChange::default() };
        let set = |api: Arc<dyn FleetService>| async move { api.change_guest("h", change).await };
        // A lost guest may be starting just as the answer would show it.
        let answer = self.operator.ask("set", set).await;
        assert!(answer.is_ok() || self.until_h(|_| true).await.rules.restart == Restart::OnFailure);
    }

    pub(super) async fn lose_b_in_the_create_of_h(&self, state: GuestState) {
        sleep(ms(3000)).await;
        for node in [A, C] {
            self.cut(Some(B), Some(node), ms(3000)).await;
        }
        let (host, state) = (Some(B.into()), Some(state));
        let new = NewGuest { name: "h".into(), request_id: None, host, state, ..the_guest() };
        let create = self.operator.ask("create", |api| async move { api.create_guest(new).await });
        let die = async {
            self.until_copy(B, |_| true).await;
            self.lose_and_retire(B).await;
        };
        drop(tokio::join!(biased; create, die));
    }

    /// Each time, the ledger goes back unnoticed, and every host gets a `disk` in place of its first.
    pub(super) async fn restart_twice_with(self, disk: fn(Files) -> Files) -> [Guest; 2] {
        let scene = self.with_restarting_h().await;
        sleep(ms(2000)).await;
        let ledger = scene.fleet.store.memory.backup();
        let disks = [A, B, C].map(|host| (host, disk(scene.node(host).disk.files.lock().clone())));
        let mut lives = vec![scene.until_h(|it| it.pid.is_some()).await];
        for life in 0..2 {
            for (host, disk) in disks.clone() {
                scene.fault(Kind::PowerOff, host, ms(1000)).await;
                scene.swap_disk(host, disk).await;
            }
            scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
            scene.fleet.deceive(ledger.clone());
            let back = scene.until_h(|it| it.pid.is_some() && it.pid != lives[life].pid).await;
            scene.let_run(&back).await;
            lives.push(back);
        }
        [lives.remove(1), lives.remove(1)]
    }

    pub(super) async fn call_h(&self, node: &str, call: GuestCall) -> Result<GuestReply> {
        let door = self.node(node).guest_door()?;
        door.life.spawn(async move { door.service.guest_call("h", call).await }).await.unwrap()
    }

    pub(super) async fn tell_h(&self, id: &str, command: Command) -> Result<Answer> {
        match self.call_h(CONTROLLER, GuestCall::Command(CommandCall::new(id, command))).await? {
            GuestReply::Answer { answer, .. } => Ok(answer),
            _ => unreachable!("it is a command"),
        }
    }

    pub(super) async fn until_h(&self, test: impl Fn(&Guest) -> bool) -> Guest {
        let began = Instant::now();
        loop {
            match self.call_h(CONTROLLER, GuestCall::Show).await {
                Ok(GuestReply::Guest(guest)) if test(&guest) => return *guest,
                other => assert!(began.elapsed() < ms(60_000), "it never got there: {other:?}"),
            }
            sleep(ms(20)).await;
        }
    }

    /// Returns it as it came back.
    pub(super) async fn kill_h(&self) -> Guest {
        let before = self.until_h(|it| it.pid.is_some()).await;
        self.fault(Kind::KillGuest, &before.host, ms(1)).await;
        self.until_h(|it| it.pid.is_some() && it.pid != before.pid).await
    }

    /// Cuts these of five hosts off from every other node.
    pub(super) async fn part_from_the_rest(&self, side: &[&str], time: Duration) {
        for other in [CONTROLLER, A, B, C, "h3", "h4"].into_iter().filter(|it| !side.contains(it)) {
            for host in side {
                self.cut(Some(host), Some(other), time).await;
                self.cut(Some(other), Some(host), time).await;
            }
        }
    }
}

#[test]
fn no_repeat_of_a_reboot_shutdown_or_start_acts_after_a_restart_however_soon() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        let commands = [
            ("off", Command::Shutdown { timeout: ms(0), force: true }),
            ("on", Command::Start { after: None }),
            ("reset", Command::Reboot),
        ];
        for (id, command) in commands.clone() {
            scene.tell_h(id, command).await.unwrap();
        }
        scene.kill_h().await;
        for (id, command) in commands {
            assert_eq!(scene.tell_h(id, command).await.unwrap_err().code, Code::TooOld);
        }
    });
}

#[test]
fn an_ended_or_withdrawn_pause_takes_no_hold_after_a_restart() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        let epoch = stamp(scene.tell_h("ended", lease()).await);
        scene.tell_h("end", Command::Resume { epoch }).await.unwrap();
        scene.tell_h("bar", Command::CancelPause { request_id: "late".into() }).await.unwrap();
        sleep(ms(1500)).await;
        scene.kill_h().await;
        for id in ["ended", "late"] {
            assert_eq!(scene.tell_h(id, lease()).await.unwrap_err().code, Code::TooOld);
        }
    });
}

#[test]
fn a_hold_with_a_ttl_outlives_a_restart_for_the_time_that_it_has_left() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        sleep(ms(30_000)).await;
        let began = Instant::now();
        let kept = stamp(scene.tell_h("kept", lease()).await);
        let ended = stamp(scene.tell_h("ended", lease()).await);
        sleep(ms(1500)).await;
        scene.tell_h("end", Command::Resume { epoch: ended }).await.unwrap();
        scene.reboot_host(B).await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert_eq!(Vec::from_iter(back.holds.iter().map(|it| it.epoch)), [kept]);
        scene.until_h(|it| it.state == GuestState::Running).await;
        assert!((ms(20_000)..ms(30_000)).contains(&began.elapsed()), "{:?}", began.elapsed());
    });
}

#[test]
fn the_end_of_a_stop_says_so_until_it_has_been_copied() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let off = Command::Shutdown { timeout: ms(0), force: true };
        let ends = [
            ("resume", Command::Resume { epoch: stamp(scene.tell_h("a", forever()).await) }),
            ("wake", Command::Wake { epoch: stamp(scene.tell_h("b", Command::Suspend).await) }),
            ("start", Command::Start { after: Some(stamp(scene.tell_h("c", off).await)) }),
        ];
        for host in [A, C] {
            scene.cut(Some(B), Some(host), ms(5000)).await;
        }
        for (id, end) in [ends.clone(), ends.clone()].concat() {
            assert!(says_not_durable(&scene.tell_h(id, end).await.unwrap()), "{id}");
        }
        sleep(ms(12_000)).await;
        for (id, end) in ends {
            assert!(!says_not_durable(&scene.tell_h(id, end).await.unwrap()), "{id}");
        }
    });
}

#[test]
fn without_the_ledger_a_deletion_needs_as_many_hosts_as_a_stop() {
    async fn script(scene: Scene, side: &[&str]) {
        let scene = scene.with_h().await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.part_from_the_rest(side, ms(3000)).await;
        let deleted = scene.call_h(B, GuestCall::Delete).await;
        assert_eq!(deleted.is_ok(), side.len() == 3, "{deleted:?}");
    }
    play_with_hosts(5, true, 1, |scene| script(scene, &[B, C]));
    play_with_hosts(5, true, 1, |scene| script(scene, &[B, C, "h3"]));
}

#[test]
fn a_resume_that_meets_the_death_of_a_restarting_guest_is_not_told_to_give_up() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        let epoch = stamp(scene.tell_h("pause", forever()).await);
        scene.node(B).computer.processes()[0].freeze();
        let die = async {
            sleep(ms(100)).await;
            scene.fault(Kind::KillGuest, B, ms(1)).await;
        };
        let resume = || scene.tell_h("resume", Command::Resume { epoch });
        let (answer, ()) = tokio::join!(biased; resume(), die);
        assert!(!answer.as_ref().is_err_and(|it| it.code == Code::Lost), "{answer:?}");
        while resume().await.is_err_and(|it| it.retryable) {
            sleep(ms(100)).await;
        }
        scene.until_h(|it| it.state == GuestState::Running).await;
    });
}

#[test]
fn steps_and_reboots_do_not_go_back_in_a_restart() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        scene.tell_h("reset", Command::Reboot).await.unwrap();
        sleep(ms(5000)).await;
        let before = scene.until_h(|it| it.reboots == 1).await;
        let back = scene.kill_h().await;
        assert!(back.reboots >= 1 && back.steps >= before.steps, "{before:?} {back:?}");
    });
}

#[test]
fn a_host_whose_peers_keep_no_stops_does_not_take_itself_to_be_alone() {
    play_with_hosts(2, true, 1, |scene| async move {
        *scene.fleet.wires.dialect.lock() = Some((A, &[(r#","keeps_stops":true"#, "")]));
        scene.fault(Kind::KillHost, A, ms(100)).await;
        sleep(ms(3000)).await;
        scene.swap_disk(B, Files::new()).await;
        let scene = scene.with_h().await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.fault(Kind::KillController, CONTROLLER, ms(3000)).await;
        assert_eq!(scene.call_h(B, GuestCall::Delete).await.unwrap_err().code, Code::Unreachable);
    });
}

#[test]
fn a_stop_is_durable_once_the_source_that_never_heard_of_it_is_fenced() {
    play_with_hosts(5, true, 1, |scene| async move {
        sleep(ms(3000)).await;
        let (_, reached) = scene.hold_at(Step::Committed, unhurried(B)).await;
        scene.fault(Kind::PowerOff, A, ms(60_000)).await;
        drop(reached);
        sleep(ms(20_000)).await;
        let order = FenceHost { powered_off: true, ..FenceHost::default() };
        scene.operator.ask("fence", |api| async move { api.fence(A, order).await }).await.unwrap();
        sleep(ms(10_000)).await;
        let (epoch, is_durable) = scene.stop(B, "g", forever()).await;
        assert!(is_durable);
        scene.send(B, "g", Command::Resume { epoch }).await.unwrap();
    });
}

#[test]
fn a_guest_that_has_moved_in_an_outage_takes_commands_without_its_source() {
    play_on_etcd(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Given, unhurried(B)).await;
        scene.cut(None, Some(crate::simulator::ledger::LEDGER), ms(12_000)).await;
        drop(reached);
        sleep(ms(8000)).await;
        scene.fault(Kind::KillHost, A, ms(3000)).await;
        let door = scene.node(CONTROLLER).token_door().unwrap();
        let due = (Instant::now() + ms(1200)).into_std();
        let check = async move {
            door.service.check_token(&Bearer::of("job"), Concern::Guest("g"), due).await
        };
        assert_eq!(door.life.spawn(check).await.unwrap().unwrap().unwrap().host, B);
    });
}

#[test]
fn a_host_on_which_a_guest_has_died_does_not_say_that_it_has_moved() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        for host in [C, B] {
            let id = scene.start(NewMigration { guest: "h".into(), ..move_to(host) }).await;
            assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
            sleep(ms(2000)).await;
        }
        scene.reboot_host(B).await;
        sleep(ms(500)).await;
        assert_eq!(scene.call_h(B, GuestCall::Show).await.unwrap_err().moved_to, None);
        let id = scene.until_h(|it| it.state == GuestState::Lost).await.id;
        assert_eq!(scene.send(B, &id, Command::Reboot).await.unwrap_err().moved_to, None);
    });
}

#[test]
fn a_failed_pause_leaves_no_hold_although_its_withdrawal_was_never_copied() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let lose_the_answer = async {
            scene.until_copy(B, |copy| !runs(copy)).await;
            scene.cut(Some(B), Some(CONTROLLER), ms(1500)).await;
            sleep(ms(600)).await;
            for host in [A, C] {
                scene.cut(Some(B), Some(host), ms(8000)).await;
            }
        };
        let (paused, ()) = tokio::join!(biased; scene.tell_h("pause", forever()), lose_the_answer);
        assert!(paused.unwrap_err().outcome_unknown());
        scene.until_copy(B, runs).await;
        sleep(ms(4000)).await;
        scene.lose_and_retire(B).await;
        scene.try_to_boot_h(Recover::default()).await.unwrap();
        scene.until_h(|it| it.state == GuestState::Running).await;
    });
}

#[test]
fn a_guest_whose_host_dies_in_its_create_is_logged_and_comes_back_as_it_was_asked_for() {
    play(|scene| async move {
        scene.lose_b_in_the_create_of_h(GuestState::Suspended).await;
        assert_eq!(scene.boot_h(&[]).await.state, GuestState::Suspended);
        let log =
            scene.operator.ask("events", |api| async move { api.events(Default::default()).await });
        let is_its = |it: &LogEvent| it.kind == "guest_created" && it.guest.as_deref() == Some("h");
        assert!(log.await.unwrap().events.iter().any(is_its));
    });
}

#[test]
fn a_guest_whose_create_is_answered_lost_restarts_in_the_state_that_was_asked_for() {
    async fn script(scene: Scene, state: GuestState) {
        sleep(ms(3000)).await;
        for node in [A, C] {
            scene.cut(Some(B), Some(node), ms(3000)).await;
        }
        let (host, request_id) = (Some(B.into()), Some("create-h".into()));
        let new =
            NewGuest { name: "h".into(), request_id, host, state: Some(state), ..the_guest() };
        let create = || {
            let new = new.clone();
            scene.operator.ask("create", |api| async move { api.create_guest(new).await })
        };
        let die = async {
            scene.until_copy(B, |_| true).await;
            scene.fleet.lose_for_good(&scene.node(B));
            sleep(ms(15_000)).await;
        };
        drop(tokio::join!(biased; create(), die));
        let word = FenceHost { powered_off: true, ..FenceHost::default() };
        scene.operator.ask("fence", |api| async move { api.fence(B, word).await }).await.unwrap();
        sleep(ms(5000)).await;
        let lost = create().await.unwrap();
        assert_eq!(lost.state, GuestState::Lost);
        scene.let_h_restart().await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert_eq!((&back.id, back.state), (&lost.id, state), "{back:?}");
        assert!(!is_in_doubt(&back), "{back:?}");
        scene.let_run(&back).await;
    }
    play(|scene| script(scene, GuestState::Suspended));
    play(|scene| script(scene, GuestState::Paused));
}

#[test]
fn a_restart_gives_a_hold_no_more_time() {
    async fn script(scene: Scene, dies_after: Duration) {
        let scene = scene.with_restarting_h().await;
        let began = Instant::now();
        scene.tell_h("pause", lease()).await.unwrap();
        sleep(dies_after).await;
        scene.kill_h().await;
        scene.until_h(|it| it.state == GuestState::Running).await;
        assert!((ms(20_000)..ms(22_000)).contains(&began.elapsed()), "{:?}", began.elapsed());
    }
    play(|scene| script(scene, ms(18_000)));
    play(|scene| script(scene, ms(20_100)));
}

#[test]
fn a_console_by_the_old_id_reaches_the_guest_that_was_booted_in_its_place() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let old = scene.until_h(|_| true).await.id;
        scene.reboot_host(B).await;
        scene.boot_h(&[]).await;
        let door = scene.node(CONTROLLER).guest_door().unwrap();
        let call = GuestCall::Console(ConsoleCall {
            request_id: Some("look".into()),
            ..Default::default()
        });
        let answer = door.life.spawn(async move { door.service.guest_call(&old, call).await });
        assert_eq!(answer.await.unwrap().unwrap_err().code, Code::Invalid, "a stand-in has none");
    });
}

#[test]
fn a_hold_with_a_ttl_outlives_a_power_cut_just_after_its_pause() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        scene.tell_h("pause", lease()).await.unwrap();
        scene.reboot_host(B).await;
        assert!(!scene.until_h(|it| it.pid.is_some()).await.holds.is_empty(), "the hold is gone");
    });
}

#[test]
fn an_end_that_was_not_copied_is_made_again_after_a_recovery() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let ends = [
            Command::Resume { epoch: stamp(scene.tell_h("a", forever()).await) },
            Command::Wake { epoch: stamp(scene.tell_h("b", Command::Suspend).await) },
            Command::CancelPause { request_id: "c".into() },
        ];
        scene.tell_h("c", forever()).await.unwrap();
        for host in [A, C] {
            scene.cut(Some(B), Some(host), ms(8000)).await;
        }
        for end in ends {
            assert!(says_not_durable(&scene.send(CONTROLLER, "h", end).await.unwrap()));
        }
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(4000)).await;
        scene.lose_and_retire(B).await;
        scene.try_to_boot_h(Recover::default()).await.unwrap();
        scene.until_h(|it| it.state == GuestState::Running).await;
    });
}

#[test]
fn new_daemons_give_a_hold_no_more_time() {
    async fn script(scene: Scene, restarted: &[&str]) {
        let scene = scene.with_restarting_h().await;
        let began = Instant::now();
        scene.tell_h("pause", lease()).await.unwrap();
        sleep(ms(10_000)).await;
        for host in restarted {
            scene.fault(Kind::KillHost, host, ms(100)).await;
        }
        sleep(ms(5000)).await;
        scene.reboot_host(B).await;
        scene.until_h(|it| it.state == GuestState::Running).await;
        assert!((ms(20_000)..ms(22_000)).contains(&began.elapsed()), "{:?}", began.elapsed());
    }
    play(|scene| script(scene, &[A, C]));
    play(|scene| script(scene, &[A, B, C]));
}

#[test]
fn a_withdrawal_at_the_host_of_a_restarting_guest_is_not_told_to_give_up() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        // Its second restart comes only after a rest.
        let back = scene.kill_h().await;
        scene.fault(Kind::KillGuest, &back.host, ms(1)).await;
        scene.until_h(|it| it.state == GuestState::Lost).await;
        let refusal = scene.send(&back.host, &back.id, Command::Withdraw).await.unwrap_err();
        assert!(refusal.retryable, "{refusal}");
    });
}

#[test]
fn the_end_of_a_broken_hold_is_not_final_until_it_has_been_copied() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        let by_job = |id, command| {
            let call = CommandCall { caller: Some("job".into()), ..CommandCall::new(id, command) };
            scene.call_h(CONTROLLER, GuestCall::Command(call))
        };
        by_job("pause", forever()).await.unwrap();
        let resume = Command::Resume { epoch: scene.kill_h().await.holds[0].epoch };
        for host in [A, C] {
            scene.cut(Some(B), Some(host), ms(5000)).await;
        }
        assert!(by_job("resume", resume.clone()).await.unwrap_err().retryable);
        sleep(ms(12_000)).await;
        assert_eq!(by_job("resume", resume).await.unwrap_err().code, Code::HoldLapsed);
    });
}

#[test]
fn a_guest_that_was_deleted_behind_a_partition_is_listed_only_with_a_doubt() {
    play_with_hosts(5, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.part_from_the_rest(&[B, C, "h3"], ms(3000)).await;
        scene.call_h(B, GuestCall::Delete).await.unwrap();
        let list =
            scene.operator.ask("list", |api| async move { api.guests(Filter::default()).await });
        let is_sure = |it: &GuestSummary| it.name == "h" && it.doubts == Doubts::default();
        assert!(!list.await.unwrap().items.iter().any(is_sure), "it is listed as living");
    });
}

/// Seed 91,002,777 with `--fenced` met this in release 0.5.0.
#[test]
fn no_generation_or_stamp_is_given_twice_although_every_record_of_a_restart_is_lost() {
    play_on_etcd(|scene| async move {
        let [first, second] = scene.restart_twice_with(|_| Files::new()).await;
        assert_ne!(first.id, second.id, "it cannot know how far that id has counted");
        assert!(first.epoch.abs_diff(second.epoch) > 1000, "{first:?} and {second:?}");
    });
}

#[test]
fn epochs_rise_although_every_disk_and_the_ledger_go_back() {
    play_on_etcd(|scene| async move {
        let [first, second] = scene.restart_twice_with(|old| old).await;
        assert!(first.id != second.id || first.epoch < second.epoch, "the epoch is given twice");
    });
}

#[test]
fn a_guest_whose_host_died_in_its_create_comes_back_running() {
    play(|scene| async move {
        scene.lose_b_in_the_create_of_h(GuestState::Running).await;
        assert!(!is_in_doubt(&scene.boot_h(&[]).await), "it is held for nothing");
    });
}

#[test]
fn a_guest_whose_host_died_in_its_create_is_held_if_a_host_may_have_lost_its_stops() {
    play(|scene| async move {
        scene.lose_b_in_the_create_of_h(GuestState::Running).await;
        scene.reboot_host(C).await;
        assert!(is_in_doubt(&scene.boot_h(&[]).await));
    });
}

#[test]
fn a_suspend_that_a_recovery_may_bring_back_is_not_told_that_its_guest_is_lost() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let lose_the_answer = async {
            scene.until_copy(B, |copy| !runs(copy)).await;
            scene.cut(Some(B), Some(CONTROLLER), ms(1500)).await;
        };
        let suspend = |id| scene.tell_h(id, Command::Suspend);
        let (first, ()) = tokio::join!(biased; suspend("stop"), lose_the_answer);
        assert!(first.unwrap_err().outcome_unknown());
        scene.fault(Kind::KillGuest, B, ms(1)).await;
        scene.until_h(|it| it.state == GuestState::Lost).await;
        assert_eq!(suspend("stop").await.unwrap_err().code, Code::TooOld);
        assert_eq!(suspend("new").await.unwrap_err().code, Code::Lost);
        let away = scene.fault(Kind::KillHost, B, ms(2000)).await;
        assert!(suspend("new").await.unwrap_err().retryable);
        away.await.unwrap();
        assert_eq!(scene.boot_h(&[]).await.state, GuestState::Suspended);
    });
}

#[test]
fn an_end_is_made_again_after_a_recovery_however_many_came_before_it() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let old = stamp(scene.tell_h("old", forever()).await);
        for host in [A, C] {
            scene.fault(Kind::KillHost, host, ms(30_000)).await;
        }
        let began = Instant::now();
        let pause_and_resume = async || {
            for _ in 0..25 {
                let epoch = stamp(scene.send(CONTROLLER, "h", forever()).await);
                scene.send(CONTROLLER, "h", Command::Resume { epoch }).await.unwrap();
            }
        };
        futures_util::future::join_all((0..12).map(|_| pause_and_resume())).await;
        let end = scene.tell_h("end", Command::Resume { epoch: old }).await;
        assert!(says_not_durable(&end.unwrap()) && began.elapsed() < ms(30_000));
        scene.fleet.lose_for_good(&scene.node(B));
        sleep_until(began + ms(32_000)).await;
        scene.lose_and_retire(B).await;
        scene.try_to_boot_h(Recover::default()).await.unwrap();
        scene.until_h(|it| it.holds.iter().all(|hold| hold.epoch != old)).await;
        scene.let_run(&scene.until_h(|_| true).await).await;
    });
}

#[test]
fn a_page_of_many_hosts_lists_no_deleted_guest_without_a_doubt() {
    play_with_hosts(66, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        for host in (2..66).map(|number| format!("h{number}")) {
            scene.create_idle(&format!("on-{host}"), &host).await;
        }
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        let hosts = Vec::from_iter((0..66).map(|number| format!("h{number}")));
        for host in &hosts {
            scene.cut(Some(host), Some(CONTROLLER), ms(2000)).await;
        }
        scene.call_h(B, GuestCall::Delete).await.unwrap();
        let list =
            || scene.operator.ask("list", |api| async move { api.guests(Filter::default()).await });
        let is_sure = |it: &GuestSummary| it.name == "h" && it.doubts == Doubts::default();
        assert!(!list().await.unwrap().items.iter().any(is_sure), "it is listed as living");
        sleep(ms(8000)).await;
        assert!(list().await.unwrap().items.iter().all(|it| it.doubts == Doubts::default()));
    });
}

#[test]
fn a_call_that_was_let_in_before_a_change_of_labels_does_not_act_after_it() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let give_to = async |tenant: &str| {
            let labels = Some(Some([("tenant".into(), Some(tenant.into()))].into()));
            let change = GuestChange { labels, ..GuestChange::default() };
            let set =
                |api: Arc<dyn FleetService>| async move { api.change_guest("h", change).await };
            scene.operator.ask("set", set).await.unwrap().id
        };
        let confined = (give_to("alice").await, [("tenant".into(), "alice".into())].into());
        let bearer = Bearer { confined_to: Some(confined.into()), ..Bearer::of("alice") };
        let reboot = async |id: &str| {
            let (door, bearer) = (scene.node(CONTROLLER).guest_door().unwrap(), bearer.clone());
            let call = GuestCall::Command(CommandCall::new(id, Command::Reboot));
            let served = async move { door.service.guest_call("h", call).await };
            door.life.spawn(stillpoint_protocol::on_behalf_of(Some(bearer), served)).await.unwrap()
        };
        reboot("own").await.unwrap();
        give_to("bob").await;
        assert!(reboot("late").await.is_err_and(|it| it.unsent), "it has rebooted bob's guest");
    });
}

#[test]
fn a_power_cut_of_the_whole_site_gives_a_hold_only_the_time_that_it_had_left() {
    async fn script(scene: Scene, cut_after: u64) {
        let scene = scene.with_restarting_h().await;
        let epoch = stamp(scene.tell_h("pause", lease()).await);
        sleep(ms(cut_after)).await;
        let before = scene.until_h(|_| true).await;
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        scene.until_h(|it| it.pid.is_some() && it.pid != before.pid).await;
        let back = Instant::now();
        scene.until_h(|it| it.holds.iter().all(|hold| hold.epoch != epoch)).await;
        let (left, lasted) = (ms(20_000 - cut_after), back.elapsed());
        assert!(lasted <= left + ms(1100), "it has lasted for another {lasted:?}");
    }
    play(|scene| script(scene, 8000));
    play(|scene| script(scene, 19_000));
}

#[test]
fn no_guest_runs_under_a_fresh_hold_in_a_restart_that_is_allowed_only_afterwards() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.tell_h("pause", lease()).await.unwrap();
        scene.reboot_host(B).await;
        scene.until_h(|it| it.state == GuestState::Lost).await;
        scene.let_h_restart().await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert!(is_in_doubt(&back), "the hold is gone");
        scene.let_run(&back).await;
    });
}

#[test]
fn a_restarted_guest_is_not_held_if_its_host_had_the_rule_or_has_outlived_it() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        scene.reboot_host(B).await;
        assert_eq!(scene.until_h(|it| it.pid.is_some()).await.state, GuestState::Running);
    });
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.fault(Kind::KillGuest, B, ms(1)).await;
        scene.until_h(|it| it.state == GuestState::Lost).await;
        scene.let_h_restart().await;
        assert_eq!(scene.until_h(|it| it.pid.is_some()).await.state, GuestState::Running);
    });
}

#[test]
fn a_stop_outlives_a_fresh_guest_that_dies_before_the_ledger_knows_of_its_start() {
    async fn script(scene: Scene, death: Option<Kind>) {
        let scene = scene.with_h().await;
        scene.reboot_host(B).await;
        let die = async {
            scene.until_copy(B, |_| true).await;
            scene.fault(Kind::KillController, CONTROLLER, ms(4000)).await;
        };
        let order = Recover { host: Some(B.into()), ..Recover::default() };
        let (booted, ()) = tokio::join!(biased; scene.try_to_boot_h(order), die);
        assert!(booted.is_err());
        sleep(ms(500)).await;
        assert!(scene.stop(B, "h", Command::Suspend).await.1);
        match death {
            Some(kind) => drop(scene.fault(kind, B, ms(100)).await),
            None => scene.lose_and_retire(B).await,
        }
        sleep(ms(20_000)).await;
        assert!(scene.boot_h(&[]).await.state != GuestState::Running, "the stop is undone");
    }
    play(|scene| script(scene, Some(Kind::PowerOff)));
    play(|scene| script(scene, Some(Kind::KillGuest)));
    play(|scene| script(scene, None));
}

#[test]
fn a_stop_outlives_a_fresh_guest_that_dies_before_its_host_has_answered() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.reboot_host(B).await;
        sleep(ms(3000)).await;
        // Its host waits for this neighbour before it answers.
        scene.cut(Some(B), Some(C), ms(9000)).await;
        let die = async {
            scene.until_copy(B, |_| true).await;
            sleep(ms(20)).await;
            assert!(scene.stop(B, "h", Command::Suspend).await.1);
            scene.fault(Kind::KillGuest, B, ms(1)).await;
        };
        let order = Recover { host: Some(B.into()), ..Recover::default() };
        let (booted, ()) = tokio::join!(biased; scene.try_to_boot_h(order), die);
        assert!(booted.is_err());
        sleep(ms(15_000)).await;
        assert!(scene.boot_h(&[]).await.state != GuestState::Running, "the stop is undone");
    });
}

#[test]
fn a_controller_that_catches_up_during_a_call_by_the_old_id_does_not_deny_the_heirs_stop() {
    async fn script(scene: Scene, is_the_end: bool) {
        sleep(ms(3000)).await;
        let first = scene.create_idle("h", B).await;
        let epoch = stamp(scene.tell_h("stop", Command::Suspend).await);
        let lag = Cut { from: Some(LEDGER.into()), to: Some("c1".into()) };
        scene.record("c1", Harm::ControllerDisturbed, ms(20_000));
        scene.fleet.wires.cut(lag.clone());
        scene.fault(Kind::KillGuest, B, ms(1)).await;
        while scene.try_to_boot_h(Recover::default()).await.is_err() {}
        let call = match is_the_end {
            true => CommandCall::new("end", Command::Wake { epoch }),
            false => CommandCall::new("stop", Command::Suspend),
        };
        let repeat = async {
            loop {
                let door = scene.node("c1").guest_door().unwrap();
                let (guest, call) = (first.id.clone(), GuestCall::Command(call.clone()));
                let sent = async move { door.service.guest_call(&guest, call).await };
                match door.life.spawn(sent).await.unwrap() {
                    Err(problem) if problem.retryable => sleep(ms(1)).await,
                    answer => break answer,
                }
            }
        };
        let mend = async {
            sleep(ms(100)).await;
            scene.fleet.wires.mend(&lag);
        };
        let answer = tokio::join!(biased; repeat, mend).0;
        let expected = if is_the_end { None } else { Some(Code::TooOld) };
        assert_eq!(answer.err().map(|it| it.code), expected, "the stop is denied");
        scene.let_run(&scene.until_h(|_| true).await).await;
    }
    play_with_three_controllers(|scene| script(scene, true));
    play_with_three_controllers(|scene| script(scene, false));
}

#[test]
fn a_short_pause_just_before_a_power_cut_is_not_repeated_on_a_guest_that_is_booted_afresh() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.tell_h("pause", lease()).await.unwrap();
        scene.reboot_host(B).await;
        scene.boot_h(&[]).await;
        let repeat = scene.tell_h("pause", lease()).await;
        assert!(repeat.is_err(), "the repeat has paused the fresh guest");
    });
}

/// Clients repeat such an id only within their call, which is over before any guest is booted afresh.
#[test]
fn a_short_pause_with_an_automatic_id_waits_for_no_other_host() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut_b_from_its_neighbours(ms(4000)).await;
        let began = Instant::now();
        let answer = scene.tell_h(&stillpoint_runstate::automatic_id(1), lease()).await.unwrap();
        assert!(!says_not_durable(&answer) && began.elapsed() < ms(50));
        assert!(says_not_durable(&scene.tell_h("own", lease()).await.unwrap()));
    });
}

#[test]
#[should_panic(expected = "the repeat has paused the later guest")]
fn a_late_repeat_of_such_a_pause_does_not_act_on_a_guest_that_is_booted_afresh_after_a_power_cut() {
    play(|scene| async move {
        let (scene, id) = (scene.with_h().await, stillpoint_runstate::automatic_id(1));
        let first = stamp(scene.tell_h(&id, lease()).await);
        scene.reboot_host(B).await;
        scene.boot_h(&[]).await;
        let repeat = scene.tell_h(&id, lease()).await;
        assert!(repeat.is_err() || stamp(repeat) == first, "the repeat has paused the later guest");
    });
}

impl Scene {
    /// For so long B reaches the controller, but no other host.
    pub(super) async fn cut_b_from_its_neighbours(&self, time: Duration) {
        sleep(ms(2000)).await;
        // A cut alone may deliver a copy late.
        self.fleet.wires.lose_all(r#"{"keep_stops""#, time);
        for host in [A, C] {
            self.cut(Some(B), Some(host), time).await;
        }
    }
}

#[test]
fn a_guest_comes_back_held_if_only_a_controller_knows_of_its_stop() {
    async fn script(scene: Scene, stop: fn(Epoch) -> Command) {
        let scene = scene.with_h().await;
        let leased = stamp(scene.tell_h("lease", lease()).await);
        scene.cut_b_from_its_neighbours(ms(4000)).await;
        assert!(says_not_durable(&scene.tell_h("stop", stop(leased)).await.unwrap()));
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(1500)).await;
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[]).await;
        assert!(is_in_doubt(&back), "the stop is undone");
        sleep(ms(5000)).await;
        assert_eq!(scene.until_h(|_| true).await.state, GuestState::Running);
        scene.reboot_host(&back.host).await;
        assert!(!is_in_doubt(&scene.boot_h(&[]).await), "it is held again");
    }
    play(|scene| script(scene, |_| Command::Suspend));
    play(|scene| script(scene, |_| forever()));
    play(|scene| script(scene, |epoch| Command::Renew { epoch, ttl: None }));
}

#[test]
fn a_stop_that_was_ended_before_it_could_be_copied_holds_no_recovered_guest() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut_b_from_its_neighbours(ms(4000)).await;
        let paused = scene.tell_h("stop", forever()).await;
        assert!(paused.as_ref().is_ok_and(says_not_durable));
        let epoch = stamp(paused);
        scene.send(CONTROLLER, "h", Command::Resume { epoch }).await.unwrap();
        scene.lose_and_retire(B).await;
        assert_eq!(scene.boot_h(&[]).await.state, GuestState::Running);
    });
}

#[test]
fn a_controller_forgets_an_uncopied_stop_once_other_hosts_have_it() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let stored = || format!("{:?}", scene.fleet.store.memory.backup()).contains("withdrawal/");
        scene.cut_b_from_its_neighbours(ms(4000)).await;
        let epoch = stamp(scene.tell_h("stop", forever()).await);
        sleep(ms(2000)).await;
        assert!(stored());
        sleep(ms(10_000)).await;
        assert!(!stored());
        assert_eq!(scene.until_h(|_| true).await.holds[0].epoch, epoch);
        scene.send(CONTROLLER, "h", Command::Resume { epoch }).await.unwrap();
    });
}

#[test]
fn a_power_cut_of_every_host_brings_back_the_stops_that_stand_and_none_that_has_ended() {
    async fn script(scene: Scene, delay: Duration) {
        let scene = scene.with_h().await;
        let (standing, _) = scene.stop(B, "h", forever()).await;
        sleep(ms(16_000)).await;
        let leased = stamp(scene.send(B, "h", lease()).await);
        let (suspended, _) = scene.stop(B, "h", Command::Suspend).await;
        let (held, _) = scene.stop(B, "h", forever()).await;
        sleep(ms(3000)).await;
        scene.pause_and_resume_h(3).await;
        let resume = |epoch| Command::Resume { epoch };
        for end in [resume(held), resume(leased), Command::Wake { epoch: suspended }] {
            assert!(!says_not_durable(&scene.send(B, "h", end).await.unwrap()));
        }
        sleep(delay).await;
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        let back = scene.boot_h(&[]).await;
        let others = back.holds.iter().filter(|hold| hold.holder != DOUBT_HOLDER);
        let holds = Vec::from_iter(others.map(|hold| hold.epoch));
        assert_eq!((holds, back.suspended_at), (vec![standing], None));
    }
    play(|scene| script(scene, ms(0)));
    play(|scene| script(scene, ms(3000)));
}
