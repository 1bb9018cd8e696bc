//! A pause that was refused leaves no hold behind.

use stillpoint_runstate::{Command, HoldKind};

use super::*;

impl Scene {
    /// The guest takes the hold, and freezes before it answers. Returns once it has thawed.
    async fn lose_the_answer_to_a_pause(&self, through: &str, freeze: Duration) {
        let pause = Command::Pause { ttl: None, holder: "client".into() };
        let call = self.call(through, GuestCall::Command(CommandCall::new("lost", pause)));
        let process = self.node(A).computer.processes().remove(0);
        process.freeze_after(|copy| copy.state().hold_of(HoldKind::Pause).is_some());
        self.record(A, Harm::HostDisturbed, freeze);
        let (refusal, ()) = tokio::join!(biased; call, sleep(freeze));
        process.thaw();
        assert!(refusal.unwrap_err().outcome_unknown());
    }
}

#[test]
fn a_hosts_withdrawal_follows_a_guest_that_has_left() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, unhurried(B)).await;
        // The first withdrawal comes too late for the guest, and the second finds it gone.
        scene.lose_the_answer_to_a_pause(A, ms(2250)).await;
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        scene.until_copy(B, runs).await;
    });
}
