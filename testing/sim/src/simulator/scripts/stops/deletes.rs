//! Deletions that meet a restart or a command.

use super::*;

#[test]
fn a_late_word_on_a_guests_death_does_not_pass_for_one_on_its_deletion() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        sleep(ms(3000)).await;
        scene.fleet.wires.stall_next("forget_deleted", ms(250));
        let back = scene.kill_h().await;
        scene.fleet.truth.allow_deletion(back.id.parse().unwrap());
        // So that no audit tells the ledger of the deletion before that word has come.
        scene.record(B, Harm::HostDisturbed, ms(2000));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(2000));
        scene.call_h(B, GuestCall::Delete).await.unwrap();
        sleep(ms(15_000)).await;
        let shown = scene.call_h(CONTROLLER, GuestCall::Show).await;
        assert!(shown.as_ref().is_err_and(|it| it.code == Code::NotFound), "{shown:?}");
    });
}

#[test]
fn a_command_that_races_a_delete_does_not_act_again_on_the_next_guest_of_the_name() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        for turn in 0..24 {
            let guest = scene.until_h(|_| true).await;
            scene.fleet.truth.allow_deletion(guest.id.parse().unwrap());
            let id = format!("stop-{turn}");
            let suspend = async {
                for _ in 0..turn {
                    tokio::task::yield_now().await;
                }
                scene.call_h(B, GuestCall::Command(CommandCall::new(&id, Command::Suspend))).await
            };
            let (deleted, first) = tokio::join!(scene.call_h(B, GuestCall::Delete), suspend);
            deleted.unwrap();
            sleep(ms(1000)).await;
            scene.make_h_on(B).await.unwrap();
            if first.is_ok() {
                let repeat = scene.tell_h(&id, Command::Suspend).await;
                assert!(repeat.is_err(), "the repeat has acted: {first:?}, then {repeat:?}");
            }
        }
    });
}
