//! Where fencing still harms a living guest. `journal/bugs/limits-of-fencing.md` says why.

use super::*;

#[test]
#[should_panic(expected = "a living guest was cut")]
fn a_living_host_that_no_packet_reaches_or_leaves_keeps_its_power() {
    play_fenced(6, |scene| async move {
        scene.wall_off_one(A, s(60)).await;
        sleep(s(50)).await;
        assert!(scene.fleet.switchboard.ended.lock().is_empty(), "a living guest was cut");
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

async fn assert_word_is_refused(scene: Scene, cut_off: &[&str]) {
    scene.fleet.switchboard.is_mute.store(true, Relaxed);
    let cut_off = Vec::from_iter(cut_off.iter().map(|it| it.to_string()));
    scene.wall_off(&cut_off, s(90), Duration::ZERO).await;
    sleep(s(40)).await;
    let word = FenceHost { powered_off: true, ..FenceHost::default() };
    let door = scene.node(CONTROLLER).fleet_door().unwrap();
    let answer = door.life.spawn(async move { door.service.fence(A, word).await });
    answer.await.unwrap().expect_err("a wrong word was taken");
}

#[test]
#[should_panic(expected = "a wrong word was taken")]
fn a_wrong_word_on_a_cut_off_host_without_a_switch_is_refused() {
    play_fenced(6, |scene| assert_word_is_refused(scene, &[A]));
}

#[test]
#[should_panic(expected = "a wrong word was taken")]
fn a_wrong_word_is_refused_while_only_a_cut_off_controller_hears_the_host() {
    play_fenced(6, |scene| async move {
        scene.cut(Some("c2"), Some(LEDGER), s(90)).await;
        assert_word_is_refused(scene, &[A, "c2"]).await;
    });
}
