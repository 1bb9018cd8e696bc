//! A host whose guests are only records.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::*;
use stillpoint_handoff::restart::Pass;
use stillpoint_handoff::{AttemptId, GuestId, Incarnation, Mark, Side};
use stillpoint_host::Uplink;
use stillpoint_protocol::record::{Carried, Holdings, Offer};
use stillpoint_protocol::*;
use stillpoint_runstate::{Answer, Request, Stops};
use tokio::time::sleep;

use crate::guests::Authorities;
use crate::moves::LightPart;
use crate::report::Sending;

/// Its daemon never restarts.
const BOOT: u64 = 1;

pub struct LightHost {
    me: std::sync::Weak<Self>,
    dice: Entropy,
    name: String,
    pub facts: HostFacts,
    pub network: Arc<dyn Network>,
    pub uplink: Uplink,
    /// The mean time that a copy is taken to last.
    pub copy_time: Duration,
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
    record: Carried,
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
        copy_time: Duration,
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
            facts,
            uplink: Uplink::new(network.clone(), controllers),
            network,
            copy_time,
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

    pub async fn beat(self: Arc<Self>) {
        loop {
            let beat = {
                let state = self.state.lock();
                Heartbeat {
                    facts: self.facts.clone(),
                    boot: BOOT,
                    digest: digest(state.owned().map(|copy| (copy.guest.id, copy.generation))),
                    rescues: Some(Vec::new()),
                    has_deleted: false,
                    has_dead: false,
                    stored_revocations: None,
                    record: state.record.digests(&self.name),
                    snapshots: None,
                    oldest_hold: None,
                }
            };
            let (pulse, rest) = self.uplink.heartbeat(&beat, self.dice.draw()).await;
            if let Ok(pulse) = pulse {
                self.state.lock().keeper = pulse.controllers.into_iter().next();
            }
            sleep(rest).await;
        }
    }
}

fn not_simulated<T>() -> Result<T> {
    Err(Problem::invalid("a lightweight host does not simulate that call"))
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
        _: Option<Incarnation>,
    ) -> Result<Inventory> {
        let state = self.state.lock();
        let copies = state.copies.values().cloned().collect();
        Ok(Inventory {
            machine_boot: 0,
            boot: BOOT,
            copies,
            attempts: Vec::new(),
            arrivals: Vec::new(),
            departures: Vec::new(),
            deleted: Vec::new(),
            graves: Vec::new(),
            deleted_at: Vec::new(),
            dead: Vec::new(),
            unfinished_snapshots: 0,
            snapshots: None,
            rescues: Some(Vec::new()),
            record: state.record.digests(&self.name),
            stored_cordon: state.record.cordon_stamp(&self.name),
            unstored_cordon: None,
            is_unheard: false,
            lost_heartbeat: None,
            is_going_down: false,
            reboot_obstacle: None,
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
        _: Context,
        _: GuestId,
        _: NewGuest,
        _: u64,
        _: Option<Incarnation>,
        _: Option<GuestId>,
        _: Option<stillpoint_protocol::HostTime>,
        _: Option<Stops>,
    ) -> Result<Guest> {
        not_simulated()
    }

    async fn time(&self, _: Context) -> Result<stillpoint_protocol::HostTime> {
        not_simulated()
    }

    async fn auditor(&self, _: Context) -> Result<Incarnation> {
        not_simulated()
    }

    async fn show(&self, _: Context, id: GuestId) -> Result<Guest> {
        let copy = self.state.lock().copies.get(&id).cloned();
        let copy = copy.ok_or_else(|| Problem::new(Code::NotHere, "the guest is not here"))?;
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
            doubts: Default::default(),
        })
    }

    async fn history(&self, _: Context, _: GuestId) -> Result<Vec<Event>> {
        not_simulated()
    }

    async fn delete(&self, _: Context, _: GuestId) -> Result<()> {
        not_simulated()
    }

    async fn checksum(&self, _: Context, _: GuestId) -> Result<Checksums> {
        not_simulated()
    }

    async fn meter(&self, _: Context, _: GuestId, _: Option<String>) -> Result<serde_json::Value> {
        not_simulated()
    }

    async fn take_snapshot(&self, _: Context, _: GuestId, _: SnapshotTry) -> Result<SnapshotTaken> {
        not_simulated()
    }

    async fn snapshots(
        &self,
        _: Context,
        _: Option<String>,
        _: u64,
        _: Option<String>,
    ) -> Result<SnapshotBatch> {
        not_simulated()
    }

    async fn snapshot(&self, _: Context, _: String) -> Result<Snapshot> {
        not_simulated()
    }

    async fn traces(
        &self,
        _: Context,
        _: GuestId,
        _: Option<String>,
        _: Option<Vec<AttemptId>>,
    ) -> Result<Traces> {
        not_simulated()
    }

    async fn lend_rescue(&self, _: Context, _: Recovery) -> Result<()> {
        not_simulated()
    }

    async fn pass(&self, _: Context, _: GuestId) -> Result<Pass> {
        not_simulated()
    }

    async fn restart(&self, _: Context, _: RestartOrder) -> Result<()> {
        not_simulated()
    }

    async fn knock(&self, context: Context, address: String) -> Result<bool> {
        self.network.knock(&address, context.budget / 2).await
    }

    async fn recover(
        &self,
        _: Context,
        _: Recovery,
        _: Option<Stops>,
        _: Option<Pass>,
    ) -> Result<Guest> {
        not_simulated()
    }

    async fn outdate_rescues(&self, _: Context, _: GuestId, _: u64) -> Result<()> {
        not_simulated()
    }

    async fn delete_snapshot(&self, _: Context, _: String) -> Result<()> {
        not_simulated()
    }

    async fn note_closed(&self, _: Context, _: String) -> Result<()> {
        not_simulated()
    }

    async fn forget_deleted(
        &self,
        _: Context,
        _: Vec<GuestId>,
        _: Option<Vec<GuestId>>,
    ) -> Result<()> {
        not_simulated()
    }

    async fn inspect(&self, _: Context, _: Vec<GuestFacts>) -> Result<Vec<(GuestId, Inspection)>> {
        not_simulated()
    }

    async fn reboot_obstacle(&self, _: Context) -> Result<Option<String>> {
        Ok(None)
    }

    async fn stats(&self, _: Context) -> Result<HostStats> {
        not_simulated()
    }
}
