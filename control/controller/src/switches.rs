//! The hosts' power switches, as a controller sees them.

use std::time::Duration;

use async_trait::async_trait;
use stillpoint_protocol::MachineUuid;
pub use stillpoint_state::fencing::budget::{Budget, MAX_BUDGET};

/// Lets one "off" go to the switch that was checked. Only `decide_cut` makes one.
pub struct Warrant {
    pub(crate) switch: Box<dyn Switch>,
    pub(crate) is_ordered: bool,
}

impl Warrant {
    /// Whether an operator has asked for it.
    pub fn is_ordered(&self) -> bool {
        self.is_ordered
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FencePolicy {
    /// Cutting brings back the guests of a host that hangs. It is off by default because a host that
    /// is only cut off loses living guests by it. Allow it where guests restart by themselves. See
    /// `journal/fencing.md`.
    pub may_cut: bool,
    /// No call to a switch lasts longer.
    pub timeout: Duration,
    /// How long a switch may hold a command before it acts.
    pub lapse: Duration,
    /// How long a host is listed as silent before its power is cut.
    pub cut_after: Duration,
    pub budget: Budget,
}

impl Default for FencePolicy {
    fn default() -> Self {
        let [timeout, lapse, cut_after] = [30, 60, 15].map(Duration::from_secs);
        Self { may_cut: false, timeout, lapse, cut_after, budget: Budget::default() }
    }
}

/// The fence file, which may change at any time.
pub trait Switches: Send + Sync {
    fn policy(&self) -> FencePolicy;

    fn switch_of(&self, host: &str) -> Option<Box<dyn Switch>>;

    /// Rises with each change of the file.
    fn edition(&self) -> u64;

    /// Why the file cannot be used now. Its last switches are still asked, and cut nothing.
    fn trouble(&self) -> Option<String>;
}

/// One host's switch, as one edition of the file has it.
///
/// Each call ends within the policy's `timeout`. Its error is logged and recorded, so it must hold
/// no credential, and should read the same each time.
#[async_trait]
pub trait Switch: Send + Sync {
    fn policy(&self) -> FencePolicy;

    /// Whether the file is still that edition.
    async fn is_current(&self) -> bool;

    /// The UUID of the machine behind it, in each way that its bytes can be read.
    async fn identify(&self) -> Result<Vec<MachineUuid>, String>;

    async fn is_off(&self) -> Result<bool, String>;

    /// Success proves nothing. Only [`is_off`](Self::is_off) does.
    async fn cut(&self, warrant: &Warrant) -> Result<(), String>;
}
