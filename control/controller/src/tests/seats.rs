//! Controllers whose views lag take seats, while their writes are delayed and their answers lost.

use stillpoint_ledger::{Revision, Transaction};
use stillpoint_protocol::Entropy;
use stillpoint_state::format::{FORMAT, Format};
use stillpoint_state::key::Seat;
use stillpoint_state::records::AttemptRecord;

use super::*;
use crate::drains::usher::{Ration, Usher};

const LIMIT: u32 = 40;

/// Every transaction that was made, and the view that they give.
struct Log(Vec<Transaction>, View);

impl Log {
    fn commit(&mut self, transaction: Transaction) -> Option<Revision> {
        let holds = |(key, at): &(String, _)| self.1.revision_of(&Key::parse(key).unwrap()) == *at;
        transaction.conditions.iter().all(holds).then(|| {
            self.0.push(transaction);
            advance(&mut self.1, &self.0);
            self.1.revision
        })
    }
}

fn advance(view: &mut View, log: &[Transaction]) {
    let Some(next) = log.get(view.revision as usize) else { return };
    view.revision += 1;
    for (key, value) in &next.writes {
        view.apply(&Key::parse(key).unwrap(), value.as_deref(), Instant::now(), &mut vec![])
            .unwrap();
    }
}

fn build(view: &View, fill: impl FnOnce(&mut Edit)) -> Transaction {
    let claims = Default::default();
    let mut edit = Edit::new(view, &claims);
    fill(&mut edit);
    edit.transaction()
}

/// Returns the most seats that were taken at once, and how many were taken with no write of theirs.
fn play(seed: u64, pattern: &AttemptRecord) -> (usize, usize) {
    let (dice, mut log) = (Entropy::seeded(seed), Log(Vec::new(), View::new(NOW)));
    let below = |end: usize| dice.draw::<u64>() as usize % end;
    log.commit(build(&log.1, |edit| edit.put(Key::Format, &Format { version: FORMAT })));
    let mut controllers = [0, 1, 2].map(|boot| (Usher::new(boot), View::new(NOW)));
    controllers.iter_mut().for_each(|(_, view)| advance(view, &log.0));
    // Each with the controller that waits for its end, and its seat.
    let mut sent = Vec::<(Transaction, Option<(usize, Seat)>)>::new();
    let (mut made, mut most, mut unwritten) = (Vec::new(), 0, 0);
    for step in 0..3000 {
        let number = below(controllers.len());
        let (usher, view) = &mut controllers[number];
        let seating = view.seating(Pool::Fleet, LIMIT);
        let ration = Ration { seating, to_take: 16, to_keep: 16 };
        match below(20) {
            0..5 => {
                let (mut seat, mut record) = (None, pattern.clone());
                let transaction = build(view, |edit| {
                    seat = usher.find(edit, seating, dice.draw());
                    seat.into_iter().for_each(|seat| usher.take(edit, ration, seat));
                    (record.attempt.ticket.attempt, record.seats) =
                        (AttemptId(step), Vec::from_iter(seat));
                    edit.put(Key::Attempt(AttemptId(step)), &record);
                });
                sent.extend(seat.map(|seat| (transaction, Some((number, seat)))));
            }
            5..10 if !sent.is_empty() => {
                let (transaction, waiter) = sent.swap_remove(below(sent.len()));
                let is_alone = transaction.writes.len() == 1;
                match (log.commit(transaction), waiter) {
                    (Some(revision), Some((number, seat))) => {
                        unwritten += usize::from(is_alone);
                        made.push((number, seat, revision));
                    }
                    (None, Some((number, seat))) => controllers[number].0.note_end(&[seat], true),
                    (_, None) => {}
                }
            }
            10..16 => {
                (0..below(6)).for_each(|_| advance(view, &log.0));
                let seen = made.extract_if(.., |it| it.0 == number && it.2 <= view.revision);
                seen.for_each(|(_, seat, _)| usher.note_end(&[seat], true));
            }
            16 if !sent.is_empty() => {
                let unanswered = below(sent.len());
                if let Some((number, seat)) = sent[unanswered].1.take() {
                    controllers[number].0.note_end(&[seat], false);
                }
            }
            17 => {
                let surplus = usher.surplus(view, |_| Some(ration), |_| below(4) > 0).into_iter();
                sent.push((
                    build(view, |edit| surplus.for_each(|it| edit.touch(Key::Seat(it)))),
                    None,
                ));
            }
            18 if !log.1.attempts.is_empty() => {
                let id = *log.1.attempts.keys().nth(below(log.1.attempts.len())).unwrap();
                log.commit(build(&log.1, |edit| edit.delete(Key::Attempt(id))));
            }
            _ => {}
        }
        let seats =
            std::collections::BTreeSet::from_iter(log.1.attempts.values().map(|it| it.seats[0]));
        assert_eq!(seats.len(), log.1.attempts.len(), "seed {seed}: a seat is taken twice");
        most = most.max(seats.len());
    }
    (most, unwritten)
}

#[test]
fn no_seat_is_taken_twice_and_all_can_be_taken() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let guest = fleet.add_guest("a", 1);
    let id = fleet.start(guest, "b").ticket.attempt;
    let runs = Vec::from_iter((0..40).map(|seed| play(seed, &fleet.view.attempts[&id])));
    assert_eq!(runs.iter().map(|(most, _)| *most).max(), Some(LIMIT as usize));
    assert!(runs.iter().all(|(_, unwritten)| *unwritten > 0), "{runs:?}");
}

#[test]
fn a_seat_from_before_the_upgrade_is_refused_after_it() {
    let mut log = Log(Vec::new(), View::new(NOW));
    let early = build(&log.1, |edit| _ = edit.take_seat(Pool::Fleet, LIMIT, 1));
    log.commit(build(&log.1, |edit| edit.put(Key::Format, &Format { version: FORMAT })));
    log.commit(build(&log.1, |edit| _ = edit.take_seat(Pool::Fleet, LIMIT, 1))).unwrap();
    assert_eq!(log.commit(early), None);
}
