//! What one move of a drain may cost three controllers. Lower these figures when they fall.

use std::collections::BTreeMap;

use super::*;
use crate::simulator::operator::OWNER;

const HOSTS: usize = 8;
const SOURCE: &str = "h7";
const MOVES: usize = 12;

/// The means for a move, of all that names it.
#[derive(Debug)]
struct Counts {
    transactions: f64,
    refused: f64,
    keys: f64,
    bytes: f64,
    /// To and from controllers.
    calls: f64,
    questions: f64,
}

const BUDGET: Counts = Counts {
    transactions: 3.0,
    refused: 0.0,
    keys: 8.0,
    bytes: 3900.0,
    calls: 6.0,
    questions: 0.0,
};

impl Counts {
    fn of(trace: &[String], moves: &[String]) -> Self {
        let names_a_move = |text: &str| moves.iter().any(|id| text.contains(id));
        let (mut writes, mut calls, mut refused) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), 0);
        for line in trace {
            match Vec::from_iter(line.trim_start().splitn(6, ' '))[1..] {
                ["ledger", "refuses", ..] if names_a_move(line) => refused += 1,
                ["ledger", revision, key, "=", value] => {
                    writes.entry(revision).or_default().push((key, value))
                }
                [from, "->", to, call, ..] if call.starts_with('{') && names_a_move(line) => {
                    calls.extend((from.starts_with('c') || to.starts_with('c')).then_some(call))
                }
                _ => {}
            }
        }
        writes.retain(|_, all| all.iter().any(|(key, _)| names_a_move(key)));
        let mean = |count: usize| count as f64 / moves.len() as f64;
        Self {
            transactions: mean(writes.len()),
            refused: mean(refused),
            keys: mean(writes.values().flatten().count()),
            bytes: mean(
                writes.values().flatten().map(|(key, value)| key.len() + value.len()).sum(),
            ),
            calls: mean(calls.len()),
            questions: mean(calls.iter().filter(|it| it.starts_with(r#"{"question""#)).count()),
        }
    }

    fn assert_within(&self, budget: &Self) {
        let all =
            |it: &Self| [it.transactions, it.refused, it.keys, it.bytes, it.calls, it.questions];
        println!("{self:.2?}");
        assert!(self.transactions >= 3.0 && self.calls >= 5.0, "the trace was misread: {self:?}");
        let is_within = all(self).into_iter().zip(all(budget)).all(|(is, most)| is <= most);
        assert!(is_within, "{self:.2?} is over the budget of {budget:?}");
    }
}

impl Scene {
    /// Every view is `lag` behind the ledger meanwhile.
    async fn count_a_drain(&self, lag: Duration) -> Counts {
        for number in 0..MOVES {
            let (name, host) = (format!("g{number}"), Some(SOURCE.into()));
            let guest = NewGuest { request_id: Some(name.clone()), name, host, ..the_guest() };
            self.operator.create_as(guest).await.unwrap();
        }
        *self.fleet.store.lag.lock() = lag;
        sleep(ms(10_000)).await;
        let before = self.fleet.stage.trace().len();
        let order = NewDrain { hosts: vec![SOURCE.into()], ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        self.operator.ask("drain", start).await.unwrap();
        sleep(ms(40_000)).await;
        *self.fleet.store.lag.lock() = Duration::ZERO;
        let (moves, _) = self.operator.watch().await.unwrap();
        let is_done = |it: &Migration| it.activated && it.progress.phase == Phase::Done;
        assert!(moves.len() == MOVES && moves.iter().all(is_done), "{moves:?}");
        let ids = Vec::from_iter(moves.into_iter().map(|it| it.id));
        Counts::of(&self.fleet.stage.trace()[before..], &ids)
    }

    /// Of each controller, leaving out those that serve a call just now.
    async fn lasting_tasks(&self) -> Vec<usize> {
        let mut fewest = vec![usize::MAX; self.fleet.controllers.len()];
        for _ in 0..20 {
            sleep(ms(7)).await;
            for (fewest, node) in fewest.iter_mut().zip(&self.fleet.controllers) {
                *fewest = node.life().unwrap().count_tasks().min(*fewest);
            }
        }
        fewest
    }
}

#[test]
fn a_move_keeps_its_budget() {
    play_with_hosts(HOSTS, false, 3, |scene| async move {
        scene.count_a_drain(Duration::ZERO).await.assert_within(&BUDGET);
    });
}

#[test]
fn a_move_costs_little_more_while_views_lag() {
    play_with_hosts(HOSTS, false, 3, |scene| async move {
        // An audit may find a guest on a host before its view has the move, and record a dispute.
        let budget = Counts {
            transactions: 3.6,
            refused: 1.5,
            keys: 8.6,
            bytes: 4500.0,
            calls: 8.0,
            ..BUDGET
        };
        scene.count_a_drain(ms(600)).await.assert_within(&budget);
    });
}

#[test]
fn a_copy_that_goes_well_has_no_task_on_any_controller() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(10_000)).await;
        let before = scene.lasting_tasks().await;
        let (_, _reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let during = scene.lasting_tasks().await;
        assert!(during.iter().zip(&before).all(|(is, was)| is <= was), "{before:?}, {during:?}");
    });
}
