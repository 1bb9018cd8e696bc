//! Where fencing still harms a living guest. `journal/bugs/limits-of-fencing.md` says why.

use super::*;

#[test]
fn a_living_host_that_no_packet_reaches_or_leaves_is_cut() {
    play_fenced(6, |scene| async move {
        scene.wall_off_one(A, s(60)).await;
        sleep(s(50)).await;
        assert_eq!(*scene.fleet.switchboard.sent.lock(), [A]);
        assert_eq!(*scene.fleet.switchboard.ended.lock(), ["g"]);
    });
}

#[test]
#[should_panic(expected = "a new guest was cut")]
fn a_switch_that_acts_after_the_lapse_ends_no_new_guest() {
    play_fenced(6, |scene| async move {
        *scene.fleet.switchboard.holds_next_off.lock() = Some(POLICY.lapse * 2);
        scene.fence(B, FenceHost::default()).await.expect_err("its agent has timed out");
        sleep(POLICY.lapse + s(10)).await;
        drop(scene.operator.create_as(idle("new", B)).await);
        sleep(POLICY.lapse).await;
        assert!(scene.fleet.switchboard.ended.lock().is_empty(), "a new guest was cut");
    });
}

async fn assert_wrong_word_runs_the_guest_twice(scene: Scene, cut_off: &[&str]) {
    scene.fleet.switchboard.is_mute.store(true, Relaxed);
    let cut_off = Vec::from_iter(cut_off.iter().map(|it| it.to_string()));
    scene.wall_off(&cut_off, s(90), Duration::ZERO).await;
    sleep(s(40)).await;
    let word = FenceHost { powered_off: true, ..FenceHost::default() };
    let door = scene.node(CONTROLLER).fleet_door().unwrap();
    let answer = door.life.spawn(async move { door.service.fence(A, word).await });
    scene.fleet.stage.expect_failure("may run while pid");
    // No machine has died, and nobody deletes the old copy.
    for words in
        ["was started again, though no", "it was deleted or recovered as lost", "may run by itself"]
    {
        scene.fleet.stage.expect_failure(words);
    }
    answer.await.unwrap().unwrap();
    let running =
        || scene.fleet.copies_of(scene.client.guest).filter(|it| it.inspect(runs)).count();
    sleep(s(30)).await;
    assert_eq!(running(), 2);

    // A controller hears the host again, and pauses the old copy.
    sleep(s(50)).await;
    assert_eq!(running(), 1);
    assert!(!scene.process().inspect(runs));
}

#[test]
fn a_wrong_word_on_a_cut_off_host_without_a_switch_runs_its_guest_twice() {
    play_fenced(6, |scene| assert_wrong_word_runs_the_guest_twice(scene, &[A]));
}

#[test]
fn a_wrong_word_is_taken_while_only_a_cut_off_controller_hears_the_host() {
    play_fenced(6, |scene| async move {
        scene.cut(Some("c2"), Some(LEDGER), s(90)).await;
        assert_wrong_word_runs_the_guest_twice(scene, &[A, "c2"]).await;
    });
}
