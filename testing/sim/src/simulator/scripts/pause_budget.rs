//! What a pause and its resume may cost, by count.

use std::future::poll_fn;

use stillpoint_ledger::LedgerSource;
use stillpoint_protocol::on_behalf_of;
use stillpoint_runstate::{Answer, Command, HoldKind};

use super::*;
use crate::simulator::ledger::LEDGER;

const PAIRS: usize = 50;

/// What controllers write by themselves while a test counts.
const IDLE_WRITES: u64 = 4;

fn pause() -> Command {
    Command::Pause { ttl: Some(ms(60_000)), holder: "client".into() }
}

impl Scene {
    /// As the HTTPS server does it. Also says how often the view's lock was taken for it.
    async fn command(&self, id: String, command: Command) -> (Answer, u64) {
        let (node, bearer) = (self.node(CONTROLLER), Bearer::of("good"));
        let (tokens, door) = (node.token_door().unwrap().service, node.guest_door().unwrap());
        let concern = if command == pause() { Concern::Guest("g") } else { Concern::Command("g") };
        let call = GuestCall::Command(CommandCall::new(id, command));
        let mut served = Box::pin(async move {
            assert!(!door.service.is_revoked("good"));
            let due = (Instant::now() + ms(1200)).into_std();
            let judge = tokens.check_token(&bearer, concern, due).await?;
            tokens.check_origin("good", Default::default())?;
            assert!(matches!(door.service.home_of("g"), GuestHome::At(_)));
            on_behalf_of(Some(Bearer { judge, ..bearer }), door.service.guest_call("g", call)).await
        });
        let mut looks = 0;
        let counted = poll_fn(move |context| {
            let before = stillpoint_controller::looks_by_this_thread();
            let poll = served.as_mut().poll(context);
            looks += stillpoint_controller::looks_by_this_thread() - before;
            poll.map(|outcome| (outcome, looks))
        });
        match door.life.spawn(counted).await.unwrap() {
            (Ok(GuestReply::Answer { answer, .. }), looks) => (answer, looks),
            other => panic!("{other:?}"),
        }
    }

    fn calls_so_far(&self, from: &str) -> usize {
        let count = |call| self.fleet.stage.count_notes(&format!("{from} -> {A} {{\"{call}\""));
        count("judge") + count("command")
    }

    async fn writes_so_far(&self) -> u64 {
        self.fleet.store.memory.open().await.unwrap().revision().await.unwrap()
    }

    /// The calls to the host, the ledger's writes, and the looks at the view.
    async fn cost_of_pairs(&self) -> (usize, u64, u64) {
        let (calls, writes) = (self.calls_so_far(CONTROLLER), self.writes_so_far().await);
        let mut looks = 0;
        for pair in 0..PAIRS {
            let (held, first) = self.command(format!("pause-{pair}"), pause()).await;
            let Answer::Held { epoch, .. } = held else { panic!("{held:?}") };
            looks += first + self.command(format!("end-{pair}"), Command::Resume { epoch }).await.1;
        }
        (self.calls_so_far(CONTROLLER) - calls, self.writes_so_far().await - writes, looks)
    }
}

#[test]
fn a_pause_and_its_resume_cost_two_calls_no_write_and_no_look_at_the_view() {
    play(|scene| async move {
        sleep(ms(5000)).await;
        let (calls, writes, looks) = scene.cost_of_pairs().await;
        // Only the first pause is probed for.
        assert_eq!((calls, looks), (2 * PAIRS + 1, 0));
        assert!(writes <= IDLE_WRITES, "{writes} writes");
        assert!(stillpoint_controller::looks_by_this_thread() > 0, "looks are not counted");
    });
}

#[test]
fn a_view_that_lags_adds_one_call_to_a_pause_and_its_resume() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(5000)).await;
        let cut = scene.cut(Some(LEDGER), Some(CONTROLLER), ms(4000)).await;
        sleep(ms(2200)).await;
        let (calls, _, looks) = scene.cost_of_pairs().await;
        assert_eq!((calls, looks), (3 * PAIRS, 0));
        cut.await.unwrap();
    });
}

#[test]
fn a_failed_pause_that_is_soon_withdrawn_troubles_no_other_controller() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(5000)).await;
        let by_others = || scene.calls_so_far("c1") + scene.calls_so_far("c2");
        let (before, call) = (by_others(), GuestCall::Command(CommandCall::new("lost", pause())));
        let is_paused = |copy: &Copy| copy.state().hold_of(HoldKind::Pause).is_some();
        scene.lose_answer(CONTROLLER, call, is_paused, ms(1400)).await;
        scene.until_copy(A, runs).await;
        sleep(ms(5000)).await;
        assert_eq!(by_others(), before);
    });
}
