//! The authority's shutdowns and starts, beside a move that restarts its guest.
//!
//! A press of the button takes several steps, and anything may come between them.

use std::time::Duration;

use stateright::{Model, Property};
use stillpoint_runstate::{
    Admission, AttemptId, Authority, Command, Epoch, HoldKind, Order, Request, RunState, Switch,
    Ticket,
};

const ATTEMPT: AttemptId = AttemptId(1);
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Bounds {
    /// Of the owner: shutdowns, starts and pauses.
    pub commands: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ShutDown { force: bool },
    Start,
    Pause,
    Resume,
    SendPress,
    PressLands,
    ConfirmPress,
    Obey,
    Panic,
    Cut,
    RunReset,
    TimePasses,
    DrainShutsDown,
    Commit,
    Abort,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    guest: Authority,
    /// A press that has not been confirmed, and whether it has landed.
    press: Option<(Epoch, bool)>,
    has_felt_button: bool,
    /// The owner's last word was a shutdown, or the guest has panicked since.
    may_stay_off: bool,
    is_forced: bool,
    /// It has been stopped since then.
    must_stay_off: bool,
    has_move_begun: bool,
    has_move_ended: bool,
    commands_left: u8,
    waits_left: u8,
}

impl World {
    fn send(&mut self, command: Command) -> Option<()> {
        let id = format!("{} {command:?}", self.commands_left);
        self.guest.submit(&Request::new(id, command)).ok().map(drop)
    }

    fn command(&mut self, command: Command) -> Option<()> {
        self.commands_left = self.commands_left.checked_sub(1)?;
        self.send(command)
    }

    fn admits(&self, admission: Admission) -> bool {
        self.guest.state().admission() == admission
    }

    fn apply(&mut self, action: Action) -> Option<()> {
        let due = self.guest.state().switch_due();
        let was_pending = self.guest.state().pending_shutdown().is_some();
        match action {
            Action::ShutDown { force } => {
                self.command(Command::Shutdown { timeout: TIMEOUT, force })?;
                (self.may_stay_off, self.is_forced) = (true, self.is_forced || force);
            }
            Action::Start => {
                self.command(Command::Start { after: None })?;
                (self.may_stay_off, self.must_stay_off, self.is_forced) = (false, false, false);
            }
            Action::Pause => self.command(Command::Pause { ttl: None, holder: String::new() })?,
            Action::Resume => {
                let epoch = self.guest.state().hold_of(HoldKind::Pause)?.epoch;
                self.send(Command::Resume { epoch })?;
            }
            Action::SendPress => {
                let (Some(Switch::Press(stamp)), None) = (due, self.press) else { return None };
                self.guest.pressing_button(stamp).then_some(())?;
                self.press = Some((stamp, false));
            }
            Action::PressLands => {
                self.press.as_mut().filter(|(_, has_landed)| !has_landed)?.1 = true;
                self.has_felt_button = true;
            }
            Action::ConfirmPress => {
                let (stamp, _) = self.press.take_if(|(_, has_landed)| *has_landed)?;
                self.guest.button_pressed(stamp);
            }
            Action::Obey => {
                (self.has_felt_button && self.admits(Admission::Open)).then_some(())?;
                self.guest.halted(HoldKind::PowerOff).ok()?;
            }
            Action::Panic => {
                self.admits(Admission::Open).then_some(())?;
                self.guest.halted(HoldKind::Panic).ok()?;
                self.may_stay_off = true;
            }
            Action::Cut => {
                (due == Some(Switch::Cut)).then_some(())?;
                self.guest.power_cut().ok()?;
            }
            Action::RunReset => {
                self.admits(Admission::Reset).then_some(())?;
                self.guest.reset_finished();
            }
            Action::TimePasses => {
                self.waits_left = self.waits_left.checked_sub(1)?;
                self.guest.advance(TIMEOUT);
            }
            Action::DrainShutsDown => {
                (!std::mem::replace(&mut self.has_move_begun, true)).then_some(())?;
                self.guest.order(&Order::ShutDownFor { attempt: ATTEMPT, within: TIMEOUT }).ok()?;
                // A shutdown that has timed out binds nobody.
                self.may_stay_off &=
                    was_pending || self.must_stay_off || !self.guest.state().is_restarting();
            }
            Action::Commit | Action::Abort if self.has_move_ended => return None,
            Action::Commit => self.commit()?,
            Action::Abort => drop(self.guest.order(&Order::Abandon(ATTEMPT))),
        }
        self.has_move_ended |= matches!(action, Action::Commit | Action::Abort);
        // A machine that goes off forgets its button.
        if self.guest.state().is_off() {
            (self.press, self.has_felt_button) = (None, false);
        }
        let has_halted = matches!(action, Action::Obey | Action::Panic | Action::Cut);
        self.must_stay_off |= self.may_stay_off && (has_halted || self.is_stopped());
        Some(())
    }

    fn commit(&mut self) -> Option<()> {
        let ticket = Ticket { attempt: ATTEMPT, from: "a".into(), to: "b".into(), generation: 0 };
        let mut destination = Authority::incoming(ticket.clone());
        // A machine stops for the final pause only after it has taken a press that was sent.
        self.apply(Action::PressLands);
        self.guest.order(&Order::Begin(ticket)).ok()?;
        self.guest.order(&Order::HoldForMigration(ATTEMPT)).ok()?;
        let hold = self.guest.state().hold_of(HoldKind::Migration)?.epoch;
        self.guest.order(&Order::Seal { attempt: ATTEMPT, hold }).ok()?;
        destination.arrive(self.guest.parcel(0).ok()?).ok()?;
        destination.order(&Order::Activate(ATTEMPT)).ok()?;
        (self.guest, self.press) = (destination, None);
        Some(())
    }

    fn is_stopped(&self) -> bool {
        self.guest.state().run_state() == RunState::Stopped
    }

    /// What becomes of it if nobody asks for anything more.
    fn left_alone(&self) -> Self {
        use Action::*;
        let mut world = Self { waits_left: 3, ..self.clone() };
        let round = [Abort, Resume, Resume, SendPress, PressLands, Obey, TimePasses, Cut, RunReset];
        for action in round.repeat(3) {
            world.apply(action);
        }
        world
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            guest: Authority::owner(),
            press: None,
            has_felt_button: false,
            may_stay_off: false,
            is_forced: false,
            must_stay_off: false,
            has_move_begun: false,
            has_move_ended: false,
            commands_left: self.commands,
            waits_left: 1,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([ShutDown { force: false }, ShutDown { force: true }, Start, Pause, Resume]);
        actions.extend([SendPress, PressLands, ConfirmPress, Obey, Panic, Cut, RunReset]);
        actions.extend([TimePasses, DrainShutsDown, Commit, Abort]);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a guest that nobody wants off runs in the end", |_, it: &World| {
                it.may_stay_off || it.left_alone().admits(Admission::Open)
            }),
            Property::always("only a start undoes a shutdown or a panic", |_, it: &World| {
                !it.must_stay_off || it.is_stopped()
            }),
            Property::always("a forced shutdown stops the guest", |_, it: &World| {
                !it.is_forced || it.left_alone().is_stopped()
            }),
            Property::sometimes("a press lands after a start", |_, it: &World| {
                !it.may_stay_off && !it.has_move_begun && it.press.is_some_and(|press| !press.1)
            }),
        ]
    }
}
