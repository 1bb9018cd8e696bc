//! A repeat never acts again, nor takes back its first answer, whatever has become of its guest.

use super::successors::stamp;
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
