//! What stands behind the HTTP routes. A host is a [`GuestService`]; a controller is both.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stillpoint_runstate::{Answer, Command, DeliveryId};
use utoipa::{IntoParams, ToSchema};

use crate::*;

pub type Result<T, E = Problem> = std::result::Result<T, E>;

/// A call on `/v1/guests/{guest}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GuestCall {
    /// Answered with [`GuestReply::Guest`].
    Show,
    /// Answered with [`GuestReply::Deleted`].
    Delete,
    /// Answered with [`GuestReply::Checksums`].
    Checksum,
    /// Answered with [`GuestReply::Meter`]. `restart` is the id of a request to start it again.
    Meter { restart: Option<String> },
    /// Answered with [`GuestReply::Answer`].
    Command(CommandCall),
    /// Answered with [`GuestReply::Console`].
    Console(ConsoleCall),
    /// Answered with [`GuestReply::Backup`].
    Backup(BackupCall),
    /// Answered with [`GuestReply::History`].
    History,
    /// Answered with [`GuestReply::Snapshot`].
    Snapshot { request_id: String, caller: Option<String>, max_hold: std::time::Duration },
}

/// A command, before a daemon has made a delivery of it. Most fields are those of a `Request`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandCall {
    pub command: Command,
    pub request_id: String,
    pub seen_epoch: Option<u64>,
    /// The token's name. `None` may end anybody's hold.
    pub caller: Option<String>,
    /// Set if the client has named this try, so that it can withdraw it. A pause that is so named
    /// succeeds only while its hold is in force.
    #[serde(skip)]
    pub delivery: Option<DeliveryId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_earlier_tries: bool,
    /// It must not act after this.
    #[serde(skip)]
    pub deadline: Option<std::time::Instant>,
}

impl CommandCall {
    pub fn new(request_id: impl Into<String>, command: Command) -> Self {
        Self {
            command,
            request_id: request_id.into(),
            seen_epoch: None,
            caller: None,
            delivery: None,
            with_earlier_tries: false,
            deadline: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GuestReply {
    Guest(Box<Guest>),
    Deleted,
    Checksums(Checksums),
    Meter(serde_json::Value),
    Answer { guest_id: String, answer: Answer },
    Console(ConsoleOutput),
    Backup(Box<Backup>),
    History(Vec<Event>),
    Snapshot(Snapshot),
}

#[async_trait]
pub trait GuestService: Send + Sync {
    /// `guest` is a name or an id. A command is answered within 2 s. The future must be run to its
    /// end even if the client leaves, so that a pause whose outcome is unknown gets withdrawn.
    async fn guest_call(&self, guest: &str, call: GuestCall) -> Result<GuestReply>;

    /// Whether this node has heard that the token with this id is revoked.
    fn is_revoked(&self, token_id: &str) -> bool;

    /// Where a client can reach the guest without this node. It never waits.
    fn home_of(&self, _guest: &str) -> GuestHome {
        GuestHome::Nowhere
    }

    /// As the ledger has them, so the guest may be anywhere. One that was booted afresh has its heir's.
    async fn recorded_labels(&self, _guest: &str) -> Option<Labelled> {
        None
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Labelled {
    pub id: String,
    pub labels: Labels,
    /// The URL of its host's own API.
    pub home: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum GuestHome {
    /// The URL of its host's own API.
    At(String),
    Nowhere,
    /// This controller has yet to learn where guests are.
    Unknown,
}

/// Narrows a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Only what is on this host, or moves from or to it.
    pub host: Option<String>,
    /// Only what concerns this guest, by name or id.
    pub guest: Option<String>,
    /// Only the migrations of this drain.
    pub drain: Option<String>,
    /// Only what has this `state`, `phase` or `outcome`.
    pub state: Option<String>,
    /// Only the guests or hosts that have all these labels, as `KEY=VALUE,KEY=VALUE`.
    pub label: Option<String>,
    /// Migrations only: reverses their order.
    pub oldest_first: Option<bool>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most items in the page. By default, all of them.
    #[param(minimum = 1)]
    pub limit: Option<u32>,
    /// For the later parts of one reply: when that was asked for.
    #[serde(skip)]
    pub began: Option<std::time::Instant>,
}

impl Filter {
    /// A test of whether labels have all that `label` asks for.
    pub fn label_test(&self) -> Result<impl Fn(&Labels) -> bool> {
        let terms = self.label.iter().flat_map(|terms| terms.split(','));
        let wanted: Option<Vec<_>> = terms.map(crate::labels::split).collect();
        let wanted =
            wanted.ok_or_else(|| Problem::invalid("write label as KEY=VALUE,KEY=VALUE"))?;
        Ok(move |labels: &Labels| {
            wanted.iter().all(|(key, value)| labels.get(*key).is_some_and(|has| has == value))
        })
    }
}

/// Part of a list. In JSON the items stand under the list's own name, such as `hosts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<String>,
    /// The first 100 hosts that have not answered since the ledger started, and may know of more.
    pub awaited: Vec<String>,
}

#[async_trait]
pub trait FleetService:
    GuestService
    + RolloutService
    + RebalanceService
    + EventService
    + TakeoverService
    + crate::MaintenanceService
{
    async fn census(&self) -> Result<Census>;

    async fn create_guest(&self, guest: NewGuest) -> Result<Guest>;
    /// Starts a new guest from a snapshot, on the host that keeps it.
    async fn restore_guest(
        &self,
        snapshot: &str,
        name: String,
        state: Option<GuestState>,
        request_id: String,
    ) -> Result<Guest>;
    /// `guest` is a name or an id.
    async fn recover_guest(&self, guest: &str, order: Recover) -> Result<Guest>;
    async fn change_guest(&self, guest: &str, change: GuestChange) -> Result<Guest>;
    async fn guests(&self, filter: Filter) -> Result<Page<GuestSummary>>;

    async fn migrate(&self, migration: NewMigration) -> Result<Migration>;
    async fn migration(&self, id: &str) -> Result<Migration>;
    async fn cancel_migration(&self, id: &str) -> Result<Migration>;
    async fn migrations(&self, filter: Filter) -> Result<Page<Migration>>;

    /// `caller` is the name of the token, which owns the drain's cordons.
    async fn start_drain(&self, drain: NewDrain, caller: &str) -> Result<Drain>;
    async fn drain(&self, id: &str) -> Result<Drain>;
    async fn cancel_drain(&self, id: &str) -> Result<Drain>;
    async fn drains(&self, filter: Filter) -> Result<Page<Drain>>;

    async fn hosts(&self, filter: Filter) -> Result<Page<Host>>;
    async fn cordon(&self, host: &str, new: NewCordon, caller: &str) -> Result<Cordoned>;
    async fn uncordon(&self, host: &str, which: Uncordon, caller: &str) -> Result<Host>;
    async fn host(&self, host: &str) -> Result<Host>;
    /// Its own HTTPS address, as last known. It needs no ledger.
    fn api_of(&self, host: &str) -> Result<String>;
    async fn change_host(&self, host: &str, change: HostChange) -> Result<Host>;
    async fn retire(&self, host: &str, request_id: &str) -> Result<Retirement> {
        self.retire_with(host, request_id, false).await
    }
    /// See [`Retire`](crate::Retire).
    async fn retire_with(
        &self,
        host: &str,
        request_id: &str,
        has_been_off: bool,
    ) -> Result<Retirement>;
    async fn excuse(&self, host: &str, request_id: &str) -> Result<Host>;
    async fn fence(&self, host: &str, order: crate::FenceHost) -> Result<Host>;
    async fn fence_rack(&self, rack: &str, order: crate::FenceRack) -> Result<crate::FencedRack>;
    /// Ends a retirement, and revokes the id of the retired machine's `certificates`. It is refused
    /// if that is revoked already.
    async fn reinstate(&self, host: &str, certificates: &str) -> Result<()>;
    /// Returns false if `reinstate` has revoked them, and so has let another machine in.
    async fn revoke_certificates(&self, host: &str, certificates: &str) -> Result<bool>;
    async fn host_stats(&self, host: &str) -> Result<HostStats>;

    async fn change_rack(&self, rack: &str, change: RackChange) -> Result<Rack>;
    async fn racks(&self) -> Result<RackList>;
    async fn disks(&self, filter: Filter) -> Result<crate::DiskList>;
    async fn delete_disks(&self, id: &str, removal: crate::DiskRemoval) -> Result<()>;
    async fn store_image(&self, host: &str, piece: ImagePiece) -> Result<Uploaded>;

    async fn snapshots(&self, filter: Filter) -> Result<SnapshotList>;
    async fn snapshot(&self, id: &str) -> Result<Snapshot>;
    async fn delete_snapshot(&self, id: &str) -> Result<()>;

    /// Returns the record that has the token's id, which for a repeat is the earlier one.
    async fn record_token(&self, token: Token, ttl_s: Option<u64>) -> Result<Token>;
    /// The token need not be on record: the ledger may have lost it, or never had it.
    async fn revoke_token(&self, id: &str) -> Result<Token>;
    async fn tokens(&self) -> Result<Vec<Token>>;
}
