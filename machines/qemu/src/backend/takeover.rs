//! Serves the daemon's calls in a handoff with libvirt.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Instant;

use serde_json::json;
use stillpoint_handoff::takeover::Ours;
use stillpoint_machine::takeover::{DOUBTING_HOLDER, Look, is_with_libvirt};
use stillpoint_machine::{MachineError, Result};
use stillpoint_priority::Role;
use stillpoint_runstate::{Command, Order, Refusal, Request, Tenure};
use stillpoint_supervisor::protocol::{Reply, TakeoverCall};
use stillpoint_supervisor::server::{Backend as _, Job, cannot, out_of_place, thread};

use super::Backend;
use crate::hook;
use crate::takeover::import::Import;
use crate::takeover::{disks, export, ticket};

/// Holds a guest whose domain was paused.
const PAUSING_HOLDER: &str = "libvirt";

/// What a copy knows of its handoffs with libvirt.
pub struct Handoff {
    pub host: String,
    /// Until it has the right to run.
    pub import: Option<Arc<Import>>,
    /// For the call that begins an import's stream, which waits for QEMU.
    pub stream: Option<UnixStream>,
}

impl Backend {
    pub(super) fn takeover_call(
        &mut self,
        call: TakeoverCall,
        socket: impl FnOnce() -> Result<OwnedFd>,
    ) -> Result<Reply> {
        match call {
            TakeoverCall::Look => return self.look().map(Reply::Takeover),
            TakeoverCall::BeginImport => self.handoff.stream = Some(socket()?.into()),
            TakeoverCall::BeginExport => self.begin_export(socket()?.into())?,
            TakeoverCall::Start { runs } => self.give_right((!runs).then_some(PAUSING_HOLDER))?,
            TakeoverCall::Doubt => self.give_right(Some(DOUBTING_HOLDER))?,
            _ => return Err(out_of_place()),
        }
        self.shared.signals.runner_bell.ring();
        Ok(Reply::Done)
    }

    /// None for a call that is out of place, too.
    pub(super) fn takeover_job(&self, call: &TakeoverCall) -> Option<Job> {
        let (shared, import) = (self.shared.clone(), self.handoff.import.clone());
        Some(match (call.clone(), self.tenure()) {
            (TakeoverCall::Receive(theirs), Tenure::Incoming(_)) => {
                let import = import.filter(|it| !it.has_stream())?;
                let stream = self.handoff.stream.as_ref()?.try_clone();
                let inlet = self.inlet.as_ref()?.try_clone();
                Box::new(move || {
                    let stream = stream.and_then(|it| it.set_nonblocking(false).map(|()| it));
                    let ends = stream.and_then(|stream| Ok((stream, inlet?)));
                    let (stream, inlet) = ends.map_err(cannot("use a socket"))?;
                    import.receive(&shared, &theirs, stream, inlet).map(|()| Reply::Done)
                })
            }
            (TakeoverCall::Mend, Tenure::Arrived(_)) => {
                let import = import?;
                Box::new(move || {
                    Role::Control.assume();
                    disks::prove_access(&shared)?;
                    import.mend(&shared).map(Reply::Count)
                })
            }
            (TakeoverCall::SealAndSend { within }, Tenure::Leaving(ticket)) => {
                let departure = self.departure().ok().filter(|_| is_with_libvirt(&ticket))?;
                let by = Instant::now().checked_add(within)?;
                Box::new(move || export::seal_and_send(shared, departure, by).map(|()| Reply::Done))
            }
            _ => return None,
        })
    }

    /// An import's stream ends whether or not a daemon is there.
    pub(super) fn follow_import(&mut self) {
        let (Some(import), Tenure::Incoming(ticket)) = (&self.handoff.import, self.tenure()) else {
            return;
        };
        if import.has_stream() {
            // Their QEMU learns of a failure when the relay's end closes.
            self.handoff.stream = None;
        }
        let loaded = self.shared.board.lock().loaded.clone();
        match loaded {
            None => {}
            Some(Ok(_)) => {
                let shared = self.shared.clone();
                drop(thread("helper").spawn(move || disks::note_dates(&shared)));
                self.shared.control.with(|authority| authority.note_loaded());
            }
            Some(Err(_)) => {
                let _ = self.shared.control.with(|it| it.order(&Order::ShutOut(ticket.attempt)));
                self.discard_memory();
            }
        }
    }

    /// A later daemon may kill their QEMU if it finds this copy unsealed.
    pub(super) fn call_off_export(&self) {
        if matches!(self.tenure(), Tenure::Leaving(ticket) if is_with_libvirt(&ticket))
            && let Ok(departure) = self.departure()
        {
            export::call_off(&self.shared, &departure);
        }
    }

    fn look(&mut self) -> Result<Look> {
        self.follow_import();
        self.call_off_export();
        let state = self.shared.control.with(|authority| authority.state().clone());
        let is_doubted = state.holds.iter().any(|hold| hold.holder == DOUBTING_HOLDER);
        let ours = match (&state.tenure, &self.handoff.import) {
            (tenure, _) if tenure.ticket().is_some_and(|it| !is_with_libvirt(it)) => {
                return Err(Refusal::SwitchingOver.into());
            }
            (Tenure::Ended, _) => Ours::Gone,
            (Tenure::Incoming(_), Some(import)) if import.has_stream() => Ours::Receiving,
            (Tenure::Incoming(_), _) => Ours::Empty,
            // Their QEMU is killed on this word.
            (Tenure::Arrived(_), _) if !self.is_responsive() => return Err(MachineError::Silent),
            (Tenure::Arrived(_), _) => Ours::Loaded,
            (Tenure::Sealed(_), _) => Ours::Sealed,
            _ if is_doubted => Ours::Doubted,
            _ => Ours::Owner,
        };
        let loaded = self.shared.board.lock().loaded.clone();
        Ok(Look { ours, failure: loaded.and_then(Result::err), minds_disks: true })
    }

    /// Under a pause, if that has a `holder`. Memory that is older than its disks would damage them,
    /// so such a copy is off. A repeat does nothing.
    fn give_right(&mut self, holder: Option<&str>) -> Result<()> {
        let (is_doubted, import) = (holder == Some(DOUBTING_HOLDER), self.handoff.import.as_ref());
        let is_stale = is_doubted && disks::have_been_written(&self.shared);
        if is_doubted {
            disks::forget_changes(&self.shared);
            self.shared.board.lock().unguarded.take_if(|_| is_stale);
        }
        self.shared.control.with(|authority| {
            let tenure = authority.state().tenure.clone();
            let Some(ticket) = tenure.ticket().filter(|it| is_with_libvirt(it)) else {
                return (tenure == Tenure::Owner).then_some(()).ok_or_else(out_of_place);
            };
            let (mut next, holder) = match (&tenure, import) {
                (Tenure::Arrived(_), Some(import)) if import.is_mended() || is_doubted => {
                    (import.authority.clone(), holder)
                }
                (Tenure::Sealed(_), _) => {
                    let mut own = authority.clone();
                    own.order(&Order::Unseal(ticket.attempt))?;
                    (own, holder.filter(|_| is_doubted))
                }
                _ => return Err(out_of_place()),
            };
            if is_stale {
                next.power_off(DOUBTING_HOLDER);
            } else if let Some(holder) = holder {
                let pause = Command::Pause { ttl: None, holder: holder.into() };
                next.submit(&Request::new(format!("takeover-{}", ticket.attempt), pause))?;
            }
            *authority = next;
            Ok(())
        })?;
        if self.handoff.import.is_some() {
            // The stream has brought a balloon's target, and nothing here would ever lift it.
            let whole = json!({"value": self.shape.memory_bytes});
            self.shared.errands.post(move |qmp| qmp.ask("balloon", whole).map(drop));
        }
        hook::leave_disks_to_libvirt(false);
        (self.handoff.import, self.inlet, self.shared.board.lock().expendable) = Default::default();
        self.take_over();
        self.shared.announce();
        Ok(())
    }

    fn begin_export(&mut self, stream: UnixStream) -> Result<()> {
        let state = self.shared.control.with(|authority| authority.state().clone());
        let ticket = ticket(&self.handoff.host, true, state.generation);
        export::check_state(&self.shared, &state)?;
        if state.tenure != Tenure::Owner {
            return Err(Refusal::SwitchingOver.into());
        } else if self.live_save().is_some() || !self.backups.make_way_for_move(ticket.attempt) {
            return Err(Refusal::Capturing.into());
        }
        self.shared.board.lock().power.require_qemu()?;
        let departure = export::departure(&self.shared, ticket.attempt, stream)?;
        self.shared.control.with(|authority| authority.order(&Order::Begin(ticket)))?;
        let board = &mut *self.shared.board.lock();
        (board.outgoing, board.departure) = (None, Some(departure.into()));
        Ok(())
    }
}
