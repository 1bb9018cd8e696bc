//! The calls that a host serves: to controllers, to other hosts, and to clients of its own API.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_api::{
    Backup, BackupCall, Checksums, Code, ConsoleCall, ConsoleOutput, Event, Guest, GuestCall,
    GuestReply, GuestService, HostStats, ImagePiece, NewGuest, Problem, Progress, Result, Snapshot,
    Uploaded,
};
use stillpoint_handoff::disks::{Claim, DiskSet};
use stillpoint_handoff::restart::Pass;
use stillpoint_handoff::{AttemptId, GuestId, Incarnation, Side};
use stillpoint_protocol::record::{Holdings, Offer};
use stillpoint_protocol::{
    Attempt, COMMAND_BUDGET, Chunk, Context, ControllerClient, DiskAnswer, DiskOrder, DiskWord,
    Endpoint, GuestFacts, HostService, HostTime, Identity, Inspection, Inventory, Mandate, Peer,
    PeerService, Plan, Recovery, Report, RestartOrder, SignsOfLife, SnapshotBatch, SnapshotTaken,
    SnapshotTry, Statement, StopsCopy, Stream, Traces, serve_host, serve_peer,
};
use stillpoint_runstate::{Answer, Request, Stops};
use tokio::time::Instant;

use crate::Host;
use crate::attempt::Demand;
use crate::event_log::for_caller;

/// How long a client of the host's own API may wait for a turn at capturing.
const CAPTURE_BUDGET: Duration = Duration::from_secs(20);

/// A little before the caller gives up, so that it gets an answer and not a timeout.
fn deadline(context: &Context) -> Instant {
    Instant::now() + context.budget.min(Duration::from_secs(3600)).mul_f64(0.9)
}

fn calling_host(context: &Context) -> Result<&str> {
    match &context.from {
        Identity::Host(name) => Ok(name),
        Identity::Controller => Err(Problem::new(Code::Forbidden, "only a host makes this call")),
    }
}

#[async_trait]
impl Endpoint for Host {
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes {
        let context = Context { from: from.clone(), budget, bearer: None };
        match from {
            Identity::Controller => serve_host(self, context, &request).await,
            Identity::Host(_) => serve_peer(self, context, &request).await,
        }
    }

    async fn serve_stream(&self, from: &Identity, stream: Box<dyn Stream>) {
        self.receive_stream(from, stream).await;
    }
}

impl Host {
    async fn call_guest(&self, guest: &str, call: GuestCall) -> Result<GuestReply> {
        let id = guest.parse().ok().or_else(|| self.registry.lock().guest_named(guest));
        let id = id.ok_or_else(|| {
            Problem::new(
                Code::NotHere,
                format!("no guest named {guest:?} is on {}", self.config.name),
            )
        })?;
        let (soon, in_turn) = (Instant::now() + COMMAND_BUDGET, Instant::now() + CAPTURE_BUDGET);
        Ok(match call {
            GuestCall::Show => GuestReply::Guest(self.show_guest(id, soon).await?.into()),
            GuestCall::Delete => {
                self.delete_guest(id, None, soon).await.map(|()| GuestReply::Deleted)?
            }
            GuestCall::Checksum => GuestReply::Checksums(self.sum_memory(id, in_turn).await?),
            GuestCall::Meter { restart } => {
                GuestReply::Meter(self.read_meter(id, restart.as_deref(), soon).await?)
            }
            GuestCall::Console(call) => {
                GuestReply::Console(self.use_console(id, call, soon).await?)
            }
            GuestCall::Backup(call) => {
                GuestReply::Backup(self.call_and_note_backup(id, call, soon).await?.into())
            }
            GuestCall::History => GuestReply::History(self.guest_history(id, soon).await?),
            GuestCall::Command(call) => {
                let answer = self.courier.send(&self.shared(), id, call, soon).await?;
                GuestReply::Answer { guest_id: id.to_string(), answer }
            }
            GuestCall::Snapshot { request_id, caller, max_hold } => {
                let first = SnapshotTry { request_id, caller, max_hold, after: None };
                GuestReply::Snapshot(self.snapshot_for_client(id, first, in_turn).await?)
            }
        })
    }
}

#[async_trait]
impl GuestService for Host {
    async fn guest_call(&self, guest: &str, call: GuestCall) -> Result<GuestReply> {
        match (self.call_guest(guest, call.clone()).await, call) {
            (Err(left), GuestCall::Snapshot { request_id, .. }) if left.code == Code::NotHere => {
                self.snapshot_for(guest, &request_id).await?.map(GuestReply::Snapshot).ok_or(left)
            }
            (Err(left), GuestCall::Command(call))
                if left.code == Code::NotHere && call.command.is_withdrawal() =>
            {
                self.pass_on_withdrawal(guest, call).await.unwrap_or(Err(left))
            }
            (outcome, _) => outcome,
        }
    }

    fn is_revoked(&self, token_id: &str) -> bool {
        self.registry.lock().notes.is_revoked(token_id)
    }

    async fn recorded_labels(&self, guest: &str) -> Option<stillpoint_api::Labelled> {
        let asked = self.uplink.call(|to| Box::pin(to.labels_of(guest.into())));
        tokio::time::timeout(COMMAND_BUDGET / 4, asked).await.ok()?.ok()?
    }
}

#[async_trait]
impl PeerService for Host {
    async fn claim_rescue(&self, context: Context, recovery: Recovery) -> Result<()> {
        self.snapshots.claim(calling_host(&context)?, &recovery).await
    }

    async fn read_rescue(&self, context: Context, guest: GuestId, offset: u64) -> Result<Chunk> {
        self.snapshots.read_lent(calling_host(&context)?, guest, offset).await
    }

    async fn use_up_rescue(&self, context: Context, recovery: Recovery) -> Result<()> {
        self.snapshots.use_up(calling_host(&context)?, &recovery).await
    }

    async fn witness_deletion(
        &self,
        _: Context,
        guest: GuestFacts,
        at: Option<u64>,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<()> {
        self.witness(guest, at, cause).await
    }

    async fn keep_stops(
        &self,
        context: Context,
        boot: u64,
        urgent: Vec<StopsCopy>,
        others: Vec<StopsCopy>,
    ) -> Result<u64> {
        self.take_stops(calling_host(&context)?, boot, urgent, others, context.budget).await
    }

    async fn keep_archive(
        &self,
        _: Context,
        piece: stillpoint_protocol::ArchivePiece,
    ) -> Result<u64> {
        self.take_archive(piece).await
    }

    async fn read_archive(&self, _: Context, guest: GuestId, offset: u64) -> Result<Chunk> {
        self.read_kept_archive(guest, offset).await
    }

    async fn settle_disks(
        &self,
        context: Context,
        set: DiskSet,
        claim: Option<Claim>,
    ) -> Result<DiskWord> {
        self.answer_claim(set, claim, deadline(&context)).await
    }

    async fn hold_for_lost_writes(&self, context: Context, attempt: Attempt) -> Result<()> {
        self.hold_arrival(calling_host(&context)?, &attempt, deadline(&context)).await
    }

    async fn note_clearance(&self, _: Context, attempt: AttemptId) -> Result<()> {
        self.store_clearance(attempt).await
    }

    async fn revoked_ids(&self, _: Context, has: u64) -> Result<Vec<String>> {
        Ok(self.revoked_ids_unless(has))
    }

    async fn greet(&self, context: Context, borrowed: Option<GuestId>) -> Result<()> {
        borrowed.map_or(Ok(()), |it| self.snapshots.check_lent(calling_host(&context)?, it))
    }

    async fn exchange(
        &self,
        context: Context,
        attempt: Attempt,
        heard: Statement,
        reason: Option<String>,
    ) -> Result<Report> {
        let is_caller =
            |side: &Side| context.from == Identity::Host(side.host(&attempt.ticket).into());
        let stranger = || Problem::new(Code::Forbidden, "the caller has no part in this attempt");
        let side = Side::BOTH.into_iter().find(is_caller).ok_or_else(stranger)?.other();
        self.note_refusal(&attempt, heard.word, reason);
        self.answer(&attempt, side, Some(heard), Demand::Word, deadline(&context)).await
    }
}

#[async_trait]
impl HostService for Host {
    async fn create(
        &self,
        _: Context,
        id: GuestId,
        guest: NewGuest,
        first_epoch: u64,
        auditor: Option<Incarnation>,
        replaces: Option<GuestId>,
        lapses: Option<HostTime>,
        stops: Option<Stops>,
    ) -> Result<Guest> {
        let inherited = (stops.unwrap_or_default(), replaces.is_some());
        self.create_guest(id, guest, first_epoch, auditor, inherited, lapses).await?;
        self.show_guest(id, Instant::now() + COMMAND_BUDGET).await
    }

    async fn time(&self, _: Context) -> Result<HostTime> {
        Ok(HostTime { boot: self.boot, since_start: self.started.elapsed() })
    }

    async fn controllers(&self, _: Context) -> Result<Vec<String>> {
        Ok(self.registry.lock().notes.controllers.clone())
    }

    async fn auditor(&self, _: Context) -> Result<Incarnation> {
        Ok(self.registry.lock().auditor)
    }

    async fn show(&self, context: Context, guest: GuestId) -> Result<Guest> {
        self.check_bearer(&context).await?;
        self.show_guest(guest, deadline(&context)).await
    }

    async fn history(&self, context: Context, guest: GuestId) -> Result<Vec<Event>> {
        self.check_bearer(&context).await?;
        self.guest_history(guest, deadline(&context)).await
    }

    async fn command(&self, context: Context, guest: GuestId, request: Request) -> Result<Answer> {
        self.check_bearer(&context).await?;
        self.submit(guest, &request, deadline(&context)).await
    }

    async fn delete(
        &self,
        context: Context,
        guest: GuestId,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<()> {
        self.check_bearer(&context).await?;
        self.delete_guest(guest, cause, deadline(&context)).await
    }

    async fn checksum(&self, context: Context, guest: GuestId) -> Result<Checksums> {
        self.check_bearer(&context).await?;
        self.sum_memory(guest, deadline(&context)).await
    }

    async fn redefine(&self, context: Context, guest: GuestFacts) -> Result<()> {
        self.check_bearer(&context).await?;
        self.redefine_guest(guest, deadline(&context)).await
    }

    async fn backup(
        &self,
        context: Context,
        guest: GuestId,
        call: BackupCall,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<Backup> {
        self.check_bearer(&context).await?;
        for_caller(cause, self.call_and_note_backup(guest, call, deadline(&context))).await
    }

    async fn store_image(&self, context: Context, piece: ImagePiece) -> Result<Uploaded> {
        self.check_bearer(&context).await?;
        self.store_piece(piece).await
    }

    async fn console(
        &self,
        context: Context,
        guest: GuestId,
        call: ConsoleCall,
    ) -> Result<ConsoleOutput> {
        self.check_bearer(&context).await?;
        self.use_console(guest, call, deadline(&context)).await
    }

    async fn meter(
        &self,
        context: Context,
        guest: GuestId,
        restart: Option<String>,
    ) -> Result<serde_json::Value> {
        self.check_bearer(&context).await?;
        self.read_meter(guest, restart.as_deref(), deadline(&context)).await
    }

    async fn take_snapshot(
        &self,
        context: Context,
        guest: GuestId,
        current: SnapshotTry,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<SnapshotTaken> {
        self.check_bearer(&context).await?;
        for_caller(cause, self.snapshot_guest(guest, current, deadline(&context))).await
    }

    async fn snapshots(
        &self,
        _: Context,
        after: Option<String>,
        limit: u64,
        guest: Option<String>,
    ) -> Result<SnapshotBatch> {
        let mut batch = self.snapshots.list(after.as_deref(), limit, guest.as_deref()).await?;
        // Calls on them would go to the host that their ids name.
        let name = &self.config.name;
        let strays = batch.snapshots.extract_if(.., |snapshot| snapshot.host != *name);
        batch.unreadable.extend(strays.map(|stray| {
            format!("{} is named for another host; begin its name with \"{name}.\"", stray.path)
        }));
        Ok(batch)
    }

    async fn snapshot(&self, context: Context, id: String) -> Result<Snapshot> {
        self.check_bearer(&context).await?;
        self.snapshots.get(&id).await
    }

    async fn delete_snapshot(
        &self,
        context: Context,
        id: String,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<()> {
        self.check_bearer(&context).await?;
        for_caller(cause, self.remove_snapshot(&id)).await
    }

    async fn note_closed(&self, _: Context, id: String) -> Result<()> {
        self.snapshots.note_unclosed(&id, false);
        Ok(())
    }

    async fn traces(
        &self,
        _: Context,
        guest: GuestId,
        named: Option<String>,
        fruitless: Option<Vec<AttemptId>>,
    ) -> Result<Traces> {
        self.registry.lock().passes.void(guest);
        self.check_not_witnessed(guest)?;
        self.traces_of(guest, named, &fruitless.unwrap_or_default()).await
    }

    async fn acquaintances(&self, _: Context) -> Result<stillpoint_protocol::Acquaintances> {
        self.list_acquaintances().await
    }

    async fn lend_rescue(&self, _: Context, recovery: Recovery) -> Result<()> {
        self.snapshots.lend(recovery).await
    }

    async fn pass(&self, _: Context, guest: GuestId) -> Result<Pass> {
        Ok(self.registry.lock().passes.give(self.boot, guest))
    }

    async fn restart(&self, _: Context, order: RestartOrder) -> Result<()> {
        self.restart_guest(order).await
    }

    async fn knock(&self, context: Context, address: String) -> Result<bool> {
        self.network.knock(&address, context.budget / 2).await
    }

    async fn relay_signs_of_life(
        &self,
        context: Context,
        controller: String,
        host: String,
    ) -> Result<SignsOfLife> {
        let peer = &Peer { identity: Identity::Controller, address: controller };
        let controller = ControllerClient { network: &*self.network, peer, budget: context.budget };
        controller.signs_of_life(host, Vec::new(), false).await
    }

    async fn recover(
        &self,
        _: Context,
        recovery: Recovery,
        stops: Option<Stops>,
        pass: Option<Pass>,
    ) -> Result<Guest> {
        let started = self.recover_guest(&recovery, stops, pass).await?;
        match self.show_guest(recovery.rescue.guest.id, Instant::now() + COMMAND_BUDGET).await {
            // The recovery has succeeded, whatever has become of the guest since.
            Err(gone) if gone.code == Code::NotHere => Ok(started),
            shown => shown,
        }
    }

    async fn outdate_rescues(&self, _: Context, guest: GuestId, below: u64) -> Result<()> {
        self.snapshots.outdate(guest, below, None).await
    }

    async fn boot(&self, _: Context) -> Result<u64> {
        Ok(self.boot)
    }

    async fn prepare(&self, _: Context, plan: Plan, mandate: Mandate, boot: u64) -> Result<()> {
        self.network.suggest(&mandate.peer.address, &mandate.resolved);
        self.make_room(plan, mandate, boot).await
    }

    async fn send(&self, _: Context, plan: Plan, mandate: Mandate) -> Result<()> {
        self.network.suggest(&mandate.peer.address, &mandate.resolved);
        self.start_sending(plan, mandate)
    }

    async fn slow_down(&self, _: Context, attempt: AttemptId, bytes_s: u64) -> Result<()> {
        let is_copying = self.config.link.slow_down(attempt.0, bytes_s);
        is_copying.then_some(()).ok_or_else(|| Problem::new(Code::NotFound, "no such copy"))
    }

    async fn may_be_cleared(&self, _: Context, attempt: AttemptId) -> Result<bool> {
        self.may_have_asked_for_clearance(attempt)
    }

    async fn progress(&self, _: Context, attempt: AttemptId) -> Result<Progress> {
        self.progress_of(attempt)
    }

    async fn question(
        &self,
        context: Context,
        attempt: Attempt,
        side: Side,
        heard: Option<Statement>,
        call_off: bool,
        pledge: Option<bool>,
    ) -> Result<Report> {
        let demand = match (call_off, pledge) {
            (false, _) => Demand::Word,
            (true, Some(true)) => Demand::Pledge,
            (true, _) => Demand::CallOff,
        };
        self.answer(&attempt, side, heard, demand, deadline(&context)).await
    }

    async fn inventory(
        &self,
        context: Context,
        with_graves: bool,
        barred: Vec<GuestId>,
        auditor: Option<Incarnation>,
    ) -> Result<Inventory> {
        if let Some(auditor) = auditor {
            self.registry.lock().auditor = auditor;
            self.registry.lock().passes.void_all();
        }
        barred.into_iter().for_each(|guest| self.registry.lock().created.insert(guest, ()));
        self.snapshots.await_first_look().await;
        Ok(self.take_inventory(with_graves, deadline(&context)).await)
    }

    async fn exchange(&self, _: Context, offer: Offer) -> Result<Holdings> {
        let may_change_rules = offer.durably;
        let copied = async {
            if may_change_rules {
                self.copy_stops_under_new_rules().await;
            }
        };
        // The exchange takes the offer before it first waits.
        tokio::join!(biased; self.exchange_record(offer), Box::pin(copied)).0
    }

    async fn forget_deleted(
        &self,
        _: Context,
        guests: Vec<GuestId>,
        superseded: Option<Vec<GuestId>>,
        deaths: Option<Vec<(GuestId, u64)>>,
        deleted_at: Option<Vec<(GuestId, u64)>>,
    ) -> Result<()> {
        self.note(|notes| {
            notes.drop_superseded(&superseded.unwrap_or_default(), &deleted_at.unwrap_or_default());
            notes.forget_ends(&guests, &deaths.unwrap_or_default());
        });
        Ok(())
    }

    async fn judge(&self, context: Context, token: Option<String>) -> Result<()> {
        let bearer = token.map(|id| context.bearer.unwrap_or(stillpoint_api::Bearer::of(&id)));
        self.judge_for_controller(bearer.as_ref()).await
    }

    async fn inspect(
        &self,
        context: Context,
        guests: Vec<GuestFacts>,
    ) -> Result<Vec<(GuestId, Inspection)>> {
        Ok(self.inspect_vms(guests, deadline(&context)).await)
    }

    async fn same_files(
        &self,
        context: Context,
        paths: Vec<String>,
        others: Vec<String>,
    ) -> Result<Vec<(usize, usize)>> {
        self.find_same_files(paths, others, deadline(&context)).await
    }

    async fn identify_images(
        &self,
        context: Context,
        paths: Vec<String>,
    ) -> Result<Vec<Vec<String>>> {
        self.find_identities(paths, deadline(&context)).await
    }

    async fn disks(&self, context: Context, set: DiskSet, order: DiskOrder) -> Result<DiskAnswer> {
        self.obey_disk_order(set, order, deadline(&context)).await
    }

    async fn look_at_base(
        &self,
        _: Context,
        path: String,
    ) -> Result<Option<stillpoint_protocol::BaseReport>> {
        Host::look_at_base(self, path).await
    }

    async fn remove_base(&self, _: Context, base: stillpoint_protocol::BaseReport) -> Result<()> {
        Host::remove_base(self, base).await
    }

    async fn stay(
        &self,
        context: Context,
        guest: GuestId,
        known: Option<u64>,
        order: stillpoint_protocol::StayOrder,
    ) -> Result<stillpoint_protocol::StayReport> {
        self.obey_stay(guest, known, order, deadline(&context)).await
    }

    async fn reboot_obstacle(&self, context: Context) -> Result<Option<String>> {
        let Some(platform) = &self.config.platform else { return Ok(None) };
        let found = tokio::time::timeout_at(deadline(&context), platform.reboot_obstacle()).await;
        found.map_err(|_| Problem::unreachable("its search has not ended in time"))
    }

    async fn examine(&self, _: Context) -> Result<(u64, stillpoint_protocol::HostFacts)> {
        Ok((self.boot, self.examine_machine().await))
    }

    async fn domains(
        &self,
        _: Context,
        name: Option<String>,
        terms: stillpoint_api::ImportTerms,
    ) -> Result<Vec<(stillpoint_api::Import, u64)>> {
        Box::pin(self.survey_domains(name, &terms)).await
    }

    async fn import(
        &self,
        _: Context,
        id: GuestId,
        guest: NewGuest,
        domain: stillpoint_api::LiveDomain,
        first_epoch: u64,
        auditor: Incarnation,
        lapses: HostTime,
        stops: Option<Stops>,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<Guest> {
        let guest = NewGuest { domain: Some(domain.into()), ..guest };
        let inherited = (stops.unwrap_or_default(), false);
        let made =
            self.create_guest(id, guest, first_epoch, Some(auditor), inherited, Some(lapses));
        for_caller(cause, made).await?;
        self.show_guest(id, Instant::now() + COMMAND_BUDGET).await
    }

    async fn export(
        &self,
        _: Context,
        guest: GuestFacts,
        autostart: bool,
        dry_run: bool,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<stillpoint_api::Export> {
        for_caller(cause, Box::pin(self.export_guest(guest, autostart, dry_run))).await
    }

    async fn stats(&self, _: Context) -> Result<HostStats> {
        Ok(HostStats { wire_bytes: self.network.stream_bytes(), copies: self.config.link.copies() })
    }
}
