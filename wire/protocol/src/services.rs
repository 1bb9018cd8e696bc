//! The calls that hosts and controllers serve. All but `prepare` and `send` are safe to repeat.
//!
//! Adjacent releases work together. A node skips the fields and arguments that it does not know, and
//! refuses such a call by name. So a new field has a default, a new argument is an `Option`, nothing
//! is renamed, and the caller of a new call copes with its refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use stillpoint_api::{
    Checksums, CommandCall, Event, Guest, HostStats, NewGuest, Problem, Progress, Result, Snapshot,
};
use stillpoint_handoff::disks::Claim;
use stillpoint_handoff::restart::Pass;
use stillpoint_handoff::{AttemptId, GuestId, Incarnation, Side};
use stillpoint_runstate::{Answer, DeliveryId, Request, Stops};

use crate::*;

/// Who is calling, and for how long it waits.
#[derive(Clone, Debug)]
pub struct Context {
    pub from: Identity,
    pub budget: Duration,
    /// The client for whom it calls.
    pub bearer: Option<stillpoint_api::Bearer>,
}

/// An instant on the clock of one run of a host's daemon.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostTime {
    pub boot: u64,
    pub since_start: Duration,
}

fn encode(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("messages have only string keys").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(bytes)
}

/// From one list of calls, defines the serving trait, the client and the dispatcher.
macro_rules! service {
    ($service:ident, $client:ident, $call:ident, $serve:ident {$(
        $(#[$doc:meta])*
        fn $method:ident($($argument:ident: $type:ty),*) -> $reply:ty;
    )*}) => {
        #[async_trait]
        #[allow(clippy::too_many_arguments)]
        pub trait $service: Send + Sync {$(
            $(#[$doc])*
            async fn $method(&self, context: Context, $($argument: $type),*) -> Result<$reply>;
        )*}

        #[derive(Serialize, Deserialize)]
        #[allow(non_camel_case_types, clippy::large_enum_variant)]
        enum $call {$(
            $method {
                $($argument: $type,)*
                #[serde(default, skip_serializing_if = "Option::is_none")]
                bearer: Option<stillpoint_api::Bearer>,
            },
        )*}

        #[derive(Clone, Copy)]
        pub struct $client<'a> {
            pub network: &'a dyn Network,
            pub peer: &'a Peer,
            pub budget: Duration,
        }

        #[allow(clippy::too_many_arguments)]
        impl $client<'_> {$(
            $(#[$doc])*
            pub async fn $method(self, $($argument: $type),*) -> Result<$reply> {
                let request = encode(&$call::$method { $($argument,)* bearer: current_bearer() });
                let reply = self.network.call(self.peer, request, self.budget).await?;
                decode(&reply).map_err(|cause| {
                    Problem::unreachable(format!("{} sent a malformed reply: {cause}", self.peer.address))
                })?
            }
        )*}

        pub async fn $serve(service: &dyn $service, context: Context, request: &[u8]) -> Bytes {
            match decode(request) {
                $(Ok($call::$method { $($argument,)* bearer }) => {
                    encode(&service.$method(Context { bearer, ..context }, $($argument),*).await)
                })*
                Err(cause) => refuse_unread(request, &[$(stringify!($method)),*], cause),
            }
        }
    };
}

fn refuse_unread(request: &[u8], known: &[&str], cause: serde_json::Error) -> Bytes {
    let names = decode::<BTreeMap<String, IgnoredAny>>(request).unwrap_or_default();
    refusal(Problem::invalid(match names.keys().find(|name| !known.contains(&name.as_str())) {
        Some(name) => format!("release {} has no call {name:?}", env!("CARGO_PKG_VERSION")),
        None => format!("malformed call: {cause}"),
    }))
}

/// The reply that refuses any call.
pub fn refusal(problem: Problem) -> Bytes {
    encode(&Err::<(), _>(problem))
}

service!(HostService, HostClient, HostCall, serve_host {
    /// Returns once the guest's memory is filled. A repeat waits for the same guest. It is
    /// `too_late` unless `auditor` is still the host's, since a later ledger would not know of it,
    /// and likewise once it `lapses`.
    /// The guest gets the files of the lost one that it `replaces`, whatever that has written to them.
    fn create(id: GuestId, guest: NewGuest, first_epoch: u64, auditor: Option<Incarnation>, replaces: Option<GuestId>, lapses: Option<HostTime>, stops: Option<Stops>) -> Guest;
    fn time() -> HostTime;
    /// The last `auditor` that an inventory has named to this run of the daemon, or the default.
    fn auditor() -> Incarnation;

    /// This and the next six wait briefly for a guest that is switching over. For one that has
    /// left they answer `not_here`, with `moved_to` if the host still knows.
    fn show(guest: GuestId) -> Guest;
    fn history(guest: GuestId) -> Vec<Event>;
    fn command(guest: GuestId, request: Request) -> Answer;
    fn delete(guest: GuestId, cause: Option<stillpoint_api::Cause>) -> ();
    fn checksum(guest: GuestId) -> Checksums;
    /// Gives a stopped VM the edition after its own.
    fn redefine(guest: GuestFacts) -> ();
    fn console(guest: GuestId, call: stillpoint_api::ConsoleCall) -> stillpoint_api::ConsoleOutput;
    fn meter(guest: GuestId, restart: Option<String>) -> serde_json::Value;
    /// Returns once the file is safe on disk.
    fn take_snapshot(guest: GuestId, current: SnapshotTry, cause: Option<stillpoint_api::Cause>) -> SnapshotTaken;

    fn backup(guest: GuestId, call: stillpoint_api::BackupCall, cause: Option<stillpoint_api::Cause>) -> stillpoint_api::Backup;
    fn store_image(piece: stillpoint_api::ImagePiece) -> stillpoint_api::Uploaded;

    /// At most `limit` of those whose ids follow `after`. `guest` is a name or an id.
    fn snapshots(after: Option<String>, limit: u64, guest: Option<String>) -> SnapshotBatch;
    /// Waits for one that is still being written.
    fn snapshot(id: String) -> Snapshot;
    fn delete_snapshot(id: String, cause: Option<stillpoint_api::Cause>) -> ();
    /// The snapshot's guest has heard that it was taken, so a deletion need not tell it.
    fn note_closed(id: String) -> ();

    /// Any process of a guest that is `named` so counts as this one's. The `fruitless` attempts
    /// neither moved the guest nor left a copy of it.
    fn traces(guest: GuestId, named: Option<String>, fruitless: Option<Vec<AttemptId>>) -> Traces;
    /// Since 0.6.0.
    fn acquaintances() -> crate::Acquaintances;
    /// Tells the keeper of a saved copy which host may claim and read it.
    fn lend_rescue(recovery: Recovery) -> ();
    /// Returns once the guest runs here, and its saved copy is used up.
    fn recover(recovery: Recovery, stops: Option<Stops>, pass: Option<Pass>) -> Guest;
    /// Lets one order start the guest here, within a few seconds. The next pass voids it, and so do
    /// `traces` and an inventory with an `auditor`.
    fn pass(guest: GuestId) -> Pass;
    /// Returns once the guest is here.
    fn restart(order: RestartOrder) -> ();
    /// See [`Network::knock`].
    fn knock(address: String) -> bool;
    /// Asks a controller that the caller cannot reach what it has heard of `host`.
    fn relay_signs_of_life(controller: String, host: String) -> SignsOfLife;
    /// The guest's saved copies of lower generations become ordinary snapshots.
    fn outdate_rescues(guest: GuestId, below: u64) -> ();

    /// Names this run of the daemon.
    fn boot() -> u64;
    /// The addresses of the latest few that it has heard to be alive.
    fn controllers() -> Vec<String>;
    /// Makes the destination's empty copy, after the attempt is recorded; on any failure the attempt
    /// is aborted. Only the run of the daemon that the record names takes it.
    fn prepare(plan: Plan, mandate: Mandate, boot: u64) -> ();
    /// Starts the source's copy, and returns at once. Sent once, after `prepare` has succeeded; on
    /// any failure the attempt is aborted.
    fn send(plan: Plan, mandate: Mandate) -> ();
    /// Lowers the rate of the source's copy. It is `not_found` before and after the copy.
    fn slow_down(attempt: AttemptId, bytes_s: u64) -> ();
    /// False if the source has yet to ask for clearance. It is `not_found` before and after its part.
    fn may_be_cleared(attempt: AttemptId) -> bool;
    /// The source's figures so far.
    fn progress(attempt: AttemptId) -> Progress;
    /// Passes on the other host's word, and asks for this one's. With `call_off` it ends the attempt
    /// if that is still its to do, and with `pledge` too it pledges the outcome if it can. It answers
    /// `unreachable` while it cannot tell what it has.
    fn question(
        attempt: Attempt, side: Side, heard: Option<Statement>, call_off: bool, pledge: Option<bool>
    ) -> Report;

    /// Everything on the host, now. A copy that exists before this call is received and after it
    /// is answered is in the reply. Guests that are `barred`, and not in it, can no longer be created.
    /// A ledger names itself as `auditor` until it has filed this run of the daemon.
    fn inventory(with_graves: bool, barred: Vec<GuestId>, auditor: Option<Incarnation>) -> Inventory;
    /// Changes and reads the host's part of the signed record.
    fn exchange(offer: record::Offer) -> record::Holdings;
    /// The ledger has noted the ends of these guests: deletions, unless they are among the `deaths`. The
    /// `superseded` deletions ended only a copy from before a recovery, and say nothing of the guest.
    /// This call may be late, so it has the generations that the inventory gave.
    fn forget_deleted(
        guests: Vec<GuestId>, superseded: Option<Vec<GuestId>>,
        deaths: Option<Vec<(GuestId, u64)>>, deleted_at: Option<Vec<(GuestId, u64)>>
    ) -> ();
    /// Refuses a token that the host knows to be revoked.
    fn judge(token: Option<String>) -> ();
    fn stats() -> HostStats;
    /// Looks at these VMs' files and bridges, and changes nothing. It leaves out those that it has no time for.
    fn inspect(guests: Vec<GuestFacts>) -> Vec<(GuestId, Inspection)>;
    /// The places of each of `paths` and each of `others` that lead to one file there.
    fn same_files(paths: Vec<String>, others: Vec<String>) -> Vec<(usize, usize)>;
    /// The identities to which each of these shared images answers there.
    fn identify_images(paths: Vec<String>) -> Vec<Vec<String>>;
    /// Says what it has of a VM's local disks, once it has done what it can of the `order`.
    fn disks(set: DiskSet, order: DiskOrder) -> DiskAnswer;
    fn look_at_base(path: String) -> Option<BaseReport>;
    /// Only if a move has brought it, it is unchanged, and no VM there has it.
    fn remove_base(base: BaseReport) -> ();
    /// For a guest that stays through a patch. `known` is the stamp of the rollout's shutdown.
    fn stay(guest: GuestId, known: Option<u64>, order: StayOrder) -> StayReport;
    /// What a reboot would end there, besides guests.
    fn reboot_obstacle() -> Option<String>;
    /// Tries its QEMU and starts a process, and then gives its daemon's boot and its facts. That
    /// takes up to seconds. 0.5.1 has no such call.
    fn examine() -> (u64, HostFacts);

    /// What libvirt's domain of this name would become, or else each that runs, with a digest of that.
    fn domains(name: Option<String>, terms: stillpoint_api::ImportTerms) -> Vec<(stillpoint_api::Import, u64)>;
    /// Like `create`, but the guest takes the place of a running domain. A definite error leaves
    /// that with libvirt.
    fn import(id: GuestId, guest: NewGuest, domain: stillpoint_api::LiveDomain, first_epoch: u64, auditor: Incarnation, lapses: HostTime, stops: Option<Stops>, cause: Option<stillpoint_api::Cause>) -> Guest;
    /// Returns once libvirt has the guest.
    fn export(guest: GuestFacts, autostart: bool, dry_run: bool, cause: Option<stillpoint_api::Cause>) -> stillpoint_api::Export;
});

service!(ControllerService, ControllerClient, ControllerCall, serve_controller {
    /// A retired host is refused this and every other call but the next with `forbidden`.
    fn heartbeat(beat: Heartbeat) -> Pulse;
    /// Those of a host's copies that it must pause. A controller may ask on the host's behalf.
    fn strays(host: String, facts: HostFacts, copies: Vec<CopyReport>) -> Vec<Stray>;
    /// What this one hears of `host`. It needs no ledger. For a controller, it also calls the host at
    /// these `addresses`, and with `ask_others` adds the answers of all controllers that it knows.
    fn signs_of_life(host: String, addresses: Vec<String>, ask_others: bool) -> SignsOfLife;
    /// For controllers: see [`Network::knock`].
    fn knock(address: String) -> bool;
    /// For controllers: has this one's hosts knock there, and listens. Returns any sign of life.
    fn search(wanted: crate::Wanted) -> Option<String>;
    /// A machine has answered the caller at an address that is `sought`.
    fn reached(address: String) -> ();
    /// For controllers: the controller of the boot `by` has recorded a cut in that era, and is about
    /// to send it. False if this one is in another era.
    fn witness_cut(host: String, by: u64, era: stillpoint_handoff::Era, number: Option<u64>) -> bool;
    /// For controllers: that one's cuts of the host have ended, `up_to` this number.
    fn cut_has_ended(host: String, by: u64, up_to: u64) -> ();
    /// For controllers: those of `hosts` whose heartbeats say that they have stored this list.
    fn with_revocations(digest: u64, hosts: Vec<String>) -> Vec<String>;
    /// For controllers: the rank of the host's entry, which a retirement raises, and whether it is current.
    fn rank(host: String) -> (u64, bool);
    /// For controllers that have not read the ledger: the guest of this name or id, and its host.
    fn locate(guest: String) -> (GuestId, Peer);
    /// Lets the source take its final pause. A refusal that is not retryable ends the attempt.
    fn clear(attempt: Attempt) -> ();
    /// Records the caller's word. An attempt that the ledger lacks must come `signed`.
    fn report(attempt: Attempt, signed: Option<Signed<Attempt>>, report: Report) -> ();
    /// Carries the caller's word to the other host, and brings back that one's.
    fn relay(attempt: Attempt, statement: Statement) -> Report;
    /// Those of these attempts whose marks nobody needs any more.
    fn settled(attempts: Vec<AttemptId>) -> Vec<AttemptId>;
    /// Gives the guest, wherever it is, the [hold](Attempt::hold_for_lost_writes) of a move from
    /// the caller.
    fn hold_for_lost_writes(attempt: Attempt, signed: Option<Signed<Attempt>>) -> ();
    /// Carries a withdrawal after a guest that has left the caller.
    fn withdraw(guest: GuestId, request: Request) -> Answer;
    /// The same for a client's withdrawal, which may give the guest's name.
    fn withdraw_for_client(guest: String, call: CommandCall, delivery: Option<DeliveryId>) -> (String, Answer);
    /// The revocations that the caller may lack. It `has` all of those with these digests. A retired
    /// host may ask too.
    fn revocations(has: Vec<u64>, after: Option<String>) -> RevocationPage;
    /// The hosts to ask about these local disks, with the `other` one. None if their VM is deleted.
    fn find_disks(set: DiskSet, guest: String, other: Option<String>) -> Option<Vec<Peer>>;
    /// The identities of the disks that this edition of a VM has open on the caller.
    fn note_disk_ids(guest: GuestId, edition: u32, ids: std::collections::BTreeMap<String, String>) -> ();
    /// For a token that is confined to some.
    fn labels_of(guest: String) -> Option<stillpoint_api::Labelled>;
    /// Returns once the event log has it.
    fn log_power(request: PowerRequest, ago: Option<Duration>) -> ();
    /// The same for what the caller has done with snapshots and backups.
    fn log_event(event: Box<stillpoint_api::LogEvent>, ago: Duration) -> ();
    /// Deletes a guest that the caller has given to libvirt. False if it has since been started
    /// elsewhere, or another VM has its disks.
    fn let_go(guest: GuestFacts, generation: u64, cause: Option<stillpoint_api::Cause>) -> bool;
    /// Returns once the ledger knows which snapshots the caller has.
    fn note_snapshots() -> ();
    /// Drains the caller, whose machine is shutting down, unless something does already.
    fn drain_for_shutdown() -> ();
    /// Ends the cordon of such a drain, if the caller has one.
    fn end_shutdown() -> ();
    /// Asks about the guests, with their generations, and the hosts that copies of stops name.
    fn review_stops(guests: Vec<(GuestId, u64)>, hosts: BTreeSet<String>) -> StopsReview;
});

service!(PeerService, PeerClient, PeerCall, serve_peer {
    /// Fails unless the saved copy was lent for this recovery, and no other has claimed it since.
    fn claim_rescue(recovery: Recovery) -> ();
    /// Empty at the end of the file.
    fn read_rescue(guest: GuestId, offset: u64) -> Chunk;
    /// The recovery has started the guest.
    fn use_up_rescue(recovery: Recovery) -> ();
    /// Two hosts swap their claims on a VM's local disks. It waits for the end of a move.
    fn settle_disks(set: DiskSet, claim: Option<Claim>) -> DiskWord;
    /// Does nothing but open a connection. It fails unless this run of the daemon has lent the
    /// caller the saved copy of `borrowed`.
    fn greet(borrowed: Option<GuestId>) -> ();
    /// All that this host knows, or none if their digest is the one that the caller `has`.
    fn revoked_ids(has: u64) -> Vec<String>;
    /// Stores that the caller has deleted its copy of this generation, and tells the ledger.
    fn witness_deletion(guest: crate::GuestFacts, generation: Option<u64>, cause: Option<stillpoint_api::Cause>) -> ();
    /// Answers with this run of the daemon. If that is `boot`, it has all the copies, and its disk
    /// has the `urgent` ones.
    fn keep_stops(boot: u64, urgent: Vec<StopsCopy>, others: Vec<StopsCopy>) -> u64;
    /// Stores the piece if it follows what this host has of its run. Answers with the length of that.
    fn keep_archive(piece: ArchivePiece) -> u64;
    /// Short at the end of the file.
    fn read_archive(guest: GuestId, offset: u64) -> Chunk;
    /// Stores that the attempt may be cleared, for a source whose own disk says otherwise.
    fn note_clearance(attempt: AttemptId) -> ();
    /// Gives a guest that came from the caller its [hold](Attempt::hold_for_lost_writes).
    fn hold_for_lost_writes(attempt: Attempt) -> ();
    /// The two hosts of an attempt swap their words.
    fn exchange(attempt: Attempt, statement: Statement, reason: Option<String>) -> Report;
});

service!(KeyService, KeyClient, KeyCall, serve_keys {
    fn keys_show() -> NodeKeys;
    /// Merges it with the node's own. Like `keys_install`, it returns once the disk has that.
    fn keys_merge(keyring: Keyring) -> NodeKeys;
    /// A repeat names the same new key, until that has its certificate.
    fn keys_request() -> CertificateRequest;
    fn keys_install(certificate_pem: String) -> NodeKeys;
    /// Asks a controller to make those calls if `node` needs them. A controller gives its `address`.
    fn keys_check(node: Identity, address: Option<String>, has: NodeKeys) -> ();
});

/// Every node serves these calls, beside those of its role.
pub fn is_key_call(request: &[u8]) -> bool {
    request.starts_with(br#"{"keys_"#)
}
