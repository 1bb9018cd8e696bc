//! What hosts and controllers say to each other about an attempt.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::Progress;
use stillpoint_handoff::{Mark, Word};
pub use stillpoint_runstate::LOST_WRITES_HOLDER;
use stillpoint_runstate::{Command, Request};

use crate::{Attempt, Peer, Signed};

impl Attempt {
    /// Every try has the same id, so none holds a guest again that has been resumed.
    pub fn hold_for_lost_writes(&self) -> Request {
        let pause = Command::Pause { ttl: None, holder: LOST_WRITES_HOLDER.into() };
        Request::new(format!("memory differed in migration {}", self.ticket.attempt), pause)
    }
}

/// What a host needs to finish its part without the controller that began it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mandate {
    /// Lets it speak of the attempt to a ledger that has forgotten it.
    pub signed: Signed<Attempt>,
    /// The other host.
    pub peer: Peer,
    /// What the controller has found that host's name to stand for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resolved: Vec<SocketAddr>,
}

/// A host's word, for the other host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub word: Word,
    /// How long a destination has had the guest, by which its source ends the blackout's clock.
    pub running_for: Option<Duration>,
}

impl From<Word> for Statement {
    fn from(word: Word) -> Self {
        Self { word, running_for: None }
    }
}

/// Why a source gave a copy up, if a higher blackout limit might have saved it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shortfall {
    /// The guest writes too fast for any limit under this one.
    Writes(Duration),
    /// The path is too long for any limit under this one.
    Distance(Duration),
    /// Time ran out during the copy. Its figures tell whether the guest's writes were the cause.
    Deadline,
    /// A final pause took too long, as it does whenever a host stalls.
    Overrun,
}

/// A host's word, for the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub statement: Statement,
    /// Why the attempt failed, if this host knows.
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<Shortfall>,
    /// The figures that this host has. A destination has only the checksums.
    pub progress: Option<Progress>,
    /// This run of the daemon has had no part in the attempt, and will take none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub never_began_in: Option<u64>,
    /// The source has lost its mark, and its disk shows that it had yet to ask for clearance.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_never_cleared: bool,
    /// The host has lost its mark, and its disk shows that the source kept the guest, or that the
    /// destination dropped a copy that was never whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_noted_abort: bool,
    /// The destination has lost its mark, and has had the guest since the attempt began, or is retired.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_run: bool,
    /// The snapshot in which this host has saved its copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rescued: Option<String>,
    /// The destination has told this source that it revives the guest, or may do so untold.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_heard_revival: bool,
    /// How long ago this host began its part, if this daemon did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began_ago: Option<Duration>,
    /// The time that a source was given for its copy, if this daemon was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_given: Option<Duration>,
    /// Only 0.4.0 reads this, and doubts a report without it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tells_of_deaths: bool,
}

impl Report {
    pub fn of(word: Word) -> Self {
        Self {
            statement: word.into(),
            reason: None,
            shortfall: None,
            progress: None,
            rescued: None,
            never_began_in: None,
            was_never_cleared: false,
            has_noted_abort: false,
            may_have_run: false,
            has_heard_revival: false,
            began_ago: None,
            time_given: None,
            tells_of_deaths: false,
        }
    }

    pub fn finished(mark: Mark) -> Self {
        Self::of(Word { finished: true, ..mark.into() })
    }
}
