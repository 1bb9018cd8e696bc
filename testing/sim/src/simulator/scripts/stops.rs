//! No recovery undoes a stop, and none holds a guest without cause.

mod damage;
mod deletes;
mod inheritance;
mod limits;
mod patches;
mod repeats;
mod reports;
mod site;
mod successors;

use stillpoint_runstate::{Answer, Command, DOUBT_HOLDER, Epoch};

use super::*;

const C: &str = "h2";

fn forever() -> Command {
    Command::Pause { ttl: None, holder: "abuse desk".into() }
}

fn is_in_doubt(guest: &Guest) -> bool {
    guest.holds.iter().any(|hold| hold.holder == DOUBT_HOLDER)
}

impl Scene {
    /// The guest `h` is made on B, once the hosts know their neighbours.
    async fn with_h(self) -> Self {
        sleep(ms(3000)).await;
        self.create_idle("h", B).await;
        self
    }

    async fn send(&self, node: &str, guest: &str, command: Command) -> Result<Answer> {
        let (door, guest) = (self.node(node).guest_door()?, guest.to_owned());
        let call = GuestCall::Command(CommandCall::new(self.operator.name("call"), command));
        let served = door.life.spawn(async move { door.service.guest_call(&guest, call).await });
        let reply = served.await.unwrap()?;
        self.fleet.truth.note_reply(&reply);
        let GuestReply::Answer { answer, .. } = reply else { unreachable!("it is a command") };
        Ok(answer)
    }

    /// Returns its stamp, and whether it is durable.
    async fn stop(&self, node: &str, guest: &str, command: Command) -> (Epoch, bool) {
        let began = Instant::now();
        let answer = self.send(node, guest, command).await.unwrap();
        assert!(began.elapsed() < ms(600));
        let (Answer::Held { epoch, durable, .. } | Answer::Accepted { epoch, durable }) = answer
        else {
            unreachable!("it is a stop")
        };
        (epoch, durable.unwrap())
    }

    async fn pause_and_resume_h(&self, times: usize) {
        for _ in 0..times {
            let (epoch, is_durable) = self.stop(B, "h", forever()).await;
            assert!(is_durable);
            self.send(B, "h", Command::Resume { epoch }).await.unwrap();
            sleep(ms(100)).await;
        }
    }

    async fn reboot_host(&self, host: &str) {
        self.fault(Kind::PowerOff, host, ms(100)).await.await.unwrap();
    }

    async fn try_to_boot_h(&self, order: Recover) -> Result<Guest> {
        sleep(ms(8000)).await;
        let order = Recover { afresh: true, powered_off: self.operator.powered_off(), ..order };
        self.operator.ask("recover", |api| async move { api.recover_guest("h", order).await }).await
    }

    /// Returns it as it came back, and then ends its stops.
    async fn boot_h(&self, excuse: &[&str]) -> Guest {
        let excuse = excuse.iter().map(|host| host.to_string()).collect();
        let back = self.try_to_boot_h(Recover { excuse, ..Recover::default() }).await.unwrap();
        self.let_run(&back).await;
        assert!(back.state == GuestState::Running || back.steps.iter().all(|steps| *steps == 0));
        back
    }

    async fn let_run(&self, guest: &Guest) {
        let resumes = guest.holds.iter().map(|hold| Command::Resume { epoch: hold.epoch });
        for end in resumes.chain(guest.suspended_at.map(|epoch| Command::Wake { epoch })) {
            self.send(CONTROLLER, &guest.name, end).await.unwrap();
        }
        self.until_copy(&guest.host, |copy| copy.shape.name == guest.name && runs(copy)).await;
    }

    async fn lose_and_retire(&self, host: &str) {
        self.fleet.lose_for_good(&self.node(host));
        sleep(ms(8000)).await;
        while self.operator.retire_the_dead().await.is_err() {
            sleep(ms(100)).await;
        }
    }
}

#[test]
fn a_guest_that_is_booted_afresh_has_its_lasting_stops_and_no_others() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let (ended, _) = scene.stop(CONTROLLER, "h", forever()).await;
        let lease = Command::Pause { ttl: Some(ms(60_000)), holder: "job".into() };
        scene.send(B, "h", lease.clone()).await.unwrap();
        let Ok(Answer::Held { epoch, durable: None, .. }) = scene.send(B, "h", lease).await else {
            panic!("a pause with a ttl is copied")
        };
        let renewed = scene.stop(CONTROLLER, "h", Command::Renew { epoch, ttl: None }).await;
        let held = scene.stop(B, "h", forever()).await;
        let suspended = scene.stop(CONTROLLER, "h", Command::Suspend).await;
        assert!(renewed.1 && held.1 && suspended.1);
        scene.send(B, "h", Command::Resume { epoch: ended }).await.unwrap();
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[]).await;
        let holds = Vec::from_iter(back.holds.iter().map(|hold| hold.epoch));
        assert_eq!((holds, back.suspended_at), (vec![renewed.0, held.0], Some(suspended.0)));
    });
}

#[test]
fn a_guest_comes_back_as_it_was_after_every_host_has_lost_power_and_the_ledger_its_disk() {
    async fn script(scene: Scene, state: GuestState) {
        let scene = scene.with_h().await;
        sleep(ms(500)).await;
        if state == GuestState::Suspended {
            scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
            assert!(scene.stop(B, "h", Command::Suspend).await.1);
        }
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        sleep(ms(200)).await;
        scene.roll_back(Backup::default()).await;
        let back = scene.boot_h(&[]).await;
        assert_eq!((back.state, back.holds), (state, Vec::new()));
    }
    play(|scene| script(scene, GuestState::Running));
    play(|scene| script(scene, GuestState::Suspended));
}

#[test]
fn a_host_that_has_missed_a_stop_does_not_outvote_one_that_is_silent_or_has_lost_it() {
    async fn script(scene: Scene, disk: Option<fn(Files) -> Files>) {
        let scene = scene.with_h().await;
        let old = scene.node(C).disk.files.lock().clone();
        scene.cut(Some(B), Some(A), ms(5000)).await;
        assert!(scene.stop(CONTROLLER, "h", forever()).await.1);
        scene.lose_and_retire(B).await;
        match disk {
            Some(disk) => scene.swap_disk(C, disk(old)).await,
            None => drop(scene.fault(Kind::KillHost, C, ms(30_000)).await),
        }
        assert!(is_in_doubt(&scene.boot_h(&[C]).await));
    }
    play(|scene| script(scene, None));
    play(|scene| script(scene, Some(|old| old)));
    play(|scene| script(scene, Some(|_| Files::new())));
}

#[test]
fn a_stop_that_no_neighbour_has_is_not_called_durable_and_is_copied_later() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.cut(Some(B), Some(A), ms(3000)).await;
        scene.record(C, Harm::HostDisturbed, ms(20_000));
        scene.node(C).disk.troubles.full.fetch_add(1, Relaxed);
        let (epoch, is_durable) = scene.stop(CONTROLLER, "h", Command::Suspend).await;
        assert!(!is_durable);
        scene.node(C).disk.troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(8000)).await;
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[]).await;
        assert_eq!((back.suspended_at, back.holds), (Some(epoch), Vec::new()));
    });
}

#[test]
fn neighbours_that_are_reinstalled_in_turn_get_their_copies_again() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        for host in [A, C] {
            scene.swap_disk(host, Files::new()).await;
            sleep(ms(3000)).await;
        }
        scene.lose_and_retire(B).await;
        assert_eq!(scene.boot_h(&[]).await.state, GuestState::Running);
    });
}

/// A is B's only neighbour, and then C is. A alone would vouch that the guest runs.
#[test]
fn no_stop_is_durable_while_former_neighbours_may_vouch_for_an_older_copy() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let away = scene.fault(Kind::KillHost, C, ms(20_000)).await;
        sleep(ms(10_000)).await;
        scene.fleet.lose_for_good(&scene.node(A));
        away.await.unwrap();
        sleep(ms(5000)).await;
        assert!(!scene.stop(B, "h", forever()).await.1);
        scene.operator.retire_the_dead().await.unwrap();
        sleep(ms(5000)).await;
        assert!(scene.stop(B, "h", forever()).await.1);
        scene.reboot_host(B).await;
        let back = scene.boot_h(&[]).await;
        assert!(back.holds.len() == 2 && !is_in_doubt(&back), "{back:?}");
    });
}

#[test]
fn a_stop_follows_its_guest_to_a_host_with_other_neighbours() {
    play_with_hosts(12, true, 1, |scene| async move {
        sleep(ms(3000)).await;
        scene.create_idle("h", C).await;
        let (ended, _) = scene.stop(CONTROLLER, "h", forever()).await;
        let (epoch, _) = scene.stop(CONTROLLER, "h", Command::Suspend).await;
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(B) }).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        scene.send(B, "h", Command::Resume { epoch: ended }).await.unwrap();
        sleep(ms(20)).await;
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[]).await;
        assert_eq!((back.suspended_at, back.holds), (Some(epoch), Vec::new()));
    });
}

#[test]
fn a_saved_copy_gets_the_stops_that_its_guest_had_later() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let (ended, _) = scene.stop(A, "g", forever()).await;
        let (id, reached) = scene.hold_at(Step::Committed, unhurried(B)).await;
        // So the source never hears that the guest has run.
        scene.cut(Some(B), Some(A), ms(1000)).await;
        scene.cut(Some(B), Some(CONTROLLER), ms(1000)).await;
        drop(reached);
        let (epoch, is_durable) = scene.stop(B, "g", Command::Suspend).await;
        assert!(!is_durable, "the source would vouch for its saved copy");
        let resume = scene.send(B, "g", Command::Resume { epoch: ended });
        drop(tokio::time::timeout(ms(100), resume).await);
        scene.lose_and_retire(B).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
        sleep(ms(3000)).await;
        let back = scene.operator.recover(&scene.client).await.unwrap();
        assert_eq!((back.suspended_at, back.holds), (Some(epoch), Vec::new()));
    });
}

#[test]
fn a_hold_can_be_ended_by_the_id_of_the_guest_that_had_it_first_even_after_a_lost_ledger() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let first = scene.create_idle("h", B).await;
        let (epoch, _) = scene.stop(CONTROLLER, "h", forever()).await;
        for _ in 0..2 {
            scene.reboot_host(B).await;
            scene.try_to_boot_h(Recover::default()).await.unwrap();
        }
        sleep(ms(3000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(8000)).await;
        let refusal = scene.send(CONTROLLER, &first.id, Command::Suspend).await.unwrap_err();
        assert_eq!(refusal.code, Code::NotFound);
        scene.send(CONTROLLER, &first.id, Command::Resume { epoch }).await.unwrap();
        scene.until_copy(B, runs).await;
    });
}

#[test]
fn a_pause_that_failed_as_its_host_died_leaves_no_hold_on_the_successor() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let die = async {
            scene.until_copy(B, |copy| !runs(copy)).await;
            sleep(ms(20)).await;
            scene.reboot_host(B).await;
        };
        for host in [A, C] {
            scene.node(host).disk.lags.lock().1 = ms(100);
        }
        let (paused, ()) = tokio::join!(biased; scene.send(CONTROLLER, "h", forever()), die);
        assert!(paused.unwrap_err().outcome_unknown());
        scene.try_to_boot_h(Recover::default()).await.unwrap();
        scene.until_copy(B, runs).await;
    });
}

#[test]
fn a_host_whose_only_neighbour_is_retired_vouches_alone() {
    play_with_hosts(2, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        scene.lose_and_retire(A).await;
        sleep(ms(5000)).await;
        scene.reboot_host(B).await;
        assert_eq!(scene.boot_h(&[]).await.state, GuestState::Running);
    });
}

#[test]
fn stops_that_keep_changing_wait_for_no_disk_and_outlive_their_host() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.pause_and_resume_h(3).await;
        let files = || [A, B, C].map(|it| scene.node(it).disk.files.lock()["stops.json"].clone());
        let before = files();
        scene.pause_and_resume_h(3).await;
        let (epoch, is_durable) = scene.stop(B, "h", Command::Suspend).await;
        assert!(is_durable && files() == before);
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[]).await;
        assert_eq!((back.suspended_at, back.holds), (Some(epoch), Vec::new()));
    });
}

#[test]
fn after_every_host_has_lost_power_a_guest_is_held_unless_its_stops_had_come_to_rest() {
    async fn script(scene: Scene, has_rested: bool) {
        let scene = scene.with_h().await;
        scene.pause_and_resume_h(3).await;
        let (epoch, is_durable) = scene.stop(B, "h", Command::Suspend).await;
        assert!(is_durable);
        sleep(ms(if has_rested { 16_000 } else { 0 })).await;
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        let back = scene.boot_h(&[]).await;
        assert_eq!(is_in_doubt(&back), !has_rested);
        assert_eq!(back.suspended_at, has_rested.then_some(epoch));
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn old_disks_do_not_outvote_a_host_that_has_lost_a_stop_from_its_memory() {
    play_with_hosts(5, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        sleep(ms(500)).await;
        let old = scene.node(C).disk.files.lock().clone();
        for host in ["h3", "h4"] {
            scene.cut(Some(B), Some(host), ms(5000)).await;
        }
        scene.record(B, Harm::HostDisturbed, ms(20_000));
        scene.node(B).disk.troubles.full.fetch_add(1, Relaxed);
        scene.pause_and_resume_h(1).await;
        assert!(scene.stop(B, "h", Command::Suspend).await.1);
        for host in [A, B, "h3", "h4"] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        scene.swap_disk(C, old).await;
        scene.node(B).disk.troubles.full.fetch_sub(1, Relaxed);
        assert!(is_in_doubt(&scene.boot_h(&[]).await));
    });
}

#[test]
fn a_pause_and_its_resume_cost_four_calls_in_a_storm() {
    play_with_hosts(5, true, 1, |scene| async move {
        let scene = scene.with_h().await;
        scene.pause_and_resume_h(3).await;
        let calls = || *scene.fleet.wires.calls_for_stops.lock();
        let (before, began) = (calls(), Instant::now());
        scene.pause_and_resume_h(50).await;
        let (calls, gathered) = (calls() - before, 2 * (began.elapsed().as_secs() as usize + 1));
        assert!((200..=200 + gathered).contains(&calls), "{calls} calls");
    });
}

#[test]
fn pauses_that_queue_for_a_slow_guest_are_refused_plainly() {
    play(|scene| async move {
        let process = scene.process();
        let guest = process.inspect(|copy| copy.shape.name.clone());
        process.freeze();
        scene.record(A, Harm::HostDisturbed, ms(3000));
        let pauses = (0..40).map(|_| scene.send(A, &guest, forever()));
        let refusals = futures_util::future::join_all(pauses).await;
        let count =
            |code| refusals.iter().filter(|it| it.as_ref().unwrap_err().code == code).count();
        assert_eq!([Code::Unreachable, Code::Overloaded].map(count), [16, 24]);
        process.thaw();
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn no_hold_returns_if_a_host_and_any_neighbour_die_just_after_a_resume() {
    async fn script(scene: Scene, away: &str) {
        let scene = scene.with_h().await;
        scene.pause_and_resume_h(3).await;
        let (epoch, _) = scene.stop(B, "h", forever()).await;
        scene.send(B, "h", Command::Resume { epoch }).await.unwrap();
        scene.fault(Kind::KillHost, away, ms(30_000)).await;
        scene.lose_and_retire(B).await;
        assert_eq!(scene.boot_h(&[away]).await.holds, []);
    }
    play_with_hosts(5, true, 1, |scene| script(scene, A));
    play_with_hosts(5, true, 1, |scene| script(scene, C));
    play_with_hosts(5, true, 1, |scene| script(scene, "h3"));
    play_with_hosts(5, true, 1, |scene| script(scene, "h4"));
}

#[test]
fn a_guest_whose_host_dies_in_a_storm_comes_back_as_it_was_with_any_neighbour_away() {
    async fn script(scene: Scene, away: &str, is_paused: bool) {
        let scene = scene.with_h().await;
        scene.pause_and_resume_h(3).await;
        scene.fault(Kind::KillHost, away, ms(30_000)).await;
        scene.pause_and_resume_h(1).await;
        if is_paused {
            assert!(scene.stop(B, "h", forever()).await.1);
        }
        scene.lose_and_retire(B).await;
        let back = scene.boot_h(&[away]).await;
        assert!(back.holds.len() == usize::from(is_paused) && !is_in_doubt(&back), "{back:?}");
    }
    play_with_hosts(5, true, 1, |scene| script(scene, A, false));
    play_with_hosts(5, true, 1, |scene| script(scene, C, false));
    play_with_hosts(5, true, 1, |scene| script(scene, "h3", false));
    play_with_hosts(5, true, 1, |scene| script(scene, "h4", false));
    play_with_hosts(5, true, 1, |scene| script(scene, C, true));
}

#[test]
fn a_stop_that_was_durable_is_so_in_its_repeat_although_a_later_one_is_not() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let stop = async |id: &str| {
            let reply = scene.call(A, GuestCall::Command(CommandCall::new(id, forever()))).await;
            scene.fleet.truth.note_reply(reply.as_ref().unwrap());
            match reply {
                Ok(GuestReply::Answer { answer: Answer::Held { epoch, durable, .. }, .. }) => {
                    (epoch, durable.unwrap())
                }
                _ => unreachable!("it is a pause"),
            }
        };
        let first = stop("first").await;
        let cut = scene.cut(Some(A), None, ms(2000)).await;
        let second = stop("second").await;
        assert!(first.1 && !second.1);
        assert_eq!((stop("first").await, stop("second").await), (first, second));
        cut.await.unwrap();
        for (epoch, _) in [first, second] {
            scene.send(A, "g", Command::Resume { epoch }).await.unwrap();
        }
    });
}
