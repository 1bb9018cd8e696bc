//! A repeat never acts again, nor takes back its first answer, whatever has become of its guest.

use super::successors::{lease, stamp};
use super::*;

#[test]
fn a_repeat_does_not_act_after_a_restart_however_many_commands_have_followed_it() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        for number in 0..33 {
            scene.tell_h(&format!("reset-{number}"), Command::Reboot).await.unwrap();
        }
        scene.kill_h().await;
        assert!(scene.tell_h("reset-0", Command::Reboot).await.is_err(), "the repeat has acted");
    });
}

#[test]
fn no_later_daemon_or_host_denies_that_a_stop_was_durable() {
    async fn script(scene: Scene, next: &str) {
        let scene = scene.with_h().await;
        let first = scene.tell_h("stop", Command::Suspend).await.unwrap();
        if next != B {
            let id = scene.start(NewMigration { guest: "h".into(), ..move_to(next) }).await;
            assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        }
        for host in [A, B, C].into_iter().filter(|it| *it != next) {
            scene.cut(Some(next), Some(host), ms(6000)).await;
        }
        if next == B {
            scene.fault(Kind::KillHost, B, ms(100)).await;
        }
        sleep(ms(3000)).await;
        assert!(!scene.stop(CONTROLLER, "h", forever()).await.1);
        assert!(scene.tell_h("stop", Command::Suspend).await.unwrap_err().retryable);
        sleep(ms(12_000)).await;
        assert_eq!(scene.tell_h("stop", Command::Suspend).await.unwrap(), first);
        scene.let_run(&scene.until_h(|_| true).await).await;
    }
    play(|scene| script(scene, B));
    play(|scene| script(scene, C));
}

fn denies_that_it_is_durable(outcome: &Result<Answer>) -> bool {
    let Ok(Answer::Held { durable, .. } | Answer::Accepted { durable, .. }) = outcome else {
        return false;
    };
    *durable != Some(true)
}

#[test]
fn a_later_daemon_does_not_deny_it_either_if_the_guest_goes_while_the_repeat_waits() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        assert!(!denies_that_it_is_durable(&scene.tell_h("stop", Command::Suspend).await));
        for host in [A, C] {
            scene.cut(Some(B), Some(host), ms(6000)).await;
        }
        scene.fault(Kind::KillHost, B, ms(100)).await;
        sleep(ms(3000)).await;
        let death = async {
            sleep(ms(200)).await;
            scene.fault(Kind::KillGuest, B, ms(1)).await;
        };
        let (repeat, ()) = tokio::join!(scene.tell_h("stop", Command::Suspend), death);
        assert!(!denies_that_it_is_durable(&repeat), "it was durable: {repeat:?}");
    });
}

#[test]
fn a_later_renewal_does_not_take_back_that_an_earlier_one_was_durable() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let mut renewals = Vec::new();
        for id in ["first", "second"] {
            let (epoch, _) = scene.stop(CONTROLLER, "h", forever()).await;
            renewals.push(Command::Renew { epoch, ttl: None });
            let answer = scene.tell_h(id, renewals.last().unwrap().clone()).await;
            assert!(answer.is_ok() && !denies_that_it_is_durable(&answer));
        }
        for host in [A, C] {
            scene.cut(Some(B), Some(host), ms(3000)).await;
        }
        assert!(!scene.stop(CONTROLLER, "h", forever()).await.1);
        let repeat = scene.tell_h("first", renewals.remove(0)).await;
        assert!(!denies_that_it_is_durable(&repeat), "it was durable: {repeat:?}");
        sleep(ms(6000)).await;
        scene.let_run(&scene.until_h(|_| true).await).await;
    });
}

#[test]
fn a_guest_remembers_its_restart_through_a_release_that_drops_those_fields() {
    use stillpoint_runstate::{AttemptId, Authority, Order, Refusal, Request, Ticket};
    let by_job = |id, command| Request { caller: Some("job".into()), ..Request::new(id, command) };
    let restart = |guest: &Authority, times: u64| {
        Authority::owner_from(times << 32)
            .in_generation(times << 32)
            .inheriting(guest.state().stops())
    };
    let (attempt, mut first) = (AttemptId(1), Authority::owner());
    first.submit(&by_job("pause", forever())).unwrap();
    first.submit(&by_job("reset", Command::Reboot)).unwrap();
    let mut source = restart(&first, 1);
    let epoch = stamp(Ok(source.submit(&by_job("ended", forever())).unwrap()));
    source.submit(&by_job("end", Command::Resume { epoch })).unwrap();
    let ticket = Ticket { attempt, from: A.into(), to: B.into(), generation: 1 << 32 };
    source.order(&Order::Begin(ticket.clone())).unwrap();
    let hold = stamp(Ok(source.order(&Order::HoldForMigration(attempt)).unwrap()));
    source.order(&Order::Seal { attempt, hold }).unwrap();
    let mut parcel = serde_json::to_string(&source.parcel(0).unwrap()).unwrap();
    for field in ["is_broken", "served", "restarted_at", "restarts"] {
        parcel = parcel.replace(field, "unknown");
    }
    let mut guest = Authority::incoming(ticket);
    guest.arrive(serde_json::from_str(&parcel).unwrap()).unwrap();
    guest.order(&Order::Activate(attempt)).unwrap();
    let resumed = guest.submit(&by_job("resume", Command::Resume { epoch: 1 }));
    assert_eq!(resumed, Err(Refusal::HoldLapsed(1)));
    assert_eq!((guest.state().restarts, guest.state().restarted_at), (Some(1), Some(1 << 32)));
    for repeat in [by_job("reset", Command::Reboot), by_job("ended", forever())] {
        assert!(matches!(restart(&guest, 2).submit(&repeat), Err(Refusal::TooOld(_))));
    }
}

#[test]
fn a_repeat_by_name_does_not_act_on_a_later_guest() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        stamp(scene.tell_h("stop", Command::Suspend).await);
        sleep(ms(285_000)).await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
        // Its keepers have had a review by then.
        sleep(ms(20_000)).await;
        let namesake =
            NewGuest { name: "h".into(), request_id: None, host: Some(B.into()), ..the_guest() };
        scene
            .operator
            .ask("create", |api| async move { api.create_guest(namesake).await })
            .await
            .unwrap();
        let again = scene.tell_h("stop", Command::Suspend).await;
        assert!(again.is_err(), "the repeat has stopped the namesake");
        scene.tell_h("new", Command::Reboot).await.unwrap();
        scene.reboot_host(B).await;
        scene.boot_h(&[]).await;
        for (id, command) in [("stop", Command::Suspend), ("new", Command::Reboot)] {
            assert_eq!(scene.tell_h(id, command).await.unwrap_err().code, Code::TooOld);
        }
    });
}

#[test]
fn a_snapshot_just_before_a_power_cut_is_not_taken_again() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        let take =
            GuestCall::Snapshot { request_id: "one".into(), caller: None, max_hold: ms(30_000) };
        scene.call_h(B, take.clone()).await.unwrap();
        scene.reboot_host(B).await;
        scene.until_h(|it| it.pid.is_some()).await;
        let again = scene.call_h(CONTROLLER, take).await;
        let is_new = matches!(again, Ok(GuestReply::Snapshot(it)) if it.epoch >= 1 << 32);
        assert!(!is_new, "it is taken again");
    });
}

impl Scene {
    /// So many would fill the sieve of their kind.
    async fn flood_h(&self) {
        let flood = async |part| {
            for number in 0..1000 {
                self.tell_h(&format!("old-{part}-{number}"), Command::Reboot).await.unwrap();
            }
        };
        futures_util::future::join_all((0..6).map(flood)).await;
    }

    async fn check_h_refuses_only_old_ids(&self, new: &str) {
        for number in (0..1000).step_by(37) {
            let repeat = self.tell_h(&format!("old-0-{number}"), Command::Reboot).await;
            assert_eq!(repeat.unwrap_err().code, Code::TooOld);
            let first = self.tell_h(&format!("{new}-{number}"), Command::Reboot).await;
            assert!(first.is_ok(), "a new id is refused: {first:?}");
        }
    }
}

#[test]
fn after_a_flood_only_repeats_are_refused_through_restarts_moves_power_cuts_and_namesakes() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        scene.flood_h().await;
        let back = scene.kill_h().await;
        scene.check_h_refuses_only_old_ids("restarted").await;

        let to = if back.host == C { B } else { C };
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(to) }).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        sleep(ms(20_000)).await;
        let before = scene.until_h(|_| true).await;
        for host in [A, B, C] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        scene.until_h(|it| it.pid.is_some() && it.pid != before.pid).await;
        scene.check_h_refuses_only_old_ids("rebooted").await;

        for life in 0..2 {
            scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
            scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
            let (name, host) = ("h".into(), Some([B, C][life].into()));
            let new = NewGuest { name, request_id: None, host, ..the_guest() };
            let made =
                scene.operator.ask("create", |api| async move { api.create_guest(new).await });
            made.await.unwrap();
        }
        scene.check_h_refuses_only_old_ids("namesake").await;
    });
}

#[test]
fn no_repeat_from_before_a_restart_acts_after_a_stay_with_a_release_that_drops_the_sieves() {
    use stillpoint_runstate::{Archive, AttemptId, Authority, Order, Request, Stops, Ticket};
    let reboot = |id| Request { is_undated: true, ..Request::new(id, Command::Reboot) };
    for has_archive in [true, false] {
        let (attempt, mut first) = (AttemptId(1), Authority::owner());
        (0..40).for_each(|number| _ = first.submit(&reboot(format!("old-{number}"))).unwrap());
        let archive = Archive { records: first.archive_since(0).records, ..Archive::default() };
        let stops = Stops { archive: has_archive.then(|| archive.into()), ..first.state().stops() };
        let mut source = Authority::owner_from(1 << 32).inheriting(stops);
        let ticket = Ticket { attempt, from: A.into(), to: B.into(), generation: 0 };
        source.order(&Order::Begin(ticket.clone())).unwrap();
        let hold = stamp(Ok(source.order(&Order::HoldForMigration(attempt)).unwrap()));
        source.order(&Order::Seal { attempt, hold }).unwrap();
        let parcel = serde_json::to_string(&source.parcel(0).unwrap()).unwrap();
        let parcel = parcel.replace("served", "unknown").replace("is_inherited", "unknown");
        let mut guest = Authority::incoming(ticket);
        guest.arrive(serde_json::from_str(&parcel).unwrap()).unwrap();
        guest.order(&Order::Activate(attempt)).unwrap();
        let next = Authority::owner_from(2 << 32).inheriting(guest.state().stops());
        for mut guest in [guest, next] {
            assert!((0..40).all(|number| guest.submit(&reboot(format!("old-{number}"))).is_err()));
            assert_eq!(guest.submit(&reboot("new".into())).is_ok(), has_archive);
        }
    }
}

#[test]
fn a_repeat_just_before_a_deletion_acts_on_no_later_guest_although_the_ledger_is_lost() {
    async fn script(scene: Scene, lives: usize) {
        let scene = scene.with_h().await;
        let pause = Command::Pause { ttl: Some(ms(1000)), holder: "job".into() };
        for life in 0..lives {
            scene.tell_h(&format!("pause-{life}"), pause.clone()).await.unwrap();
            scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
            scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
            if life + 1 == lives {
                sleep(ms(3000)).await;
                scene.roll_back(Backup::default()).await;
                sleep(ms(8000)).await;
            }
            let new = NewGuest {
                name: "h".into(),
                request_id: None,
                host: Some(B.into()),
                ..the_guest()
            };
            let made =
                scene.operator.ask("create", |api| async move { api.create_guest(new).await });
            made.await.unwrap();
        }
        for life in 0..lives {
            let repeat = scene.tell_h(&format!("pause-{life}"), pause.clone()).await;
            assert_eq!(repeat.unwrap_err().code, Code::TooOld);
        }
    }
    play(|scene| script(scene, 1));
    play(|scene| script(scene, 4));
    play(|scene| script(scene, 6));
}

impl Scene {
    pub(super) async fn suspend_and_delete_h(&self) {
        self.tell_h("stop", Command::Suspend).await.unwrap();
        self.fleet.truth.allow_deletion(self.until_h(|_| true).await.id.parse().unwrap());
        self.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
    }

    pub(super) async fn make_h_on(&self, host: &str) -> Result<Guest> {
        let (name, host) = ("h".into(), Some(host.into()));
        let new = NewGuest { name, request_id: None, host, ..the_guest() };
        self.operator.ask("create", |api| async move { api.create_guest(new).await }).await
    }
}

#[test]
fn a_name_is_not_used_again_while_most_who_know_its_requests_are_away() {
    async fn script(scene: Scene, away: &[&str]) {
        let scene = scene.with_h().await;
        scene.suspend_and_delete_h().await;
        scene.fault(Kind::PowerOff, C, ms(100)).await;
        scene.swap_disk(C, Files::new()).await;
        for host in away {
            scene.fault(Kind::KillHost, host, ms(20_000)).await;
        }
        sleep(ms(10_000)).await;
        let made = scene.make_h_on(C).await;
        if away.len() > 1 {
            assert!(made.is_err_and(|it| it.retryable), "a repeat would stop the namesake");
            sleep(ms(15_000)).await;
            scene.make_h_on(C).await.unwrap();
        }
        assert_eq!(scene.tell_h("stop", Command::Suspend).await.unwrap_err().code, Code::TooOld);
    }
    play(|scene| script(scene, &[A, B]));
    play(|scene| script(scene, &[B]));
}

#[test]
fn a_repeat_by_name_acts_on_no_later_guest_although_a_host_died_in_the_create_of_one() {
    async fn script(scene: Scene, is_deleted: bool) {
        let scene = scene.with_h().await;
        scene.suspend_and_delete_h().await;
        scene.lose_b_in_the_create_of_h(GuestState::Running).await;
        if is_deleted {
            scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
            scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
            scene.make_h_on(C).await.unwrap();
        } else {
            scene.boot_h(&[]).await;
        }
        assert_eq!(scene.tell_h("stop", Command::Suspend).await.unwrap_err().code, Code::TooOld);
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_short_pause_just_before_a_deletion_is_not_repeated_although_the_daemon_restarts() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.fleet.truth.allow_deletion(scene.until_h(|_| true).await.id.parse().unwrap());
        scene.tell_h("pause", lease()).await.unwrap();
        scene.call_h(CONTROLLER, GuestCall::Delete).await.unwrap();
        scene.fault(Kind::KillHost, B, ms(100)).await;
        sleep(ms(3000)).await;
        scene.make_h_on(C).await.unwrap();
        assert_eq!(scene.tell_h("pause", lease()).await.unwrap_err().code, Code::TooOld);
    });
}

#[test]
fn the_repeat_of_a_stop_by_id_is_not_settled_while_a_fresh_guest_has_that_stop() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        let old = scene.until_h(|_| true).await.id;
        let stops = [("pause", forever()), ("suspend", Command::Suspend)];
        for (id, stop) in stops.clone() {
            scene.tell_h(id, stop).await.unwrap();
        }
        scene.reboot_host(B).await;
        let back = scene.try_to_boot_h(Recover::default()).await.unwrap();
        for (id, stop) in stops {
            for (id, code) in [(id, Code::TooOld), ("new", Code::NotFound)] {
                let (door, old) = (scene.node(CONTROLLER).guest_door().unwrap(), old.clone());
                let call = GuestCall::Command(CommandCall::new(id, stop.clone()));
                let served = async move { door.service.guest_call(&old, call).await };
                assert_eq!(door.life.spawn(served).await.unwrap().unwrap_err().code, code);
            }
        }
        scene.let_run(&back).await;
    });
}
