//! What is said about machines that may have been taken for dead.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Command, Epoch, Request, State};

use crate::MachineFacts;

/// A controller has heard a machine under a host's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignOfLife {
    pub address: String,
    /// An answer to a call may give only `boot`.
    pub machine: MachineFacts,
    pub has_guests: bool,
    /// None if it has answered a call that was made for this very question.
    pub age: Option<Duration>,
}

/// By the address of each controller that has answered.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SignsOfLife {
    pub heard: BTreeMap<String, Vec<SignOfLife>>,
    /// For how long it has run without a break. It may have missed any heartbeat before that.
    pub listened: BTreeMap<String, Duration>,
}

/// In this time, the kernel repeats a lost packet once.
pub const KNOCK_PATIENCE: Duration = Duration::from_millis(1500);

/// A machine that is looked for before its power is cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub addresses: Vec<String>,
    /// Where else its packets may come from.
    pub sources: Vec<std::net::IpAddr>,
    pub time: Duration,
}

/// A copy of a guest that has been recovered or deleted as lost, and the request that pauses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stray {
    pub guest: GuestId,
    pub generation: u64,
    pub pause: Request,
}

const ON_A_RETIRED_HOST: &str = "its host is retired";
const GIVEN_UP: &str = "it was deleted or recovered as lost";

impl Stray {
    pub fn new(guest: GuestId, generation: u64, host: &str, is_retired: bool) -> Self {
        let (id, holder) = match is_retired {
            true => (format!("{host} is retired"), ON_A_RETIRED_HOST),
            false => (format!("given up on {host}"), GIVEN_UP),
        };
        let pause = Request::new(id, Command::Pause { ttl: None, holder: holder.into() });
        Self { guest, generation, pause }
    }

    pub fn is_paused_by(request: &Request) -> bool {
        matches!(&request.command, Command::Pause { holder, .. } if is_ours(holder, &request.caller))
    }

    /// The stamp of that pause's hold.
    pub fn hold_in(state: &State) -> Option<Epoch> {
        state.holds.iter().find(|it| is_ours(&it.holder, &it.owner)).map(|it| it.epoch)
    }
}

/// A client can choose its holder, but always has a name.
fn is_ours(holder: &str, caller: &Option<String>) -> bool {
    caller.is_none() && [ON_A_RETIRED_HOST, GIVEN_UP].contains(&holder)
}
