//! What must hold in every state of the handoff's model, and what must be reached in some.

use stateright::Property;
use stillpoint_handoff::part::Part;
use stillpoint_handoff::{Decision, Landing, Mark, Side, Verdict, Word};
use stillpoint_runstate::{Admission, HoldKind, Tenure};

use super::world::{Attempt, Role, Seat, World};
use super::{Action, Bounds};

/// Far more than any run needs.
const ROUNDS: usize = 40;

pub fn all(bounds: &Bounds) -> Vec<Property<Bounds>> {
    let mut all = vec![
        Property::always("one copy has the right to run", |_, world: &World| {
            world.processes.iter().filter(|it| it.has_right()).count() <= 1
        }),
        Property::always("no copy runs from an old state", |_, world: &World| {
            !world.processes.iter().any(|it| it.has_right() && it.image.is_some_and(|i| i.is_stale))
        }),
        Property::always("a guest goes on at one side of an attempt", |_, world: &World| {
            world.attempts.iter().all(|it| !it.roles.iter().all(|role| role.went_on))
        }),
        Property::always("a deleted guest stays deleted", |_, world: &World| {
            world.deleted_on.is_none() || world.owner().is_none()
        }),
        Property::always("a guest is held just as its caller was told", |_, it| {
            World::is_held_as_told(it)
        }),
        Property::always("the last whole copy is never ended", |_, it: &World| !it.ended_last_copy),
        Property::always("it settles once faults stop", |bounds, it: &World| it.settles(bounds)),
        Property::sometimes("the guest moves", |_, world: &World| world.has_mark(Mark::Left)),
        Property::sometimes("it is given and taken back", |_, world: &World| {
            let was_given = |it: &Attempt| it.roles[0].said.iter().any(|w| w.mark == Mark::Given);
            world.attempts.iter().any(|it| was_given(it) && it.roles[0].went_on)
        }),
    ];
    if bounds.faults > 0 {
        all.extend([
            Property::sometimes("a dead source's guest is revived", |_, world: &World| {
                world.attempts.iter().any(|it| it.facts.was_revived && it.roles[1].went_on)
            }),
            Property::sometimes("a saved copy is recovered", |_, it: &World| it.was_recovered),
        ]);
    }
    if bounds.ledger {
        all.push(Property::sometimes("a commit is pledged and obeyed", |_, world: &World| {
            let obeys = |it: &Attempt| it.roles[0].is_pledged && it.facts.was_revived;
            world.attempts.iter().any(|it| obeys(it) && it.roles[1].went_on)
        }));
    }
    if bounds.ledger_faults > 0 {
        all.push(Property::sometimes("an adopted copy commits", |_, world: &World| {
            let mut all = world.attempts.iter().flat_map(|it| &it.decision);
            all.any(|it| it.is_adopted() && it.verdict() == Some(Verdict::Committed))
        }));
    }
    if bounds.reopenings > 0 {
        all.push(Property::sometimes("the guest moves after a late seal", |_, world: &World| {
            world.attempts.iter().any(|it| it.facts.was_reopened && it.roles[1].went_on)
        }));
    }
    if bounds.attempts > 1 {
        all.push(Property::sometimes("the guest moves back", |_, world: &World| {
            world.owner().is_some_and(|at| at > 0 && world.processes[at].host == 0)
                && !world.was_recovered
        }));
    }
    if bounds.ledger {
        all.extend([
            Property::always("landed is true", |_, it: &World| it.each_record(World::has_landed)),
            Property::always("every commit is verified", |_, world: &World| {
                world.each_record(|_, it, decision| {
                    decision.verdict() != Some(Verdict::Committed) || it.facts.was_verified
                })
            }),
            Property::always("a settled move has an outcome", |_, world: &World| {
                world.each_record(|_, _, it| {
                    it.is_settled() == it.is_outcome_unknown() || it.verdict().is_some()
                })
            }),
            Property::always("an outcome that was shown stays true", |_, world: &World| {
                world.attempts.iter().all(|it| world.has_true_outcome(it))
            }),
            Property::always(
                "a copy that is recovered unasked lacks nothing",
                |_, world: &World| {
                    world.each_record(|world, it, decision| {
                        // A retired host's file is given up.
                        let is_kept = |side: Side| !world.hosts[it.hosts[side as usize]].is_retired;
                        !decision.saved_for_pledge().is_some_and(is_kept) || it.is_at_its_seal()
                    })
                },
            ),
            Property::always("memory that is saved for a pledge is the latest", |_, it: &World| {
                it.seats().all(|seat| {
                    let part = it.role(seat).part.as_ref();
                    !part.is_some_and(|part| part.rules.saves_for_pledge())
                        || !it.role(seat.other()).went_on && !it.attempts[seat.0].facts.is_seal_void
                })
            }),
            Property::always("room is freed only once it is unused", |_, world: &World| {
                world.seats().all(|seat| world.is_room_counted(seat))
            }),
            Property::always("one host's word gives an outcome", |_, world: &World| {
                world.seats().all(|seat| world.decides_alone(seat))
            }),
        ]);
    }
    all
}

fn has_died_sealed(decision: &Decision) -> bool {
    decision.word(Side::Source).is_some_and(Word::died_stopped)
}

impl Attempt {
    /// Whether the guest has run on neither host since.
    fn is_at_its_seal(&self) -> bool {
        self.roles.iter().all(|role| !role.went_on) && !self.facts.is_seal_void
    }
}

impl World {
    fn has_mark(&self, mark: Mark) -> bool {
        self.seats().any(|seat| self.role(seat).mark == Some(mark))
    }

    fn each_record(&self, check: impl Fn(&Self, &Attempt, &Decision) -> bool) -> bool {
        self.attempts.iter().all(|it| it.decision.iter().all(|record| check(self, it, record)))
    }

    pub fn has_retired(&self, attempt: &Attempt) -> bool {
        attempt.hosts.iter().any(|host| self.hosts[*host].is_retired)
    }

    fn is_held_as_told(&self) -> bool {
        let Some(image) = self.owner().and_then(|at| self.processes[at].image) else {
            return true;
        };
        let state = image.authority.state();
        state.hold_of(HoldKind::Pause).map(|hold| hold.epoch) == self.pause
            && (self.pause.is_none() || state.admission() == Admission::Closed)
    }

    fn has_landed(&self, attempt: &Attempt, decision: &Decision) -> bool {
        let [source, destination] = &attempt.roles;
        let runs = |side: usize| {
            let role = &attempt.roles[side];
            role.mark.is_some() && self.processes[role.process].has_right()
        };
        // An operator who retires a living host has told the ledger that its guests are gone.
        let is_gone = self.has_retired(attempt) || !runs(0) && !runs(1);
        match decision.landed() {
            Some(Landing::Destination) => destination.went_on,
            Some(Landing::Source) => {
                (source.went_on || attempt.facts.was_deleted_on_source) && !destination.went_on
            }
            Some(Landing::Saved) => is_gone && attempt.facts.was_saved,
            Some(Landing::Lost) => is_gone,
            Some(Landing::Unknown) | None => true,
        }
    }

    /// A source that has lost its marks cannot tell a save that was overtaken from one that was not. Nor
    /// can anybody tell of a revival once its host and the ledger, its witness, have forgotten it.
    fn has_true_outcome(&self, attempt: &Attempt) -> bool {
        let ([source, destination], facts) = (&attempt.roles, attempt.facts);
        let has_only_a_file = source.mark.is_none() && source.file.is_some();
        !(facts.was_committed && source.went_on && !has_only_a_file
            || facts.was_aborted && destination.went_on)
    }

    /// A host that the ledger counts as finished has no stopped or empty copy of the attempt.
    fn is_room_counted(&self, seat: Seat) -> bool {
        let (attempt, ticket) = (&self.attempts[seat.0], self.ticket(seat));
        let here = self.processes.iter().filter(|it| it.host == self.host_of(seat));
        let mut images = here.flat_map(|process| process.image);
        attempt.decision.as_ref().is_none_or(|decision| !decision.has_finished(seat.1))
            || self.has_retired(attempt)
            || !images.any(|image| {
                let tenure = &image.authority.state().tenure;
                tenure.ticket() == Some(&ticket) && !tenure.has_right()
            })
    }

    fn attempt_to(&mut self, action: Action) {
        let mut next = self.clone();
        if next.apply(action, true).is_some() {
            *self = next;
        }
    }

    /// The deadline comes, and only this host answers. Its process may hang.
    fn decides_alone(&self, seat: Seat) -> bool {
        let (attempt, role) = (&self.attempts[seat.0], self.role(seat));
        let decision = attempt.decision.as_ref().expect("there is a ledger");
        // No pledge can be had safely: the released build's hosts cannot tell whether the copy was
        // verified, and the other host may have been asked for its own.
        let is_excused = role.mark.is_none()
            || attempt.facts.is_released
            || decision.is_orphan(self.current())
                && (seat.1 == Side::Source || attempt.facts.was_ready)
            || decision.is_adopted() && seat.1 == Side::Source
            || attempt.may_pledge[seat.1.other() as usize];
        if is_excused || decision.verdict().is_some() {
            return true;
        }
        let is_done = |decision: &Decision| {
            // Only the destination knows whether it has kept such a guest alive.
            let cannot_know = seat.1 == Side::Source && has_died_sealed(decision);
            decision.verdict().is_some() || cannot_know || self.has_retired(attempt)
        };
        if seat.1 == Side::Source && !is_done(&self.at_deadline(seat, true)) {
            return false;
        }
        let decision = self.at_deadline(seat, false);
        is_done(&decision)
            || match (seat.1, decision.mark(seat.1)) {
                // The only copy hangs. An outcome would be a guess, or would cost that process.
                (Side::Destination, Some(Mark::Open)) => has_died_sealed(&decision),
                (Side::Source, Some(Mark::Recalled)) => is_done(&self.at_deadline(seat, true)),
                _ => false,
            }
    }

    /// The record, once this host has been asked at the deadline. Its process hangs unless it `works`.
    fn at_deadline(&self, seat: Seat, works: bool) -> Decision {
        let (mut world, process) = (self.clone(), self.role(seat).process);
        world.call_off(seat.0);
        if seat.1 == Side::Destination {
            let word = self.recorded_word(seat.other()).filter(|it| it.died_stopped());
            let part = &mut world.role_mut(seat).part;
            part.as_mut().zip(word).into_iter().for_each(|(part, word)| part.rules.hear(word));
        }
        for _ in 0..3 {
            world.time_out(seat);
            if seat.1 == Side::Source {
                world.notice_death(process);
            }
            if works {
                world.attempt_to(Action::Work(seat));
                world.read_inbox(process, false);
            }
            let word = world.answer(seat, true);
            let decision = world.attempts[seat.0].decision.as_mut().expect("there is a ledger");
            decision.hear(seat.1, word);
            decision.expire();
            world.appoint(seat);
        }
        world.attempts[seat.0].decision.take().expect("there is a ledger")
    }

    /// Timers fire, and questions are asked and answered, until nothing changes.
    fn settles(&self, bounds: &Bounds) -> bool {
        let mut world = self.clone();
        // The ledger is the first to be heard.
        for seat in world.seats() {
            let (word, part) = (self.recorded_word(seat), &mut world.role_mut(seat.other()).part);
            part.as_mut().zip(word).into_iter().for_each(|(part, word)| part.rules.hear(word));
        }
        world.catch_up();
        for _ in 0..ROUNDS {
            if world.is_settled() {
                let is_saved = world.attempts.last().is_some_and(|it| it.facts.was_saved);
                return world.has_kept_guest(bounds)
                    && world.needs_no_operator_for_a_pledge()
                    && (is_saved || !self.owes_a_save());
            }
            for at in 0..world.processes.len() {
                world.notice_death(at);
                world.read_inbox(at, false);
            }
            for seat in world.seats() {
                world.call_off(seat.0);
                let word = world.answer(seat, true);
                world.attempts[seat.0].decision.iter_mut().for_each(|it| it.hear(seat.1, word));
                world.role_mut(seat.other()).part.iter_mut().for_each(|it| it.rules.hear(word));
                if world.role(seat).part.is_some() {
                    world.attempt_to(Action::Work(seat));
                    world.time_out(seat);
                }
                world.close(seat.0);
            }
            world.catch_up();
        }
        false
    }

    /// A copy that would have gone on but for its pledge is recovered unasked.
    fn needs_no_operator_for_a_pledge(&self) -> bool {
        self.each_record(|world, it, decision| {
            let has_saved = |role: &Role| role.is_pledged && role.mark == Some(Mark::Saved);
            let is_proven = it.roles.iter().all(|role| role.mark.is_some()) && it.is_at_its_seal();
            !(it.roles.iter().any(has_saved) && is_proven)
                || world.has_retired(it)
                || decision.saved_for_pledge().is_some()
        })
    }

    /// Whether the guest went on and died, and a whole copy is left that has yet to hear of it.
    fn owes_a_save(&self) -> bool {
        let is_waiting = |seat: Seat| {
            let role = self.role(seat);
            let heard = role.part.as_ref().and_then(|part| part.rules.peer());
            role.mark.is_some_and(Part::depends_on_peer)
                && self.processes[role.process].image.is_some()
                && !heard.is_some_and(|word| word.mark.is_final())
                && !self.was_recovered
                && self.word(seat.other()).is_some_and(|word| word.died && word.mark.is_final())
        };
        self.seats().filter(|seat| seat.0 + 1 == self.attempts.len()).any(is_waiting)
    }

    fn is_settled(&self) -> bool {
        let is_tidy = self.processes.iter().flat_map(|process| process.image).all(|image| {
            let state = image.authority.state();
            state.tenure == Tenure::Owner && state.hold_of(HoldKind::Migration).is_none()
        });
        is_tidy
            && self.seats().all(|seat| self.role(seat).part.is_none())
            && self.each_record(|_, _, decision| decision.is_settled())
    }

    /// Without a fault the guest lives. After just one, it lives or is saved, unless its only whole
    /// copy was struck.
    fn has_kept_guest(&self, bounds: &Bounds) -> bool {
        let Some(last) = self.attempts.last() else { return true };
        let is_kept = self.owner().is_some() || self.deleted_on.is_some();
        let had_spare = last.facts.was_ready && last.roles.iter().all(|role| !role.went_on);
        match bounds.faults - self.faults_left {
            0 => is_kept,
            1 => is_kept || last.facts.was_saved || !had_spare,
            _ => true,
        }
    }
}
