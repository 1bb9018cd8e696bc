//! A pause that was refused leaves no hold behind.

use stillpoint_runstate::{Command, HoldKind};

use super::*;

fn pause() -> GuestCall {
    GuestCall::Command(CommandCall::new(
        "lost",
        Command::Pause { ttl: None, holder: "client".into() },
    ))
}

fn is_paused(copy: &Copy) -> bool {
    copy.state().hold_of(HoldKind::Pause).is_some()
}

impl Scene {
    /// The guest takes the hold, and its daemon freezes for so long before it can say so.
    async fn lose_pause_in_the_daemon(&self, freeze: Duration) -> JoinHandle<()> {
        self.process().freeze_after(is_paused);
        let strike = async {
            self.until_copy(A, is_paused).await;
            let frozen = self.fault(Kind::FreezeDaemon, A, freeze).await;
            self.process().thaw();
            Some(frozen)
        };
        let (refusal, frozen) = tokio::join!(biased; self.call(CONTROLLER, pause()), strike);
        assert!(refusal.unwrap_err().outcome_unknown());
        frozen.unwrap()
    }
}

#[test]
fn a_hosts_withdrawal_outlives_its_daemon() {
    play(|scene| async move {
        let death = async {
            sleep(ms(1500)).await;
            scene.fault(Kind::KillHost, A, ms(4000)).await.await.unwrap();
        };
        tokio::join!(biased; scene.lose_answer(A, pause(), is_paused, ms(4000)), death);
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn a_controllers_withdrawal_outlives_it() {
    play(|scene| async move {
        let frozen = scene.lose_pause_in_the_daemon(ms(8000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await.await.unwrap();
        assert!(scene.process().inspect(is_paused));
        frozen.await.unwrap();
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn a_hosts_withdrawal_follows_a_guest_that_has_left() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, unhurried(B)).await;
        // The first withdrawal comes too late for the guest, and the second finds it gone.
        scene.lose_answer(A, pause(), is_paused, ms(2250)).await;
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        scene.until_copy(B, runs).await;
    });
}

#[test]
fn a_withdrawal_outlasts_a_ledger_that_has_forgotten_the_guest() {
    play_on_etcd(|scene| async move {
        let frozen = scene.lose_pause_in_the_daemon(ms(15_000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(10_000)).await;
        assert!(scene.process().inspect(is_paused));
        frozen.await.unwrap();
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn a_pause_that_leaves_with_the_guest_before_it_is_answered_is_withdrawn() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        *scene.process().answers_late.lock() = Some(ms(500));
        let go_on = async {
            scene.until_copy(A, is_paused).await;
            drop(reached);
        };
        let (refusal, ()) = tokio::join!(biased; scene.call(A, pause()), go_on);
        assert!(refusal.unwrap_err().outcome_unknown());
        scene.until_copy(B, runs).await;
    });
}

#[test]
fn a_pause_that_only_a_sealed_copy_has_seen_is_told_where_the_guest_went() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        *scene.process().answers_late.lock() = Some(ms(500));
        let go_on = async {
            sleep(ms(20)).await;
            drop(reached);
        };
        let (refusal, ()) = tokio::join!(biased; scene.call(A, pause()), go_on);
        assert_eq!(refusal.unwrap_err().moved_to.as_deref(), Some(B));
    });
}

#[test]
fn a_controllers_withdrawal_outlives_it_even_if_the_ledger_never_had_it() {
    play_on_etcd(|scene| async move {
        scene.process().freeze_after(is_paused);
        let strike = async {
            scene.until_copy(A, is_paused).await;
            let cut = scene.cut(Some(CONTROLLER), None, ms(12_000)).await;
            scene.cut(None, Some(CONTROLLER), ms(12_000)).await;
            scene.fleet.store.troubles.full.fetch_add(1, Relaxed);
            scene.process().thaw();
            Some(cut)
        };
        let (refusal, cut) = tokio::join!(biased; scene.call(CONTROLLER, pause()), strike);
        assert!(refusal.unwrap_err().detail.contains("not stored yet"));
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await.await.unwrap();
        assert!(scene.process().inspect(is_paused));
        cut.unwrap().await.unwrap();
        sleep(ms(1000)).await;
        scene.fleet.store.troubles.full.fetch_sub(1, Relaxed);
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn a_hosts_withdrawal_follows_a_guest_that_went_on_without_its_source() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::FinalPause, unhurried(B)).await;
        scene.lose_answer(A, pause(), is_paused, ms(2250)).await;
        let (sprung, verified) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Verified, sprung));
        drop(reached);
        let verified = verified.await.unwrap();
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        drop(verified);
        scene.until_copy(B, is_paused).await;
        scene.until_copy(B, runs).await;
    });
}

#[test]
fn a_try_that_is_sent_twice_keeps_its_hold_until_its_caller_withdraws_it() {
    play_on_etcd(|scene| async move {
        let GuestCall::Command(call) = pause() else { unreachable!() };
        let call = CommandCall { delivery: Some(stillpoint_runstate::DeliveryId(7 << 64)), ..call };
        let send = |node, call: &CommandCall| scene.call(node, GuestCall::Command(call.clone()));
        scene.process().freeze_after(is_paused);
        let strike = async {
            scene.until_copy(A, is_paused).await;
            let cut = scene.cut(Some(CONTROLLER), None, ms(3000)).await;
            scene.cut(None, Some(CONTROLLER), ms(3000)).await;
            scene.process().thaw();
            Some(cut)
        };
        let (refusal, cut) = tokio::join!(biased; send(CONTROLLER, &call), strike);
        assert!(refusal.unwrap_err().outcome_unknown());
        send(A, &call).await.unwrap();
        cut.unwrap().await.unwrap();
        sleep(ms(5000)).await;
        assert!(scene.process().inspect(is_paused), "a hold that was told has ended");

        let withdrawal = CommandCall { command: Command::Withdraw, ..call.clone() };
        send(CONTROLLER, &withdrawal).await.unwrap();
        assert_eq!(send(A, &call).await.unwrap_err().code, Code::TooLate);
        scene.until_copy(A, runs).await;
    });
}
