//! What a machine adds to the supervisor.

use std::path::Path;
use std::time::{Duration, Instant};

use stillpoint_machine::{Checksums, MachineError, Origin, Result, Saved, Shape, Start};
use stillpoint_runstate::{
    Authority, Command, Epoch, Parcel, ReceiptBatch, Request, RunControl, Switch,
};

use super::{Doorbell, Job};
use crate::Badge;
use crate::frame::Inbox;
use crate::protocol::{Call, Reply};

const STOPS_WITHIN: Duration = Duration::from_millis(100);

/// What a new process is told.
pub struct Launch<'a> {
    pub badge: &'a Badge,
    pub origin: Origin,
    pub witness_dir: Option<&'a Path>,
    /// The host's settings for this kind of machine.
    pub settings: Option<&'a str>,
}

/// One copy of a guest, as its control thread sees it. No call may wait for long.
pub trait Backend: Sized + Send {
    /// What belongs to one daemon's connection, and ends with it.
    type Session: Default;

    /// Whether a launch is over so soon that nobody need watch for the daemon hanging up.
    fn launches_quickly(shape: &Shape, origin: &Origin) -> bool;

    fn launch(launch: Launch) -> Result<Self>;

    /// Called once the daemon has been told of the launch.
    fn launched(&self) {}

    fn control(&self) -> &RunControl;

    /// Ring it to have [`upkeep`](Self::upkeep) called.
    fn doorbell(&self) -> &Doorbell;

    /// A count for each vCPU, if the machine keeps them.
    fn steps(&self) -> Vec<u64>;

    /// How long its vCPUs have not run although they may, if they can lag behind the gate.
    fn stalled_for(&self) -> Option<Duration> {
        None
    }

    /// See [`Status::running_for`](stillpoint_machine::Status::running_for).
    fn running_for(&self) -> Option<Duration> {
        None
    }

    /// See [`Status::saves_latest`](stillpoint_machine::Status::saves_latest).
    fn saves_latest(&self) -> bool {
        false
    }

    /// See [`Status::is_hashing`](stillpoint_machine::Status::is_hashing).
    fn is_hashing(&self) -> bool {
        false
    }

    /// See [`Status::shape`](stillpoint_machine::Status::shape). It is called under the authority's lock.
    fn new_shape(&self) -> Option<Box<Shape>> {
        None
    }

    /// Does what has fallen due, and returns how soon to call it again. It follows every call.
    fn upkeep(&mut self) -> Option<Duration>;

    /// It is called again for as long as `switch` is due. A machine without a button obeys at once.
    fn work_switch(&mut self, _switch: Switch) {
        let _ = self.control().power_off(Instant::now() + STOPS_WITHIN);
    }

    /// Whether the engine slows the guest, which must end if the engine falls silent.
    fn is_slowed(&self) -> bool;

    /// Ends all that the engine had asked for, besides its holds.
    fn engine_gone(&mut self);

    /// Whether a machine that is another process answers now, before this copy claims the guest.
    /// After a no, the doorbell rings once it does.
    fn is_responsive(&self) -> bool {
        true
    }

    /// This copy has just got the right to run, or got it back.
    fn take_over(&mut self) {}

    /// Gives back the memory of a copy that has ended.
    fn discard_memory(&mut self);

    /// Work that sums all memory, on another thread.
    fn summer(&self) -> impl FnOnce() -> Result<Checksums> + Send + 'static;

    fn encode_ahead(&self, receipts: ReceiptBatch) -> Vec<u8>;

    /// Gives `absorb` the receipts that [`encode_ahead`](Self::encode_ahead) was given.
    fn load_ahead(
        &self,
        bytes: &[u8],
        absorb: impl FnOnce(ReceiptBatch) -> Result<()>,
    ) -> Result<()>;

    /// All that a sealed guest takes along besides memory.
    fn save(&self, authority: Parcel) -> Result<Saved>;

    /// Verifies an incoming copy, gives its authority the parcel, and returns its checksum.
    fn arrive(&mut self, saved: &Saved) -> Result<u64>;

    /// The work of a call that would keep the control thread for too long.
    fn job_for(&self, _call: &Call) -> Option<Job> {
        None
    }

    /// Serves the calls that move memory, or read the meter. `inbox` has their descriptors.
    fn perform(
        &mut self,
        call: Call,
        session: &mut Self::Session,
        inbox: &mut Inbox,
    ) -> Result<Reply>;
}

pub fn cannot(action: &str) -> impl Fn(std::io::Error) -> MachineError {
    move |cause| MachineError::Failed(format!("the guest process cannot {action}: {cause}"))
}

pub fn out_of_place() -> MachineError {
    MachineError::Invalid("this call is out of place".into())
}

/// A new guest's authority, which stops it before its first step unless it is to run.
pub fn first_authority(
    shape: &Shape,
    start: Start,
    epoch: Epoch,
    is_successor: bool,
) -> Result<Authority> {
    let mut authority = Authority::owner_from(epoch);
    if is_successor {
        authority.replace_lost_guest();
    }
    let command = match start {
        Start::Running => return Ok(authority),
        Start::Awaiting => return Err(out_of_place()),
        Start::Stopped => {
            authority.power_off("creator");
            return Ok(authority);
        }
        Start::Paused => Command::Pause { ttl: None, holder: "creator".into() },
        Start::Suspended => Command::Suspend,
    };
    authority.submit(&Request::new(format!("create-{}", shape.id), command))?;
    Ok(authority)
}
