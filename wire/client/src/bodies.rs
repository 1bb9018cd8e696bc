//! The JSON bodies that only HTTP knows. The services' own types are in `stillpoint_api`.

use serde::{Deserialize, Serialize};
use stillpoint_api::{
    Drain, Event, GuestState, GuestSummary, Host, Labels, Limit, Migration, NewSnapshot, Page,
    Problem, Span, Token, check_name,
};
use utoipa::ToSchema;

use crate::access::{Claims, Scope};

/// The longest request id or holder, in bytes. Both travel with the guest in its final pause.
pub const MAX_LABEL_BYTES: usize = 128;

/// A request id that nobody else will choose.
pub fn new_request_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// For one call of a command whose caller chose no id.
pub fn new_automatic_id() -> String {
    stillpoint_runstate::automatic_id(rand::random())
}

/// Says that a command's automatic id was made for this very call. One that comes without it was
/// copied from a reply, perhaps long ago.
pub const OWN_ID: &str = "stillpoint-own-id";

/// In a withdrawal: the `receipt` of its pause. It is no key of the body, which 0.5.0 would refuse.
pub const RECEIPT: &str = "stillpoint-receipt";

/// In a controller's reply about a living guest: the URL of its host's own API.
pub const GUEST_HOST: &str = "stillpoint-host";
/// Stands for the URL while the controller cannot route the guest's calls for want of the ledger.
pub const UNKNOWN_HOST: &str = "unknown";

/// Defines a command's body, with the keys that make it safe to repeat.
macro_rules! command {
    ($(#[$meta:meta])* $name:ident { $($fields:tt)* }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $($fields)*
            /// A repeat under the same id gets the first answer. By default a new one is made.
            pub request_id: Option<String>,
            /// An epoch that the guest had reached before this request was first sent. With it, a
            /// repeat is refused as `too_old` even if the guest no longer recognises its id.
            pub seen_epoch: Option<u64>,
        }
    };
}

command! {
    /// Takes a hold.
    Pause {
        /// How long the hold lasts unless it is renewed: a duration, or `forever`.
        #[schema(value_type = String, example = "30s")]
        pub ttl: Limit<Span>,
        /// The caller's name for itself. By default, its token's name.
        pub holder: Option<String>,
        /// A new name for each try of the request, by which `resume` can withdraw that try alone.
        /// With it, a repeat whose hold has ended is refused. The Rust client sets it by itself.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub try_id: Option<String>,
    }
}

command! {
    /// Gives a hold a new time to live, counted from now.
    Renew {
        pub epoch: u64,
        #[schema(value_type = String, example = "30s")]
        pub ttl: Limit<Span>,
    }
}

command! {
    /// Ends one hold, named by either `epoch` or `pause_request_id`.
    #[derive(Default)]
    Resume {
        pub epoch: Option<u64>,
        /// Also cancels a pause that is still in transit.
        pub pause_request_id: Option<String>,
        /// With `pause_request_id`: withdraws only this try. The hold stays if another was granted it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub try_id: Option<String>,
        /// With `try_id`: the hold ends unless a later try was granted it. For a job that is done.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub with_earlier_tries: bool,
        /// The pause's `guest_id`, so that a guest which has since taken the name is left alone.
        pub guest_id: Option<String>,
    }
}

command! {
    /// Ends the suspension that is stamped with `epoch`.
    #[derive(Default)]
    Wake {
        pub epoch: u64,
    }
}

command! {
    /// The body of a command that takes no arguments.
    #[derive(Default)]
    Plain {}
}

impl Pause {
    pub fn lasting(ttl: Limit<Span>) -> Self {
        Self { ttl, holder: None, try_id: None, request_id: None, seen_epoch: None }
    }
}

impl Renew {
    pub fn new(epoch: u64, ttl: Limit<Span>) -> Self {
        Self { epoch, ttl, request_id: None, seen_epoch: None }
    }
}

impl Resume {
    /// Ends the hold that `paused` was granted.
    pub fn of(paused: &Paused) -> Self {
        Self { guest_id: Some(paused.guest_id.clone()), ..Self::at(paused.epoch) }
    }

    pub fn at(epoch: u64) -> Self {
        Self { epoch: Some(epoch), ..Self::default() }
    }
}

impl Wake {
    pub fn at(epoch: u64) -> Self {
        Self { epoch, ..Self::default() }
    }
}

/// The body of any other POST that takes no arguments.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Once {
    /// A repeat under the same id gets the first answer.
    pub request_id: Option<String>,
}

/// A hold is in force, and every vCPU is out of guest code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Paused {
    /// The hold's stamp.
    pub epoch: u64,
    pub guest_id: String,
    pub request_id: String,
    /// Whether this hold is the one that stopped the guest.
    pub was_executing: bool,
    /// For a hold that does not lapse: whether other hosts have a copy, so that no
    /// recovery undoes it. If not, it is in force all the same, and a repeat asks again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durable: Option<bool>,
}

/// The answer to a pause.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Granted {
    #[serde(flatten)]
    pub paused: Paused,
    /// For a pause with a `try_id`. In the header `Stillpoint-Receipt`, it lets the same token withdraw
    /// this try after the token has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

/// Presses a guest's power button.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Shutdown {
    /// How long the guest has to power off. The default is 2m.
    pub timeout: Option<Span>,
    /// Its power is then cut, even if it is held. Otherwise the shutdown is given up.
    pub force: bool,
    pub request_id: Option<String>,
    pub seen_epoch: Option<u64>,
}

impl Shutdown {
    pub fn timeout(&self) -> std::time::Duration {
        self.timeout.map_or(std::time::Duration::from_secs(120), |span| span.0)
    }
}

/// Boots a stopped guest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Start {
    /// A shutdown's. The start is refused if another shutdown, a start or a reboot has followed that.
    pub epoch: Option<u64>,
    pub request_id: Option<String>,
    pub seen_epoch: Option<u64>,
}

/// A renewal, suspension, reboot, shutdown or start was accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    /// The stamp of the hold, suspension or shutdown.
    pub epoch: u64,
    pub guest_id: String,
    pub request_id: String,
    /// For a suspension, a shutdown, or a hold that does not lapse: whether other hosts have a copy, so that no
    /// recovery undoes it. If not, it is in force all the same, and a repeat asks again.
    /// The other commands have it only if it is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durable: Option<bool>,
}

/// A hold or a suspension has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Released {
    pub state: GuestState,
    pub holds_left: u32,
    /// The guest's epoch afterwards.
    pub epoch: u64,
    pub guest_id: String,
    pub request_id: String,
    /// False if too few hosts know of the end, so that a recovery may bring the stop back. A repeat
    /// asks again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durable: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    /// The name or id that was given.
    pub deleted: String,
}

/// Starts a new guest from a snapshot, on the host that keeps it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    pub name: String,
    /// `running` by default.
    pub state: Option<GuestState>,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// The latest 64, oldest first.
    pub events: Vec<Event>,
}

/// The ledger keeps them with the token's scope.
const MAX_LABELS_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Who bears it. Tokens of one name own the same holds.
    pub name: String,
    pub scope: Scope,
    /// For the scope `console`: the guest, as calls will name it. It opens no later namesake.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guest: Option<String>,
    /// Confines it to the run state and snapshots of the guests that have all of these.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    /// By default it does not expire.
    pub ttl: Option<Span>,
    pub request_id: Option<String>,
}

impl NewToken {
    pub fn new(name: &str, scope: Scope) -> Self {
        Self {
            name: name.into(),
            scope,
            guest: None,
            labels: Labels::new(),
            ttl: None,
            request_id: None,
        }
    }

    pub fn claims(&self) -> Result<Claims, Problem> {
        check_name("token", &self.name)?;
        if self.scope == Scope::Join {
            return Err(Problem::invalid("scope is read, holds or admin, or patches or console"));
        } else if self.guest.is_some() != (self.scope == Scope::Console) {
            return Err(Problem::invalid(
                "a token of scope console names a guest, and no other does",
            ));
        }
        let is_id =
            |guest: &&String| guest.len() == 32 && guest.bytes().all(|it| it.is_ascii_hexdigit());
        self.guest.iter().filter(|it| !is_id(it)).try_for_each(|it| check_name("guest", it))?;
        let only = self.guest.as_ref().map(|guest| format!("/v1/guests/{guest}/console"));
        if matches!(self.scope, Scope::Patches | Scope::Console) && !self.labels.is_empty() {
            return Err(Problem::invalid("a token for patches or one console takes no labels"));
        }
        let is_odd = |it: char| it == ',' || it == '=' || it.is_control();
        let is_plain =
            |text: &String| !text.is_empty() && !text.contains(is_odd) && text.trim() == text;
        let written = crate::access::written(&self.labels);
        if !self.labels.iter().all(|(key, value)| is_plain(key) && is_plain(value))
            || written.len() + written.matches(['"', '\\']).count() > MAX_LABELS_BYTES
        {
            return Err(Problem::invalid(format!(
                "labels have a key and a value, with no comma, = or control character and no space around them, and {MAX_LABELS_BYTES} bytes in all as JSON"
            )));
        }
        let guest_id = self.guest.as_ref().filter(is_id).cloned();
        let claims = Claims {
            only,
            guest_id,
            ..Claims::new(&self.name, self.scope, self.ttl.map(|ttl| ttl.0))
        };
        Ok(claims.confined_to(self.labels.clone()))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    pub token: String,
    #[serde(flatten)]
    pub record: Token,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<Token>,
    /// Hosts that have not answered since the ledger started, so that the list may lack
    /// something. At most 100.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited: Vec<String>,
}

/// Defines the JSON form of a [`Page`], whose items stand under the list's own name.
macro_rules! lists {
    ($($name:ident { $key:ident: $item:ty })*) => {$(
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
        pub struct $name {
            pub $key: Vec<$item>,
            /// Pass this as `after` to get the next page. Null on the last page.
            pub next: Option<String>,
            /// Hosts that have not answered since the ledger started, so that the list may lack
            /// something. At most 100.
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            pub awaited: Vec<String>,
        }

        impl From<Page<$item>> for $name {
            fn from(page: Page<$item>) -> Self {
                Self { $key: page.items, next: page.next, awaited: page.awaited }
            }
        }

        impl From<$name> for Page<$item> {
            fn from(list: $name) -> Self {
                Self { items: list.$key, next: list.next, awaited: list.awaited }
            }
        }
    )*};
}

lists! {
    GuestList { guests: GuestSummary }
    HostList { hosts: Host }
    MigrationList { migrations: Migration }
    DrainList { drains: Drain }
    RolloutList { rollouts: stillpoint_api::Rollout }
    RebalanceList { rebalances: stillpoint_api::Rebalance }
}

/// Asks for an invitation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Invite {
    /// The host's IP addresses and DNS names. Other nodes dial the first.
    #[schema(min_items = 1, max_items = 8)]
    pub addresses: Vec<String>,
    /// How long the invitation lasts: an hour by default, 7 days at most.
    #[schema(value_type = Option<String>, example = "1h")]
    pub ttl: Option<Span>,
    /// Accepted as everywhere. A repeat gets an invitation with the same `id`.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Invitation {
    /// The bearer token for `POST /v1/join`.
    pub token: String,
    /// The token's id, by which it can be revoked.
    pub id: String,
    pub expires_in_s: u64,
    /// As a join gives it.
    #[serde(default)]
    pub cluster_id: Option<String>,
}

/// Asks for a host's certificate.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Join {
    /// A P-256 public key, in PEM.
    pub public_key: String,
    /// Accepted as everywhere. A repeat gets an equivalent certificate.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Joined {
    pub name: String,
    /// Sixteen hex digits, which outlive the authority's certificate.
    pub cluster_id: String,
    pub addresses: Vec<String>,
    /// In PEM.
    pub certificate: String,
    /// The bytes of the Ed25519 public key that checks this cluster's tokens.
    pub token_key: Vec<u8>,
    /// The public keys that the host is to trust, once they have been rotated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub keyring: Option<stillpoint_protocol::Keyring>,
    /// Where to report, each as `HOST:PORT`.
    pub controllers: Vec<String>,
}

/// Which of a host's certificates the cluster honours.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Certification {
    pub host: String,
    /// What invitations yield now. All earlier generations are revoked.
    pub generation: u32,
}

/// Shuts out the certificates and invitations that a host has had so far.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    /// The host's generation now. A repeat therefore cannot hit the next.
    pub generation: u32,
    /// Also if no such host has ever reported, as one that has joined and was never started.
    #[serde(default)]
    pub unlisted: bool,
    pub request_id: Option<String>,
}

impl From<Once> for NewSnapshot {
    fn from(Once { request_id }: Once) -> Self {
        Self { request_id, max_hold: None }
    }
}
