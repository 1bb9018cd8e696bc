//! The client: one method for each route.

mod backlog;
mod backups;
mod disks;
mod events;
mod failover;
mod fencing;
mod homes;
mod keys;
mod link;
mod maintenance;
mod pause;
mod placement;
mod rebalances;
mod rollouts;
mod server;
mod takeover;
mod withdrawal;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stillpoint_api::{
    Census, Checksums, Cordoned, Drain, Event, Filter, Guest, GuestSummary, HandoffList, Host,
    HostStats, Migration, NewCordon, NewDrain, NewGuest, NewMigration, NewSnapshot, Page, Problem,
    Recover, Recovered, Result, Retire, Retirement, Snapshot, SnapshotList, Token, Uncordon,
};
use stillpoint_handoff::GuestId;

use self::failover::Servers;
pub use self::failover::weightier;
pub use self::homes::Direct;
use self::server::{Call, Pace};
pub use self::withdrawal::{Owed, Unconfirmed, proves_no_hold};
use self::withdrawal::{Withdrawal, Withdrawals};
use crate::*;

const STALL_LIMIT: Duration = Duration::from_secs(30);

/// How a client finds its cluster. A lab's `lab.json` is such a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientConfig {
    /// The controllers' URLs, or one host's.
    pub api: Vec<String>,
    /// The cluster's certificate authority, or two while it is rotated. No other is trusted.
    pub ca: PathBuf,
    pub token: String,
}

impl ClientConfig {
    /// Reads a JSON file, in which `ca` may be relative to the file.
    pub fn load(path: &Path) -> Result<Self> {
        let refuse = |cause: &dyn std::fmt::Display| {
            Problem::invalid(format!("cannot read the config file {}: {cause}", path.display()))
        };
        let text = std::fs::read_to_string(path).map_err(|cause| refuse(&cause))?;
        let mut config: Self =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|e| refuse(&e))?;
        config.ca = path.parent().unwrap_or(path).join(config.ca);
        Ok(config)
    }
}

/// Calls a cluster. Clones share their connections.
///
/// Calls are spread over the servers, and one that fails or finds its server silent goes to the
/// next under the same request id. A command is answered within 2 s, whatever the servers do.
#[derive(Clone)]
pub struct Client {
    servers: Arc<Servers>,
    withdrawals: Arc<Withdrawals>,
}

pub type Download = BoxStream<'static, Result<Bytes>>;

/// `/v1/{collection}/{name}{rest}`, in which the name stays one segment whatever it holds.
fn list_path(collection: &str, filter: &Filter) -> Result<String> {
    let query = serde_urlencoded::to_string(filter).map_err(Problem::invalid)?;
    Ok(format!("/v1/{collection}?{query}"))
}

fn path(collection: &str, name: &str, rest: &str) -> String {
    format!("/v1/{collection}/{}{rest}", segment(name))
}

fn segment(name: &str) -> impl std::fmt::Display {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(name, RESERVED)
}

fn stamp(request_id: &mut Option<String>) -> String {
    request_id.get_or_insert_with(new_request_id).clone()
}

/// Returns whether the caller had chosen no id.
fn stamp_command(request_id: &mut Option<String>) -> bool {
    let is_own = request_id.is_none();
    request_id.get_or_insert_with(new_automatic_id);
    is_own
}

impl Client {
    /// Connects to nothing yet. Proxy settings in the environment are ignored.
    pub fn new(config: &ClientConfig) -> Result<Self> {
        Self::going(Direct::default(), config)
    }

    pub fn going(direct: Direct, config: &ClientConfig) -> Result<Self> {
        let servers = Arc::new(Servers::new(config, direct)?);
        Ok(Self { withdrawals: Arc::new(Withdrawals::new(servers.clone())), servers })
    }

    /// Succeeds once a server has shown a certificate of the cluster. It sends no request.
    pub async fn connect(&self) -> Result<()> {
        self.servers.race(Pace::Ordinary, |server, _| server.connect()).await
    }

    async fn get<T: DeserializeOwned>(&self, pace: Pace, path: String) -> Result<T> {
        self.servers.call(&Call::bare(Method::GET, pace, path)).await
    }

    async fn command<T: DeserializeOwned>(
        &self,
        guest: &str,
        verb: &str,
        has_own_id: bool,
        body: &impl Serialize,
    ) -> Result<T> {
        let under_way = self.servers.traffic.enter(guest.into());
        let mut call = Call::post(Pace::Command, path("guests", guest, verb), body);
        call.has_own_id = has_own_id;
        let outcome = match self.servers.call(&call).await {
            Err(left) if left.code == stillpoint_api::Code::NotHere => {
                self.servers.homes.follow(&call, left).await
            }
            outcome => outcome,
        };
        under_way.finish(&outcome);
        outcome
    }

    async fn post<T: DeserializeOwned>(
        &self,
        pace: Pace,
        path: String,
        body: &impl Serialize,
    ) -> Result<T> {
        self.servers.call(&Call::post(pace, path, body)).await
    }

    async fn post_once<T: DeserializeOwned>(&self, path: String) -> Result<T> {
        self.post(Pace::Ordinary, path, &Once { request_id: Some(new_request_id()) }).await
    }

    async fn delete(&self, path: String) -> Result<()> {
        let call = Call::bare(Method::DELETE, Pace::Ordinary, path);
        self.servers.delete(&call).await
    }

    async fn list<L: DeserializeOwned + Into<Page<T>>, T>(
        &self,
        collection: &str,
        filter: &Filter,
    ) -> Result<Page<T>> {
        self.get::<L>(Pace::Ordinary, list_path(collection, filter)?).await.map(L::into)
    }

    pub async fn census(&self) -> Result<Census> {
        self.get(Pace::Ordinary, "/v1/census".into()).await
    }

    /// Returns once the guest's memory is filled.
    pub async fn create_guest(&self, mut guest: NewGuest) -> Result<Guest> {
        stamp(&mut guest.request_id);
        self.post(Pace::Lengthy, "/v1/guests".into(), &guest).await
    }

    pub async fn create_token(&self, mut token: NewToken) -> Result<IssuedToken> {
        stamp(&mut token.request_id);
        self.post(Pace::Ordinary, "/v1/tokens".into(), &token).await
    }

    pub async fn tokens(&self) -> Result<Vec<Token>> {
        Ok(self.token_list().await?.tokens)
    }

    /// The same, with the hosts that may yet bring more.
    pub async fn token_list(&self) -> Result<TokenList> {
        self.get(Pace::Ordinary, "/v1/tokens".into()).await
    }

    pub async fn own_token(&self) -> Result<Token> {
        self.get(Pace::Ordinary, "/v1/tokens/self".into()).await
    }

    pub async fn revoke_token(&self, id: &str) -> Result<Token> {
        self.post_once(path("tokens", id, "/revoke")).await
    }

    pub async fn invite(&self, host: &str, mut invite: Invite) -> Result<Invitation> {
        stamp(&mut invite.request_id);
        self.post(Pace::Ordinary, path("hosts", host, "/invite"), &invite).await
    }

    /// The client's token must be an invitation.
    pub async fn join(&self, public_key: String) -> Result<Joined> {
        self.post(Pace::Ordinary, "/v1/join".into(), &Join { public_key, request_id: None }).await
    }

    pub async fn guests(&self, filter: Filter) -> Result<Page<GuestSummary>> {
        self.list::<GuestList, _>("guests", &filter).await
    }

    pub async fn guest(&self, guest: &str) -> Result<Guest> {
        self.get(Pace::Ordinary, path("guests", guest, "")).await
    }

    pub async fn delete_guest(&self, guest: &str) -> Result<()> {
        // By id, so that a try which is served late cannot hit a guest that has since taken the name.
        let id = match guest.parse::<GuestId>() {
            Ok(id) => id.to_string(),
            Err(_) => self.id_of(guest).await?,
        };
        self.delete(path("guests", &id, "")).await
    }

    async fn id_of(&self, name: &str) -> Result<String> {
        let problem = match self.guest(name).await {
            Err(problem) if problem.retryable => problem,
            shown => return Ok(shown?.id),
        };
        // A guest that hangs cannot be shown, but the ledger lists it.
        let listed = self.guests(Filter { guest: Some(name.into()), ..Filter::default() }).await;
        match listed.as_ref().map(|page| page.items.as_slice()) {
            Ok([only]) if !only.lost => Ok(only.id.clone()),
            _ => Err(problem),
        }
    }

    pub async fn history(&self, guest: &str) -> Result<Vec<Event>> {
        Ok(self.get::<History>(Pace::Ordinary, path("guests", guest, "/history")).await?.events)
    }

    pub async fn checksum(&self, guest: &str) -> Result<Checksums> {
        self.get(Pace::Lengthy, path("guests", guest, "/checksum")).await
    }

    /// What the guest has measured of itself.
    pub async fn meter<T: DeserializeOwned>(&self, guest: &str) -> Result<T> {
        self.get(Pace::Ordinary, path("guests", guest, "/meter")).await
    }

    /// Reads the meter and starts it again.
    pub async fn restart_meter<T: DeserializeOwned>(&self, guest: &str) -> Result<T> {
        self.restart_meter_under(guest, &new_request_id()).await
    }

    /// The same. A repeat under this id gets the same reading, and starts nothing.
    pub async fn restart_meter_under<T: DeserializeOwned>(
        &self,
        guest: &str,
        request_id: &str,
    ) -> Result<T> {
        let once = Once { request_id: Some(request_id.into()) };
        self.post(Pace::Ordinary, path("guests", guest, "/meter/restart"), &once).await
    }

    /// If the outcome is unknown, or this future is dropped, what this call may have done is
    /// withdrawn in the background: see [`Client::withdrawn`]. Under a request id of your own it
    /// can be made again at any time: it then succeeds only with a hold in force, and never ends
    /// one that an earlier call was given. While this process, the guest or the way to all guests
    /// is behind with many commands, it is refused unsent.
    pub async fn pause(&self, guest: &str, pause: Pause) -> Result<Paused> {
        Ok(self.pause_with_tries(guest, pause).await?.0)
    }

    /// The same, with the tries that took the hold. [`Client::take_over`] withdraws them, which is
    /// all that a token can still do once it has expired or been revoked.
    pub async fn pause_with_tries(&self, guest: &str, pause: Pause) -> Result<(Paused, Owed)> {
        // A caller that retries at once must not keep its thread from the commands that are behind.
        tokio::task::consume_budget().await;
        self.servers.backlog.check()?;
        self.servers.traffic.check_pause(&guest.into()).map_err(|refusal| Problem {
            detail: format!("in this client, {}", refusal.detail),
            ..refusal
        })?;
        self.send_pause(guest, pause).await
    }

    /// Returns once no withdrawal is under way, which takes as long as a guest stays out of reach.
    /// It names the pauses whose withdrawal was refused, and that may so have left a hold.
    pub async fn withdrawn(&self) -> Vec<Unconfirmed> {
        self.withdrawals.none_under_way().await;
        self.withdrawals.take_unconfirmed()
    }

    /// The same, but after `limit` it also names those still under way.
    pub async fn withdrawn_within(&self, limit: Duration) -> Vec<Unconfirmed> {
        _ = tokio::time::timeout(limit, self.withdrawals.none_under_way()).await;
        self.withdrawals.take_unconfirmed()
    }

    /// The withdrawals under way and the latest that were refused, for a process that ends.
    pub fn owed(&self) -> Owed {
        self.withdrawals.owed()
    }

    /// Keeps the connections that commands have used, however long they are idle. After a rotation
    /// of the keys, a client with the old authority can make no new one to withdraw its pause.
    pub async fn keep_connections(&self) -> std::convert::Infallible {
        self.servers.keep_connections().await
    }

    /// Goes on with the withdrawals of another client of the same token.
    pub fn take_over(&self, owed: Owed) {
        self.withdrawals.take_over(owed);
    }

    /// Ends a hold in the background, as that of a failed pause is ended.
    pub fn withdraw(&self, paused: &Paused) {
        let withdrawal = Withdrawal::new(paused.request_id.clone(), None);
        self.withdrawals.send(&paused.guest_id, withdrawal);
    }

    pub async fn renew(&self, guest: &str, mut renew: Renew) -> Result<Accepted> {
        let is_own = stamp_command(&mut renew.request_id);
        self.command(guest, "/renew", is_own, &renew).await
    }

    pub async fn resume(&self, guest: &str, mut resume: Resume) -> Result<Released> {
        stamp(&mut resume.request_id);
        self.command(guest, "/resume", false, &resume).await
    }

    pub async fn suspend(&self, guest: &str, mut suspend: Plain) -> Result<Accepted> {
        let is_own = stamp_command(&mut suspend.request_id);
        self.command(guest, "/suspend", is_own, &suspend).await
    }

    pub async fn wake(&self, guest: &str, mut wake: Wake) -> Result<Released> {
        stamp(&mut wake.request_id);
        self.command(guest, "/wake", false, &wake).await
    }

    pub async fn reboot(&self, guest: &str, mut reboot: Plain) -> Result<Accepted> {
        let is_own = stamp_command(&mut reboot.request_id);
        self.command(guest, "/reboot", is_own, &reboot).await
    }

    /// Returns before the guest is off.
    pub async fn shut_down(&self, guest: &str, mut shutdown: crate::Shutdown) -> Result<Accepted> {
        let is_own = stamp_command(&mut shutdown.request_id);
        self.command(guest, "/shutdown", is_own, &shutdown).await
    }

    pub async fn start(&self, guest: &str, mut start: crate::Start) -> Result<Accepted> {
        let is_own = stamp_command(&mut start.request_id);
        self.command(guest, "/start", is_own, &start).await
    }

    pub async fn console(
        &self,
        guest: &str,
        mut call: stillpoint_api::ConsoleCall,
    ) -> Result<stillpoint_api::ConsoleOutput> {
        stamp(&mut call.request_id);
        self.post(Pace::Ordinary, path("guests", guest, "/console"), &call).await
    }

    /// Returns once the file is safe on disk.
    pub async fn take_snapshot(
        &self,
        guest: &str,
        new: impl Into<NewSnapshot>,
    ) -> Result<Snapshot> {
        let mut new = new.into();
        stamp(&mut new.request_id);
        self.post(Pace::Lengthy, path("guests", guest, "/snapshots"), &new).await
    }

    /// Brings a lost guest back from its saved copy.
    pub async fn recover(&self, guest: &str, mut order: Recover) -> Result<Recovered> {
        stamp(&mut order.request_id);
        self.post(Pace::Lengthy, path("guests", guest, "/recover"), &order).await
    }

    pub async fn snapshots(&self, filter: Filter) -> Result<SnapshotList> {
        self.get(Pace::Ordinary, list_path("snapshots", &filter)?).await
    }

    pub async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        self.get(Pace::Lengthy, path("snapshots", id, "")).await
    }

    /// The snapshot's file, as it arrives.
    pub async fn snapshot_file(&self, id: &str) -> Result<Download> {
        self.download(Pace::File, path("snapshots", id, "/file")).await
    }

    /// The daemon's metrics, in Prometheus's text format.
    pub async fn metrics(&self) -> Result<Download> {
        self.download(Pace::Ordinary, "/metrics".into()).await
    }

    pub async fn snapshot_file_to_relay(&self, id: &str) -> Result<Download> {
        self.download(Pace::Relayed, path("snapshots", id, "/file")).await
    }

    async fn download(&self, pace: Pace, path: String) -> Result<Download> {
        let call = Call::bare(Method::GET, pace, path);
        let response = self.servers.open(&call).await?;
        let body = response.into_body().into_data_stream();
        let body =
            body.map_err(|cause| Problem::unreachable(format!("the file broke off: {cause}")));
        // Pings would not do: on a slow link their answers wait behind the file.
        let chunks = futures_util::stream::try_unfold(body, async |mut body| {
            let stalled = |_| Problem::unreachable(format!("the file stalled for {STALL_LIMIT:?}"));
            let chunk =
                tokio::time::timeout(STALL_LIMIT, body.try_next()).await.map_err(stalled)??;
            Ok(chunk.map(|chunk| (chunk, body)))
        });
        Ok(chunks.boxed())
    }

    pub async fn restore(&self, id: &str, mut restore: Restore) -> Result<Guest> {
        stamp(&mut restore.request_id);
        self.post(Pace::Lengthy, path("snapshots", id, "/restore"), &restore).await
    }

    pub async fn delete_snapshot(&self, id: &str) -> Result<()> {
        self.delete(path("snapshots", id, "")).await
    }

    pub async fn migrate(&self, mut migration: NewMigration) -> Result<Migration> {
        stamp(&mut migration.request_id);
        self.post(Pace::Ordinary, "/v1/migrations".into(), &migration).await
    }

    pub async fn migration(&self, id: &str) -> Result<Migration> {
        self.get(Pace::Ordinary, path("migrations", id, "")).await
    }

    pub async fn cancel_migration(&self, id: &str) -> Result<Migration> {
        self.post_once(path("migrations", id, "/cancel")).await
    }

    pub async fn migrations(&self, filter: Filter) -> Result<Page<Migration>> {
        self.list::<MigrationList, _>("migrations", &filter).await
    }

    pub async fn start_drain(&self, mut drain: NewDrain) -> Result<Drain> {
        stamp(&mut drain.request_id);
        self.post(takeover::pace_with(&drain.import), "/v1/drains".into(), &drain).await
    }

    pub async fn drain(&self, id: &str) -> Result<Drain> {
        self.get(Pace::Ordinary, path("drains", id, "")).await
    }

    pub async fn cancel_drain(&self, id: &str) -> Result<Drain> {
        self.post_once(path("drains", id, "/cancel")).await
    }

    pub async fn drains(&self, filter: Filter) -> Result<Page<Drain>> {
        self.list::<DrainList, _>("drains", &filter).await
    }

    pub async fn hosts(&self, filter: Filter) -> Result<Page<Host>> {
        self.list::<HostList, _>("hosts", &filter).await
    }

    pub async fn cordon(&self, host: &str) -> Result<Cordoned> {
        self.cordon_with(host, NewCordon::default()).await
    }

    pub async fn cordon_with(&self, host: &str, mut new: NewCordon) -> Result<Cordoned> {
        stamp(&mut new.request_id);
        self.post(Pace::Ordinary, path("hosts", host, "/cordon"), &new).await
    }

    /// Ends the caller's own cordons.
    pub async fn uncordon(&self, host: &str) -> Result<Host> {
        self.uncordon_with(host, Uncordon::default()).await
    }

    pub async fn uncordon_with(&self, host: &str, mut which: Uncordon) -> Result<Host> {
        stamp(&mut which.request_id);
        self.post(Pace::Ordinary, path("hosts", host, "/uncordon"), &which).await
    }

    pub async fn excuse(&self, host: &str, mut request_id: Option<String>) -> Result<Host> {
        stamp(&mut request_id);
        self.post(Pace::Ordinary, path("hosts", host, "/excuse"), &Once { request_id }).await
    }

    pub async fn retire(&self, host: &str) -> Result<Retirement> {
        self.retire_with(host, Retire::default()).await
    }

    pub async fn retire_with(&self, host: &str, mut order: Retire) -> Result<Retirement> {
        stamp(&mut order.request_id);
        self.post(Pace::Lengthy, path("hosts", host, "/retire"), &order).await
    }

    pub async fn certification(&self, host: &str) -> Result<Certification> {
        self.get(Pace::Ordinary, path("hosts", host, "/certificate")).await
    }

    pub async fn revoke_host(&self, host: &str, revoke: Revoke) -> Result<Certification> {
        self.post(Pace::Ordinary, path("hosts", host, "/revoke"), &revoke).await
    }

    /// Only a host serves it.
    pub async fn handoffs(&self) -> Result<HandoffList> {
        self.get(Pace::Ordinary, "/v1/handoffs".into()).await
    }

    pub async fn host_stats(&self, host: &str) -> Result<HostStats> {
        self.get(Pace::Ordinary, path("hosts", host, "/stats")).await
    }
}
