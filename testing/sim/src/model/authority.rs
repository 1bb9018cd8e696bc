//! The authority, with a migration, reboots, operators and a snapshot all acting at once.
//!
//! Each caller keeps only what it was told. The rules compare that with the two real authorities.

use std::time::Duration;

use stateright::{Model, Property};
use stillpoint_runstate::{
    Admission, Answer, AttemptId, Authority, Command, DeliveryId, Epoch, HoldKind, Order,
    RECEIPT_WINDOW, Refusal, Request, Tenure, Ticket,
};

const ATTEMPT: AttemptId = AttemptId(1);
const TTL: Duration = Duration::from_secs(1);

/// Who acts beside the migration.
#[derive(Clone, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, value_delimiter = ',', default_value = "operator,sleeper,snapshot")]
    pub callers: Vec<Caller>,
    /// The guest's own reboots.
    #[arg(long, default_value_t = 1)]
    pub reboots: u8,
    /// Times that the engine dies or goes silent.
    #[arg(long, default_value_t = 1)]
    pub crashes: u8,
    /// Repeats of an earlier request, and used resumes or wakes sent again under a new id.
    #[arg(long, default_value_t = 0)]
    pub repeats: u8,
    /// How many receipts the guest keeps whole.
    #[arg(long, default_value_t = RECEIPT_WINDOW)]
    pub window: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Caller {
    /// Pauses and resumes.
    Operator,
    /// Pauses with a time to live, and resumes.
    Lessee,
    /// Pauses, and withdraws that delivery. The two may arrive in either order.
    Withdrawer,
    /// Pauses and resumes. Another try of that pause loses its answer and is withdrawn, at any time.
    Rerunner,
    /// Suspends and wakes.
    Sleeper,
    Snapshot,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Stop(usize),
    Release(usize),
    RepeatStop(usize),
    LateRelease(usize),
    LostTry(usize),
    WithdrawTry(usize),
    Reboot,
    RunReset,
    TimePasses,
    EngineDies,
    FinalPause,
    Seal,
    Commit,
    Abort,
}

/// What a caller has been told.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Told {
    Nothing,
    Stopped(Epoch),
    /// Its stop may have ended without it.
    AtRisk(Epoch),
    Released(Epoch),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    /// The source and the destination.
    copies: [Authority; 2],
    told: Vec<Told>,
    final_pause: Option<Epoch>,
    reset_owed: bool,
    newest_stamp: Epoch,
    reboots_left: u8,
    crashes_left: u8,
    repeats_left: u8,
    /// The window of receipts is small enough to fill.
    forgets: bool,
    /// An answer was one that the rules forbid.
    wrong_answer: bool,
}

impl Caller {
    fn stop(self, who: usize) -> Request {
        let pause = |ttl| Command::Pause { ttl, holder: String::new() };
        let command = match self {
            Self::Operator | Self::Withdrawer | Self::Rerunner => pause(None),
            Self::Lessee => pause(Some(TTL)),
            Self::Sleeper => Command::Suspend,
            Self::Snapshot => Command::Snapshot { host: String::new() },
        };
        let (delivery, needs_hold) = (DeliveryId(who as u128), self == Self::Rerunner);
        Request { delivery, needs_hold, ..Request::new(who.to_string(), command) }
    }

    fn lost_try(self, who: usize) -> Option<Request> {
        let delivery = DeliveryId(!(who as u128));
        (self == Self::Rerunner).then(|| Request { delivery, ..self.stop(who) })
    }

    fn release(self, who: usize, epoch: Epoch, id: &str) -> Request {
        match self {
            Self::Withdrawer => Request { command: Command::Withdraw, ..self.stop(who) },
            Self::Sleeper => Request::new(format!("{id}{who}"), Command::Wake { epoch }),
            _ => Request::new(format!("{id}{who}"), Command::Resume { epoch }),
        }
    }
}

impl World {
    /// The copy to which callers are routed.
    fn current(&mut self) -> &mut Authority {
        let has_moved = self.has_moved();
        &mut self.copies[usize::from(has_moved)]
    }

    fn has_moved(&self) -> bool {
        self.copies[1].state().tenure.has_right()
    }

    fn admits(&self, admission: Admission) -> bool {
        self.copies.iter().any(|copy| copy.state().admission() == admission)
    }

    fn apply(&mut self, callers: &[Caller], action: Action) -> Option<()> {
        match action {
            Action::Stop(who) => self.stop(callers[who], who)?,
            Action::Release(who) => self.release(callers[who], who)?,
            Action::RepeatStop(who) => {
                (self.told[who] != Told::Nothing).then_some(())?;
                self.repeat(&callers[who].stop(who))?;
            }
            Action::LateRelease(who) => {
                let Told::Released(epoch) = self.told[who] else { return None };
                self.repeat(&callers[who].release(who, epoch, "late"))?;
            }
            Action::LostTry(who) => drop(self.current().submit(&callers[who].lost_try(who)?)),
            Action::WithdrawTry(who) => {
                let request = Request { command: Command::Withdraw, ..callers[who].lost_try(who)? };
                self.current().submit(&request).ok()?;
            }
            Action::Reboot => {
                self.reboots_left = self.reboots_left.checked_sub(1)?;
                self.current().order(&Order::Reboot).ok()?;
                self.reset_owed = true;
            }
            Action::RunReset => {
                self.admits(Admission::Reset).then_some(())?;
                self.current().reset_finished();
                self.wrong_answer |= !std::mem::take(&mut self.reset_owed);
            }
            Action::TimePasses => {
                self.put_at_risk(callers, Caller::Lessee)?;
                self.current().advance(TTL);
            }
            Action::EngineDies => {
                self.crashes_left = self.crashes_left.checked_sub(1)?;
                self.current().order(&Order::EngineGone).ok()?;
                self.put_at_risk(callers, Caller::Snapshot);
            }
            Action::FinalPause => {
                let answer = self.copies[0].order(&Order::HoldForMigration(ATTEMPT)).ok()?;
                self.final_pause = Some(self.stamp(answer));
            }
            Action::Seal => {
                let hold = self.final_pause.take()?;
                let was_held = self.copies[0].state().holds.iter().any(|held| held.epoch == hold);
                self.copies[0].order(&Order::Seal { attempt: ATTEMPT, hold }).ok()?;
                self.wrong_answer |= !was_held;
            }
            Action::Commit => {
                self.copies[1].arrive(self.copies[0].parcel(0).ok()?).ok()?;
                self.copies[1].order(&Order::Activate(ATTEMPT)).ok()?;
                self.copies[0].order(&Order::Relinquish(ATTEMPT)).ok()?;
            }
            Action::Abort => {
                let order = match self.copies[0].state().tenure {
                    Tenure::Leaving(_) => Order::Abandon(ATTEMPT),
                    _ => Order::Unseal(ATTEMPT),
                };
                self.copies[0].order(&order).ok()?;
                self.final_pause = None;
            }
        }
        Some(())
    }

    fn stamp(&mut self, answer: Answer) -> Epoch {
        let (Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. }) = answer else {
            unreachable!("a stop is answered with its stamp")
        };
        self.wrong_answer |= epoch <= self.newest_stamp;
        self.newest_stamp = epoch;
        epoch
    }

    fn stop(&mut self, caller: Caller, who: usize) -> Option<()> {
        (self.told[who] == Told::Nothing).then_some(())?;
        let answer = self.current().submit(&caller.stop(who)).ok()?;
        self.told[who] = Told::Stopped(match answer {
            // Its lost try may have taken the hold, before others took theirs.
            Answer::Held { epoch, .. } if caller == Caller::Rerunner => epoch,
            answer => self.stamp(answer),
        });
        Some(())
    }

    fn release(&mut self, caller: Caller, who: usize) -> Option<()> {
        let (epoch, at_risk) = match self.told[who] {
            Told::Stopped(epoch) => (epoch, false),
            Told::AtRisk(epoch) => (epoch, true),
            Told::Nothing if caller == Caller::Withdrawer => (0, false),
            _ => return None,
        };
        let was_held = self.current().state().holds.iter().any(|hold| hold.epoch == epoch);
        let outcome = match caller {
            Caller::Snapshot => self.current().order(&Order::Release(epoch)),
            _ => self.current().submit(&caller.release(who, epoch, "release")),
        };
        self.wrong_answer |= match outcome {
            Err(Refusal::SwitchingOver) => return None,
            Err(refusal) => !at_risk || refusal != Refusal::HoldLapsed(epoch),
            Ok(_) => at_risk && !was_held,
        };
        self.told[who] = Told::Released(epoch);
        Some(())
    }

    fn repeat(&mut self, request: &Request) -> Option<()> {
        self.repeats_left = self.repeats_left.checked_sub(1)?;
        let mut before = self.current().state().clone();
        drop(self.current().submit(request));
        // A refusal's receipt takes an epoch if it fills the window.
        if self.forgets {
            before.epoch = self.current().state().epoch;
        }
        self.wrong_answer |= *self.current().state() != before;
        Some(())
    }

    fn put_at_risk(&mut self, callers: &[Caller], kind: Caller) -> Option<()> {
        let chosen = self.told.iter_mut().zip(callers).filter(|(_, caller)| **caller == kind);
        let changed = chosen.filter_map(|(told, _)| {
            let Told::Stopped(epoch) = *told else { return None };
            *told = Told::AtRisk(epoch);
            Some(())
        });
        changed.last()
    }

    /// Whether the guest runs again, with no reboot lost, once the attempt ends with `verdict` and
    /// each caller has released its own stop.
    fn ends_well(mut self, callers: &[Caller], verdict: &[Action]) -> bool {
        let releases =
            (0..callers.len()).flat_map(|who| [Action::Release(who), Action::WithdrawTry(who)]);
        for action in verdict.iter().copied().chain(releases).chain([Action::RunReset]) {
            self.apply(callers, action);
        }
        self.admits(Admission::Open) && !self.reset_owed && !self.wrong_answer
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let ticket = Ticket { attempt: ATTEMPT, from: "a".into(), to: "b".into(), generation: 0 };
        let mut source = Authority::owner().with_receipt_window(self.window);
        source.order(&Order::Begin(ticket.clone())).expect("a new guest can leave");
        vec![World {
            copies: [source, Authority::incoming(ticket).with_receipt_window(self.window)],
            told: vec![Told::Nothing; self.callers.len()],
            final_pause: None,
            reset_owed: false,
            newest_stamp: 0,
            reboots_left: self.reboots,
            crashes_left: self.crashes,
            repeats_left: self.repeats,
            forgets: self.window < RECEIPT_WINDOW,
            wrong_answer: false,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        for who in 0..self.callers.len() {
            actions.extend([Stop(who), Release(who), RepeatStop(who), LateRelease(who)]);
            actions.extend([LostTry(who), WithdrawTry(who)]);
        }
        actions.extend([Reboot, RunReset, TimePasses, EngineDies, FinalPause, Seal, Commit, Abort]);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(&self.callers, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing executes under a stop", |_, world: &World| {
                let is_stopped = world.told.iter().any(|told| matches!(told, Told::Stopped(_)));
                !(is_stopped && (world.admits(Admission::Open) || world.admits(Admission::Reset)))
            }),
            Property::always("a reset comes before the next step", |_, world: &World| {
                !(world.reset_owed && world.admits(Admission::Open))
            }),
            Property::always("every answer is allowed", |_, world: &World| !world.wrong_answer),
            Property::always(
                "an abort ends with the guest running",
                |model: &Self, world: &World| {
                    world.clone().ends_well(&model.callers, &[Action::Abort])
                },
            ),
            Property::always(
                "a commit ends with the guest running",
                |model: &Self, world: &World| {
                    !matches!(world.copies[0].state().tenure, Tenure::Sealed(_))
                        || world.clone().ends_well(&model.callers, &[Action::Commit])
                },
            ),
            Property::sometimes("a pending reset travels", |_, world: &World| {
                matches!(world.copies[0].state().tenure, Tenure::Ended)
                    && world.copies[0].state().hold_of(HoldKind::Reboot).is_some()
            }),
        ]
    }
}
