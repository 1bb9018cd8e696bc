//! Commands and revocations that are forgotten.

use super::*;
use crate::simulator::revoker::TOKEN;

#[test]
fn a_stop_through_a_controller_outlives_its_host_although_256_commands_wait_already() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.create_idle("h", B).await;
        let mut epochs = Vec::new();
        for number in 0..256 {
            let pause = Command::Pause { ttl: None, holder: "job".into() };
            let held = scene.give(B, "h", &format!("pause-{number}"), pause).await;
            let Ok(Answer::Held { epoch, .. }) = held else { panic!("{held:?}") };
            epochs.push(epoch);
        }
        for neighbour in [A, C] {
            scene.cut(Some(B), Some(neighbour), ms(200_000)).await;
        }
        for epoch in epochs {
            let id = format!("resume-{epoch}");
            scene.give(CONTROLLER, "h", &id, Command::Resume { epoch }).await.unwrap();
        }
        if scene.give(CONTROLLER, "h", "stop", Command::Suspend).await.is_ok() {
            scene.fleet.lose_for_good(&scene.node(B));
            sleep(ms(8000)).await;
            while scene.operator.retire_the_dead().await.is_err() {
                sleep(ms(100)).await;
            }
            let order = Recover { powered_off: vec![B.into()], ..afresh() };
            let back = scene.api().recover_guest("h", order).await.unwrap();
            sleep(ms(120_000)).await;
            let copies = scene.fleet.copies_of(back.id.parse().unwrap());
            let is_running = copies.into_iter().any(|it| it.inspect(runs));
            assert!(!is_running, "the recovery has undone a stop that a controller took");
        }
    });
}

#[test]
#[should_panic(expected = "the revoked token works again")]
fn a_revocation_outlives_old_disks_of_the_ledger_and_of_most_hosts() {
    play(|scene| async move {
        sleep(ms(5000)).await;
        let ledger = scene.fleet.store.memory.backup();
        let disks = [A, B, CONTROLLER].map(|it| (it, scene.node(it).disk.files.lock().clone()));
        scene.api().revoke_token(TOKEN).await.unwrap();
        sleep(ms(2000)).await;
        scene.fault(Kind::PowerOff, C, ms(60_000)).await;
        let frozen = scene.fault(Kind::FreezeController, CONTROLLER, ms(5000)).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        sleep(ms(500)).await;
        for (node, old) in disks {
            *scene.node(node).disk.files.lock() = old;
        }
        scene.roll_back(ledger).await;
        frozen.await.unwrap();
        sleep(ms(20_000)).await;
        let door = scene.node(A).host_door().unwrap();
        let check = async move { door.service.check_token(&Bearer::of(TOKEN)).await };
        door.life.spawn(check).await.unwrap().expect_err("the revoked token works again");
    });
}

#[test]
fn a_durable_resume_stays_durable_when_it_is_repeated_on_a_cut_off_host() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let held = scene.give(A, "g", "pause", Command::Pause { ttl: None, holder: "job".into() });
        let Ok(Answer::Held { epoch, .. }) = held.await else { panic!("it is not held") };
        let resume = async || scene.give(A, "g", "end", Command::Resume { epoch }).await.unwrap();
        assert!(!resume().await.is_uncopied());
        scene.cut(Some(A), None, ms(5000)).await;
        let lease = Command::Pause { ttl: Some(ms(3000)), holder: "job".into() };
        scene.give(A, "g", "lease", lease).await.unwrap();
        assert!(!resume().await.is_uncopied(), "the repeat takes durable back");
    });
}
