//! A host whose guests are only records.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::*;
use stillpoint_handoff::fence::Boot;
use stillpoint_handoff::restart::{Door, Pass};
use stillpoint_handoff::{AttemptId, GuestId, Incarnation, Mark, Side};
use stillpoint_host::Uplink;
use stillpoint_protocol::record::{Carried, Holdings, Offer};
use stillpoint_protocol::*;
use stillpoint_runstate::{Answer, Request, Stops};
use tokio::time::{Instant, sleep};

use crate::copies::Copies;
use crate::guests::Authorities;
use crate::moves::LightPart;
use crate::report::Sending;

/// Its daemon never restarts.
const BOOT: u64 = 1;

pub struct LightHost {
    me: std::sync::Weak<Self>,
    dice: Entropy,
    name: String,
    started: Instant,
    pub facts: HostFacts,
    pub network: Arc<dyn Network>,
    pub uplink: Uplink,
    pub copies: Copies,
    pub link_free_at: Mutex<Instant>,
    /// Whose turn it is at the link.
    pub link: tokio::sync::Mutex<()>,
    pub state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    pub copies: BTreeMap<GuestId, CopyReport>,
    pub authorities: Authorities,
    pub parts: BTreeMap<AttemptId, LightPart>,
    pub sent: Vec<Sending>,
    /// The address of the controller that it is assigned to.
    pub keeper: Option<String>,
    /// It carries all of the record that it should, by its last pulse.
    pub is_told: bool,
    record: Carried,
    auditor: Incarnation,
    /// Until the ledger has noted them.
    deleted: Vec<GuestId>,
    doors: BTreeMap<GuestId, Door>,
}

impl State {
    pub fn owned(&self) -> impl Iterator<Item = &CopyReport> {
        self.copies.values().filter(|copy| matches!(copy.role, Role::Owner(_)))
    }
}

impl LightHost {
    pub fn new(
        name: String,
        facts: HostFacts,
        network: Arc<dyn Network>,
        controllers: Vec<String>,
        copies: Copies,
        guests: impl Iterator<Item = GuestFacts>,
    ) -> Arc<Self> {
        let own = |guest: GuestFacts| {
            (guest.id, CopyReport { guest, generation: 0, role: Role::Owner(None) })
        };
        Arc::new_cyclic(|me| Self {
            me: me.clone(),
            dice: Entropy::seeded(
                facts
                    .address
                    .bytes()
                    .fold(0, |sum: u64, byte| sum.wrapping_mul(31) ^ u64::from(byte)),
            ),
            name,
            started: Instant::now(),
            facts,
            uplink: Uplink::new(network.clone(), controllers),
            network,
            copies,
            link_free_at: Instant::now().into(),
            link: tokio::sync::Mutex::default(),
            state: Mutex::new(State { copies: guests.map(own).collect(), ..State::default() }),
        })
    }

    pub fn shared(&self) -> Arc<Self> {
        self.me.upgrade().expect("a host exists only in its Arc")
    }

    /// Waits for half to one and a half times `mean`.
    pub async fn wait_about(&self, mean: Duration) {
        sleep(mean.mul_f64(0.5 + self.dice.draw::<f64>())).await;
    }

    fn copy_of(&self, id: GuestId) -> Result<CopyReport> {
        let copy = self.state.lock().copies.get(&id).cloned();
        copy.ok_or_else(|| Problem::new(Code::NotHere, "the guest is not here"))
    }

    fn start(&self, guest: GuestFacts, generation: u64) -> Result<()> {
        let state = &mut *self.state.lock();
        if state.record.is_cordoned(&self.name) != Some(false) {
            return Err(Problem::new(Code::NoCapacity, "the host takes no guests now"));
        }
        let copy = CopyReport { guest, generation, role: Role::Owner(None) };
        state.copies.entry(copy.guest.id).or_insert(copy);
        Ok(())
    }

    fn refuse_for_want_of_memory<T>(&self, id: GuestId) -> Result<T> {
        self.copy_of(id).and(Err(Problem::invalid("a lightweight host's guests have no memory")))
    }

    pub async fn beat(self: Arc<Self>) {
        loop {
            let beat = {
                let state = self.state.lock();
                Heartbeat {
                    facts: self.facts.clone(),
                    boot: BOOT,
                    digest: digest(state.owned().map(|copy| (copy.guest.id, copy.generation))),
                    rescues: Some(Vec::new()),
                    has_deleted: !state.deleted.is_empty(),
                    has_dead: false,
                    stored_revocations: None,
                    record: state.record.digests(&self.name),
                    snapshots: None,
                    oldest_hold: None,
                    copies: Vec::new(),
                }
            };
            let (pulse, rest) = self.uplink.heartbeat(&beat, self.dice.draw()).await;
            if let Ok(pulse) = pulse {
                let state = &mut *self.state.lock();
                state.is_told = pulse.has_names;
                state.keeper = pulse.controllers.into_iter().next();
            }
            sleep(rest).await;
        }
    }
}

fn no_snapshot<T>() -> Result<T> {
    Err(Problem::new(Code::NotFound, "no such snapshot"))
}

#[async_trait]
impl Endpoint for LightHost {
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes {
        serve_host(self, Context { from: from.clone(), budget, bearer: None }, &request).await
    }

    async fn serve_stream(&self, _: &Identity, stream: Box<dyn Stream>) {
        let _ = self.receive(stream).await;
    }
}

#[async_trait]
impl HostService for LightHost {
    async fn command(&self, _: Context, guest: GuestId, request: Request) -> Result<Answer> {
        let state = &mut *self.state.lock();
        match state.copies.get(&guest).map(|copy| &copy.role) {
            Some(Role::Owner(_)) => Ok(state.authorities.submit(guest, &request)?),
            Some(_) => Err(Problem::new(Code::SwitchingOver, "the guest is switching over")),
            None => {
                let left = state.parts.values().filter_map(|part| part.departure_of(guest));
                let moved_to = left.max_by_key(|ticket| ticket.generation).map(|it| it.to.clone());
                Err(Problem { moved_to, ..Problem::new(Code::NotHere, "the guest is not here") })
            }
        }
    }

    async fn boot(&self, _: Context) -> Result<u64> {
        Ok(BOOT)
    }

    async fn prepare(&self, _: Context, plan: Plan, mandate: Mandate, _: u64) -> Result<()> {
        if let Some(Span(mean)) = self.copies.prepare_time {
            self.wait_about(mean).await;
        }
        let Attempt { guest, ticket } = plan.attempt.clone();
        let mut state = self.state.lock();
        if state.record.is_cordoned(&self.name) != Some(false)
            || state.copies.contains_key(&guest.id)
        {
            return Err(Problem::new(Code::NoCapacity, "the host cannot take that guest now"));
        }
        state
            .parts
            .insert(ticket.attempt, LightPart::new(plan.attempt, Side::Destination, mandate));
        let copy =
            CopyReport { guest, generation: ticket.generation + 1, role: Role::Incoming(ticket) };
        state.copies.insert(copy.guest.id, copy);
        Ok(())
    }

    async fn send(&self, _: Context, plan: Plan, mandate: Mandate) -> Result<()> {
        let (Attempt { guest, ticket }, state) = (&plan.attempt, &mut *self.state.lock());
        let Some(CopyReport { role: role @ Role::Owner(None), .. }) =
            state.copies.get_mut(&guest.id)
        else {
            return Err(Problem::new(
                Code::NotHere,
                "the guest is not here, or is already leaving",
            ));
        };
        if let Entry::Vacant(slot) = state.parts.entry(ticket.attempt) {
            *role = Role::Owner(Some(ticket.clone()));
            let part = LightPart::new(plan.attempt.clone(), Side::Source, mandate.clone());
            slot.insert(part).time_given = Some(plan.time_left);
            spawn(self.shared().hand_over(plan, mandate));
        }
        Ok(())
    }

    async fn slow_down(&self, _: Context, _: AttemptId, _: u64) -> Result<()> {
        Ok(())
    }

    async fn may_be_cleared(&self, _: Context, _: AttemptId) -> Result<bool> {
        Ok(true)
    }

    async fn progress(&self, _: Context, attempt: AttemptId) -> Result<Progress> {
        let known = self.state.lock().parts.contains_key(&attempt);
        let copying = Progress { phase: Phase::Copying, ..Progress::default() };
        known.then_some(copying).ok_or_else(|| Problem::new(Code::NotFound, "no such attempt"))
    }

    async fn question(
        &self,
        _: Context,
        attempt: Attempt,
        side: Side,
        heard: Option<Statement>,
        call_off: bool,
        pledge: Option<bool>,
    ) -> Result<Report> {
        let word = self.answer(attempt.ticket.attempt, heard.map(|heard| heard.word), call_off);
        let word = if pledge == Some(true) { self.pledge(attempt.ticket.attempt) } else { word };
        let has_guest = self.state.lock().copies.contains_key(&attempt.guest.id);
        Ok(match (word.mark, side) {
            (Mark::NoTrace, Side::Source) if has_guest => Report::finished(Mark::Kept),
            _ => {
                let state = self.state.lock();
                let part = state.parts.get(&attempt.ticket.attempt);
                let began_ago = part.map(|part| part.born.elapsed());
                Report {
                    began_ago,
                    time_given: part.and_then(|it| it.time_given),
                    ..Report::of(word)
                }
            }
        })
    }

    async fn inventory(
        &self,
        _: Context,
        _: bool,
        _: Vec<GuestId>,
        auditor: Option<Incarnation>,
    ) -> Result<Inventory> {
        let mut state = self.state.lock();
        state.auditor = auditor.unwrap_or(state.auditor);
        let copies = state.copies.values().cloned().collect();
        Ok(Inventory {
            strays: Vec::new(),
            machine_boot: self.facts.machine.boot,
            disks: Vec::new(),
            boot: BOOT,
            copies,
            attempts: Vec::new(),
            arrivals: Vec::new(),
            departures: Vec::new(),
            deleted: state.deleted.clone(),
            graves: Vec::new(),
            deleted_at: Vec::new(),
            deleted_by: Vec::new(),
            dead: Vec::new(),
            presumed_dead: Vec::new(),
            unfinished_snapshots: 0,
            snapshots: None,
            rescues: Some(Vec::new()),
            record: state.record.digests(&self.name),
            stored_cordon: state.record.cordon_stamp(&self.name),
            unstored_cordon: None,
            has_all_revocations: false,
            lacks_revocations: false,
            is_unheard: false,
            lost_heartbeat: None,
            is_going_down: false,
            reboot_obstacle: None,
            staying: Default::default(),
        })
    }

    async fn exchange(&self, _: Context, offer: Offer) -> Result<Holdings> {
        Ok(self.state.lock().record.exchange(&self.name, offer))
    }

    async fn judge(&self, _: Context, _: Option<String>) -> Result<()> {
        Ok(())
    }

    async fn create(
        &self,
        context: Context,
        id: GuestId,
        guest: NewGuest,
        _: u64,
        auditor: Option<Incarnation>,
        _: Option<GuestId>,
        _: Option<HostTime>,
        _: Option<Stops>,
    ) -> Result<Guest> {
        if auditor.is_some_and(|it| it != self.state.lock().auditor) {
            return Err(Problem::new(Code::TooLate, "a later ledger has audited this host"));
        }
        self.start(GuestFacts::of(id, &guest), 0)?;
        self.show(context, id).await
    }

    async fn time(&self, _: Context) -> Result<HostTime> {
        Ok(HostTime { boot: BOOT, since_start: self.started.elapsed() })
    }

    async fn controllers(&self, _: Context) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn auditor(&self, _: Context) -> Result<Incarnation> {
        Ok(self.state.lock().auditor)
    }

    async fn show(&self, _: Context, id: GuestId) -> Result<Guest> {
        let copy = self.copy_of(id)?;
        Ok(Guest {
            id: id.to_string(),
            name: copy.guest.name,
            host: self.name.clone(),
            pid: None,
            vcpus: copy.guest.vcpus,
            memory_bytes: copy.guest.memory_bytes,
            machine: Default::default(),
            vm: None,
            state: GuestState::Running,
            executing: false,
            epoch: 0,
            holds: Vec::new(),
            suspended_at: None,
            steps: Vec::new(),
            reboots: 0,
            moves: copy.generation,
            build: None,
            outdated: false,
            rescued: None,
            rules: Default::default(),
            broken_rule: None,
            locked: false,
            shutdown: None,
            doubts: Default::default(),
        })
    }

    async fn history(&self, _: Context, id: GuestId) -> Result<Vec<Event>> {
        self.copy_of(id).map(|_| self.state.lock().authorities.history(&self.name, id))
    }

    async fn delete(
        &self,
        _: Context,
        id: GuestId,
        _: Option<stillpoint_api::Cause>,
    ) -> Result<()> {
        if self.copy_of(id)?.role != Role::Owner(None) {
            return Err(Problem::new(Code::SwitchingOver, "the guest is being moved"));
        }
        let state = &mut *self.state.lock();
        state.copies.remove(&id);
        state.authorities.end(id);
        state.deleted.push(id);
        Ok(())
    }

    async fn checksum(&self, _: Context, id: GuestId) -> Result<Checksums> {
        self.refuse_for_want_of_memory(id)
    }

    async fn redefine(&self, _: Context, guest: stillpoint_protocol::GuestFacts) -> Result<()> {
        self.refuse_for_want_of_memory(guest.id)
    }

    async fn backup(
        &self,
        _: Context,
        id: GuestId,
        _: stillpoint_api::BackupCall,
        _: Option<stillpoint_api::Cause>,
    ) -> Result<stillpoint_api::Backup> {
        self.refuse_for_want_of_memory(id)
    }

    async fn domains(
        &self,
        _: Context,
        _: Option<String>,
        _: stillpoint_api::ImportTerms,
    ) -> Result<Vec<(stillpoint_api::Import, u64)>> {
        Ok(Vec::new())
    }

    async fn import(
        &self,
        _: Context,
        _: GuestId,
        _: NewGuest,
        _: stillpoint_api::LiveDomain,
        _: u64,
        _: Incarnation,
        _: stillpoint_protocol::HostTime,
        _: Option<stillpoint_runstate::Stops>,
        _: Option<stillpoint_api::Cause>,
    ) -> Result<Guest> {
        Err(Problem::invalid("a lightweight host has no libvirt"))
    }

    async fn export(
        &self,
        _: Context,
        guest: stillpoint_protocol::GuestFacts,
        _: bool,
        _: bool,
        _: Option<stillpoint_api::Cause>,
    ) -> Result<stillpoint_api::Export> {
        self.refuse_for_want_of_memory(guest.id)
    }

    async fn store_image(
        &self,
        _: Context,
        _: stillpoint_api::ImagePiece,
    ) -> Result<stillpoint_api::Uploaded> {
        Err(Problem::invalid("a lightweight host has no folders"))
    }

    async fn console(
        &self,
        _: Context,
        id: GuestId,
        _: stillpoint_api::ConsoleCall,
    ) -> Result<stillpoint_api::ConsoleOutput> {
        self.refuse_for_want_of_memory(id)
    }

    async fn meter(&self, _: Context, id: GuestId, _: Option<String>) -> Result<serde_json::Value> {
        self.refuse_for_want_of_memory(id)
    }

    async fn take_snapshot(
        &self,
        _: Context,
        id: GuestId,
        _: SnapshotTry,
        _: Option<stillpoint_api::Cause>,
    ) -> Result<SnapshotTaken> {
        self.refuse_for_want_of_memory(id)
    }

    async fn snapshots(
        &self,
        _: Context,
        _: Option<String>,
        _: u64,
        _: Option<String>,
    ) -> Result<SnapshotBatch> {
        Ok(SnapshotBatch::default())
    }

    async fn snapshot(&self, _: Context, _: String) -> Result<Snapshot> {
        no_snapshot()
    }

    async fn traces(
        &self,
        _: Context,
        id: GuestId,
        _: Option<String>,
        _: Option<Vec<AttemptId>>,
    ) -> Result<Traces> {
        self.state.lock().doors.entry(id).and_modify(|door| _ = door.renew());
        Ok(Traces { has_process: self.copy_of(id).is_ok(), ..Traces::default() })
    }

    async fn acquaintances(&self, _: Context) -> Result<Acquaintances> {
        let state = self.state.lock();
        let ids = state.copies.keys().chain(state.doors.keys()).copied().collect();
        Ok(Acquaintances { ids, ..Acquaintances::default() })
    }

    async fn lend_rescue(&self, _: Context, _: Recovery) -> Result<()> {
        no_snapshot()
    }

    async fn pass(&self, _: Context, id: GuestId) -> Result<Pass> {
        Ok(self
            .state
            .lock()
            .doors
            .entry(id)
            .or_insert_with(|| Door::new(Boot(BOOT.into())))
            .renew())
    }

    async fn restart(&self, _: Context, order: RestartOrder) -> Result<()> {
        let admit = |door: &mut Door| door.admit(order.pass);
        if !self.state.lock().doors.get_mut(&order.guest.id).is_some_and(admit) {
            return Err(Problem::new(Code::TooLate, "the order's pass is void"));
        }
        self.start(order.guest, order.generation)
    }

    async fn knock(&self, context: Context, address: String) -> Result<bool> {
        self.network.knock(&address, context.budget / 2).await
    }

    async fn relay_signs_of_life(
        &self,
        _: Context,
        _: String,
        _: String,
    ) -> Result<stillpoint_protocol::SignsOfLife> {
        Err(Problem::invalid("a light host relays nothing"))
    }

    async fn recover(
        &self,
        _: Context,
        _: Recovery,
        _: Option<Stops>,
        _: Option<Pass>,
    ) -> Result<Guest> {
        no_snapshot()
    }

    async fn outdate_rescues(&self, _: Context, _: GuestId, _: u64) -> Result<()> {
        Ok(())
    }

    async fn delete_snapshot(
        &self,
        _: Context,
        _: String,
        _: Option<stillpoint_api::Cause>,
    ) -> Result<()> {
        no_snapshot()
    }

    async fn note_closed(&self, _: Context, _: String) -> Result<()> {
        Ok(())
    }

    async fn forget_deleted(
        &self,
        _: Context,
        guests: Vec<GuestId>,
        _: Option<Vec<GuestId>>,
        _: Option<Vec<(GuestId, u64)>>,
        _: Option<Vec<(GuestId, u64)>>,
    ) -> Result<()> {
        self.state.lock().deleted.retain(|id| !guests.contains(id));
        Ok(())
    }

    async fn same_files(
        &self,
        _: Context,
        _: Vec<String>,
        _: Vec<String>,
    ) -> Result<Vec<(usize, usize)>> {
        Ok(Vec::new())
    }

    async fn identify_images(&self, _: Context, _: Vec<String>) -> Result<Vec<Vec<String>>> {
        Ok(Vec::new())
    }

    async fn inspect(&self, _: Context, _: Vec<GuestFacts>) -> Result<Vec<(GuestId, Inspection)>> {
        Ok(Vec::new())
    }

    async fn disks(&self, _: Context, _: DiskSet, _: DiskOrder) -> Result<DiskAnswer> {
        Ok(DiskAnswer::default())
    }

    async fn look_at_base(
        &self,
        _: Context,
        _: String,
    ) -> Result<Option<stillpoint_protocol::BaseReport>> {
        Ok(None)
    }

    async fn remove_base(&self, _: Context, _: stillpoint_protocol::BaseReport) -> Result<()> {
        Err(Problem::invalid("a light host has no bases"))
    }

    async fn stay(
        &self,
        _: Context,
        _: GuestId,
        _: Option<u64>,
        _: stillpoint_protocol::StayOrder,
    ) -> Result<stillpoint_protocol::StayReport> {
        Err(Problem::invalid("a light host shuts no guest down"))
    }

    async fn reboot_obstacle(&self, _: Context) -> Result<Option<String>> {
        Ok(None)
    }

    async fn examine(&self, _: Context) -> Result<(u64, stillpoint_protocol::HostFacts)> {
        Err(Problem::invalid("a light host has no machine to try"))
    }

    async fn stats(&self, _: Context) -> Result<HostStats> {
        let copies = self.state.lock().sent.iter().map(|it| (it.began_s, it.ended_s)).collect();
        Ok(HostStats { wire_bytes: self.network.stream_bytes(), copies })
    }
}
