//! The controllers' calls to switches and their restarts, one step at a time.

use stillpoint_handoff::Era;
use stillpoint_handoff::fence::{Boot, Ending, Grounds, Question, Status};
use stillpoint_handoff::restart::{Pass, SavedCopy, Suspects};
use stillpoint_handoff::{Mark, Side};

use super::Deed;
use super::record::Record;
use super::world::{Order, World};
use crate::model::moves::{Event, Seat};

/// How far an `off` has come.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Cut {
    Unsent,
    OnItsWay,
    Arrived,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Call {
    pub host: usize,
    question: Question,
    pub cut: Cut,
    pub status: Option<Status>,
    /// Only the checks read these two: the boot that was suspected, and that a later one, or any
    /// since the cut began, has been given the guest.
    pub boot: Boot,
    pub is_overtaken: bool,
}

impl Call {
    fn is_cutting(&self) -> bool {
        matches!(self.cut, Cut::OnItsWay | Cut::Arrived)
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Survey {
    pub read: Record,
    pub era: Era,
    findings: Vec<Finding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Finding {
    /// It is a suspect that has neither answered nor been found off, or it has a process of the guest.
    may_have_it: bool,
    pass: Option<Pass>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Controller {
    pub call: Option<Call>,
    pub survey: Option<Survey>,
    /// It has yet to restate its cuts in this era.
    pub is_awaited: bool,
}

impl World {
    pub fn act(&mut self, at: usize, deed: Deed) -> Option<()> {
        let (controller, era) = (&mut self.controllers[at], self.era);
        let fences = &mut self.ledger.fences;
        match deed {
            Deed::Suspect(host) => {
                self.left.calls = self.left.calls.checked_sub(1)?;
                let (question, boot) = (fences[host].question(era), self.hosts[host].boot);
                let (cut, status) = (Cut::Unsent, None);
                controller.call =
                    Some(Call { host, question, cut, status, boot, is_overtaken: false });
            }
            Deed::HangUp => controller.call.take_if(|it| !it.is_cutting()).map(drop)?,
            Deed::RestateCuts => {
                controller.is_awaited.then(|| controller.is_awaited = false)?;
                let cut = controller.call.filter(Call::is_cutting).map(|it| it.host);
                for (host, fence) in fences.iter_mut().enumerate() {
                    fence.restate_cut(at, cut == Some(host));
                }
            }
            Deed::ReadRecord => {
                self.left.restarts = self.left.restarts.checked_sub(1)?;
                let read = self.ledger.guest.clone();
                let is_suspect = |host: usize| match read.suspects(era) {
                    _ if read.hosts.contains(&host) => true,
                    Suspects::Recorded => false,
                    Suspects::RecordedOrUnheard => !fences[host].is_known(era),
                    Suspects::All => true,
                };
                let unasked = |host| Finding { may_have_it: is_suspect(host), pass: None };
                let findings = (0..fences.len()).map(unasked).collect();
                controller.survey = Some(Survey { read, era, findings });
            }
            Deed::Ask(host) => self.ask(at, host)?,
            Deed::LookAtFence(host) => {
                let finding = &mut controller.survey.as_mut()?.findings[host];
                fences[host].is_off(era).then(|| finding.may_have_it = false)?;
            }
            Deed::Restart { on, saved } => self.restart(at, on, saved)?,
            Deed::GiveUp => controller.survey.take().map(drop)?,
            _ => self.call(at, deed)?,
        }
        Some(())
    }

    fn call(&mut self, at: usize, deed: Deed) -> Option<()> {
        let call = self.controllers[at].call.as_mut()?;
        let (host, fence) = (call.host, &mut self.ledger.fences[call.host]);
        match (deed, call.cut) {
            (Deed::Cut { is_guarded }, Cut::Unsent) if call.status.is_none() => {
                let grounds = Grounds { is_allowed: !self.left.forbidden, is_guarded };
                fence.begin_cut(at, call.question, grounds, self.era).then_some(())?;
                call.cut = Cut::OnItsWay;
                self.facts.cut_a_guarded_host |= is_guarded || self.left.forbidden;
            }
            (Deed::OffArrives, Cut::OnItsWay) => {
                call.cut = Cut::Arrived;
                self.facts.cut_a_later_guest |= call.is_overtaken && !self.moves.is_vacant(host);
                self.cut_power(host);
            }
            (Deed::AgentFails, Cut::OnItsWay) => fence.end_cut(&at, Ending::Failed),
            (Deed::EndCut, Cut::OnItsWay | Cut::Arrived) => {
                let has_arrived = call.cut == Cut::Arrived;
                fence.end_cut(&at, if has_arrived { Ending::Confirmed } else { Ending::Lapsed });
                call.cut = Cut::Ended;
            }
            (Deed::Read(Status::Off), _) if !self.hosts[host].is_on => {
                call.status = Some(Status::Off)
            }
            // These prove nothing, so it does not matter how late they come.
            (Deed::Read(status), _) if status != Status::Off => {
                fence.answer(call.question, status, self.era);
            }
            (Deed::RecordAnswer, _) => fence.answer(call.question, call.status.take()?, self.era),
            _ => return None,
        }
        Some(())
    }

    fn ask(&mut self, at: usize, host: usize) -> Option<()> {
        let finding = &mut self.controllers[at].survey.as_mut()?.findings[host];
        (self.hosts[host].is_on && finding.pass.is_none()).then_some(())?;
        finding.may_have_it = self.moves.processes[host].is_some();
        finding.pass = (!finding.may_have_it).then(|| self.hosts[host].door.renew());
        if let Some(seat) = self.moves.seats().find(|seat| self.moves.host(*seat) == host) {
            self.moves.apply(seat, Event::Ask);
        }
        Some(())
    }

    fn restart(&mut self, at: usize, on: usize, saved: Option<Side>) -> Option<()> {
        let survey = self.controllers[at].survey.as_ref()?;
        let pass = survey.findings[on].pass.filter(|pass| self.takes_guests(on, pass.boot))?;
        let is_barred = self.left.forbidden || survey.findings.iter().any(|it| it.may_have_it);
        (!is_barred).then_some(())?;
        if let Some(side) = saved {
            self.saved_copy(Seat(0, side)).filter(|it| it.is_latest())?;
        }
        self.ledger.guest.order_start(on);
        self.orders.push(Order { host: on, pass, resumes: saved.is_some(), was_obeyed: false });
        self.controllers[at].survey = None;
        self.note_placement(on);
        Some(())
    }

    fn saved_copy(&self, seat: Seat) -> Option<SavedCopy> {
        self.moves.attempts.first()?;
        let role = Some(self.moves.role(seat)).filter(|it| it.has_file)?;
        let (is_marked, peer) = (role.mark == Some(Mark::Saved), self.moves.word(seat.other()));
        let moved_in = self.ledger.guest.moved_in;
        let (is_of_this_era, is_unused) =
            (moved_in.is_none_or(|it| it == self.era), moved_in.is_some());
        Some(SavedCopy { side: seat.1, is_of_this_era, is_unused, is_marked, peer })
    }

    pub fn note_placement(&mut self, host: usize) {
        let calls = self.controllers.iter_mut().flat_map(|it| &mut it.call);
        for call in calls.filter(|it| it.host == host) {
            call.is_overtaken |= call.is_cutting() || call.boot != self.hosts[host].boot;
        }
    }
}
