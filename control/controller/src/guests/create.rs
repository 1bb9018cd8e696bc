//! Creates a guest: takes its name and its room in the ledger, and then tells its host.

use std::ops::Range;
use std::time::Duration;

use stillpoint_api::{
    Code, DeviceModel, Guest, GuestState, MachineKind, NewGuest, Problem, Result, Rules, Size, Vm,
    Workload,
};
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_protocol::{BEGIN_WITHIN, COMMAND_BUDGET, GuestFacts, HostClient, HostTime};
use stillpoint_runstate::Stops;
use stillpoint_state::guests::life::set_life;
use stillpoint_state::guests::{graves, time_to_fill};
use stillpoint_state::key::{Key, hash, hash_with};
use stillpoint_state::placement::{
    Demand, Place, Wish, check_takes, check_takes_over, claim_addresses, claim_disks, complete,
};
use stillpoint_state::records::{GuestRecord, Life, RulesRecord};
use stillpoint_state::request::{FreshId, reused};
use stillpoint_state::retention::KEEP_AT_LEAST;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::recover::avoided_from;
use super::redefine::with_device_ids;
use super::slow_disks::{LONGEST_WORK, Work};
use crate::Controller;

/// How many hosts are tried when the caller named none.
const MAX_HOSTS: usize = 3;

/// The claim's own, that of a daemon that has just started, and that of its first audit.
const MAX_AUDITORS: usize = 3;

/// With the time that a call may take to begin, it is within a new ledger's wait for a host.
const CLAIM_SHELF_LIFE: Duration = Duration::from_secs(1);

/// Where a guest whose name was used before starts. A guest that starts at zero never gets this
/// far, and the gate counts to 2^44.
const LATER_EPOCHS: Range<u64> = 1 << 40..1 << 43;

enum Claim {
    Taken(Box<GuestRecord>, Incarnation),
    /// An earlier delivery of the request has done so.
    Repeat(GuestId),
}

pub fn name_taken(by: &GuestRecord) -> Problem {
    let (name, host, id) = (&by.facts.name, &by.host, by.facts.id);
    let detail = format!("there is already a guest named {name:?}, on {host}: {id}");
    Problem::new(Code::AlreadyExists, detail)
}

/// A hash of what a request asks for beyond the guest's facts. Its host is only a wish.
pub(super) fn terms_of(new: &NewGuest) -> u32 {
    let mut terms = serde_json::json!([new.snapshot, new.state, new.workload, new.rules()]);
    // 0.4.0 may have served the first delivery, and hashed no such key.
    if let Some(rules) = terms[3].as_object_mut().filter(|_| new.restart.is_never()) {
        rules.remove("restart");
    }
    // An import's repeat can no longer read the domain, so only its request counts.
    if let Some(domain) = &new.domain {
        terms = serde_json::json!([new.host, domain.name, domain.terms]);
    } else if let Some((terms, offset_s)) = terms.as_array_mut().zip(new.clock_offset_s) {
        terms.push(offset_s.into());
    }
    hash(&terms.to_string()) as u32
}

/// A hash of what a change of the VM can replace.
fn definition_of(new: &NewGuest) -> Option<u32> {
    Some(hash(&serde_json::json!([new.vcpus, new.memory.0, new.vm.as_ref()?]).to_string()) as u32)
}

/// A new id tells a restored VM that others may have its memory. A repeat makes the same.
fn with_new_generation(mut vm: Vm, request_id: &str) -> Vm {
    let devices = vm.hardware.iter_mut().flat_map(|it| &mut it.devices);
    for uuid in
        devices.filter(|it| it.model == DeviceModel::GenerationId).flat_map(|it| &mut it.uuid)
    {
        let [high, low] = [1, 2].map(|seed| hash_with(seed, &format!("{uuid} {request_id}")));
        *uuid = format!("{high:016x}{low:016x}");
        [20, 16, 12, 8].into_iter().for_each(|at| uuid.insert(at, '-'));
    }
    vm
}

/// An earlier release kept no such hash, and hosts give none back to a lost ledger.
fn first_form_is_gone() -> Problem {
    let detail = "this request id has made a VM that has been changed since, and what it asked \
                  for is forgotten; look at that VM, and use a new id for another";
    Problem::new(Code::TooOld, detail)
}

/// For a request of which the ledger has no guest. Hosts may have given back only its deletion.
fn check_not_deleted(view: &View, request: FreshId) -> Result<()> {
    let (record, ids) = (&view.carried, request.siblings(GuestId));
    if record.deletions.has_any(ids.clone()) || record.graves.has_any(ids) {
        let detail = "the guest that this request id made has been deleted; use a new id";
        return Err(Problem::new(Code::NotFound, detail));
    }
    Ok(())
}

/// Records that a guest that was `claimed` has started. False if that is left to an audit.
pub fn note_start(edit: &mut Edit, record: &GuestRecord, claimed: Instant) -> bool {
    match edit.view.guests.get(&record.facts.id).map(|known| known.life) {
        // The ledger may have forgotten the claim, or have trimmed the guest's deletion.
        None if claimed.elapsed() >= KEEP_AT_LEAST / 2 => return false,
        None | Some(Life::Starting) => {
            graves::delete_predecessor(edit, record.facts.id);
            set_life(edit, record, Life::Live);
        }
        Some(_) => {}
    }
    true
}

impl Controller {
    pub(crate) async fn create(&self, new: NewGuest) -> Result<Guest> {
        self.create_in_place_of(new, None, None).await
    }

    /// It may share its name with the `lost` guest, whose `stops` it gets.
    pub(super) async fn create_in_place_of(
        &self,
        new: NewGuest,
        lost: Option<GuestId>,
        stops: Option<&Stops>,
    ) -> Result<Guest> {
        new.check()?;
        self.caught_up().await?;
        let deadline = Instant::now() + time_to_fill(new.memory.0);
        let mut refusers = Vec::new();
        loop {
            let fresh = FreshId::new(new.request_id.as_deref(), &self.entropy);
            if self.store.view().guests.range(fresh.siblings(GuestId)).next().is_none() {
                self.check_not_forgotten(&new.name).await?;
            }
            let claimed = Instant::now();
            let (record, ledger) = match self
                .transact_for_client(|edit| self.claim(edit, &new, fresh, lost, stops, &refusers))
                .await?
            {
                Claim::Taken(record, ledger) => (*record, ledger),
                Claim::Repeat(id) => match self.once_created(id, deadline).await? {
                    Some(guest) => return Ok(guest),
                    None => continue,
                },
            };
            match self.start_on_host(&record, ledger, &new, stops, claimed..deadline).await {
                Err(problem) if problem.unsent || problem.code == Code::NoCapacity => {
                    refusers.push(record.host);
                    if new.host.is_some() || refusers.len() == MAX_HOSTS {
                        return Err(problem);
                    }
                }
                outcome => return outcome,
            }
        }
    }

    pub(crate) async fn restore(
        &self,
        snapshot: &str,
        name: String,
        state: Option<GuestState>,
        request_id: String,
    ) -> Result<Guest> {
        let file = match self.show_snapshot(snapshot).await {
            Ok(file) => file,
            // A repeat needs neither the file nor its host, which the guest may have left.
            Err(problem) => {
                let (snapshot, bare) = (Some(snapshot.into()), NewGuest::new(&name, 1, Size(0)));
                let terms = terms_of(&NewGuest { snapshot, state, ..bare });
                let is_same = |first: &GuestRecord| {
                    first.facts.name == name && first.terms.is_none_or(|it| it == terms)
                };
                return match self.made_by(&request_id, is_same).await? {
                    Some(guest) => Ok(guest),
                    None => self.check_not_forgotten(&name).await.and(Err(problem)),
                };
            }
        };
        let new = NewGuest {
            host: Some(file.host),
            snapshot: Some(file.id),
            machine: if file.vm.is_some() { MachineKind::Qemu } else { MachineKind::Synthetic },
            vm: file.vm.map(|vm| with_new_generation(*vm, &request_id)),
            state,
            request_id: Some(request_id),
            ..NewGuest::new(name, file.vcpus, Size(file.memory_bytes))
        };
        self.create(new).await
    }

    /// The guest that an earlier delivery of the request has made.
    pub(super) async fn made_by(
        &self,
        request_id: &str,
        is_same: impl FnOnce(&GuestRecord) -> bool,
    ) -> Result<Option<Guest>> {
        self.caught_up().await?;
        let ids = FreshId::new(Some(request_id), &self.entropy).siblings(GuestId);
        let first = self.store.view().guests.range(ids).next().map(|(_, it)| it.record.clone());
        match first {
            Some(first) if !is_same(&first) => Err(reused()),
            Some(GuestRecord { facts, .. }) => {
                self.once_created(facts.id, Instant::now() + time_to_fill(facts.memory_bytes)).await
            }
            None => Ok(None),
        }
    }

    /// Gives the refusal that the ledger would give this create.
    pub(super) async fn rehearse_create(&self, new: &NewGuest) -> Result<()> {
        new.check()?;
        let fresh = FreshId::new(None, &self.entropy);
        self.store.rehearse(|edit| self.claim(edit, new, fresh, None, None, &[]).map(drop)).await
    }

    /// For a rehearsal: gives the refusal that a successor of the `lost` guest would get.
    pub(super) fn try_claim(
        &self,
        edit: &mut Edit,
        new: &NewGuest,
        lost: GuestId,
        stops: Option<&Stops>,
    ) -> Result<()> {
        new.check()?;
        let fresh = FreshId::new(new.request_id.as_deref(), &self.entropy);
        self.claim(edit, new, fresh, Some(lost), stops, &[]).map(drop)
    }

    fn claim(
        &self,
        edit: &mut Edit,
        new: &NewGuest,
        fresh: FreshId,
        lost: Option<GuestId>,
        stops: Option<&Stops>,
        refusers: &[String],
    ) -> Result<Claim> {
        let view = edit.view;
        if let Some((id, first)) = view.guests.range(fresh.siblings(GuestId)).next() {
            let facts = &first.facts;
            let same_size = (facts.vcpus, facts.memory_bytes) == (new.vcpus, new.memory.0);
            let made = Vm::shown(&facts.machine);
            let is_as_now = match (&new.vm, &made) {
                (Some(asked), Some(made)) => same_size && asked.is_origin_of(made, id.0),
                // A host gives only the latest deleted VMs back with their definitions.
                (Some(_), None) if first.life == Life::Deleted && first.terms.is_none() => {
                    same_size
                }
                (asked, _) => same_size && asked.is_none() && facts.machine.is_none(),
            };
            let was_changed = lost.is_none() && made.is_some_and(|it| it.edition > 0);
            let same = facts.name == new.name
                && match (definition_of(new).filter(|_| was_changed), first.first_definition) {
                    (Some(asked), Some(first)) => asked == first,
                    (Some(_), None) if !is_as_now => return Err(first_form_is_gone()),
                    _ => is_as_now,
                };
            let same = same
                && match lost {
                    Some(lost) => first.is_successor_of(lost),
                    None => {
                        first.replaces.is_none() && first.terms.is_none_or(|it| it == terms_of(new))
                    }
                };
            return if same { Ok(Claim::Repeat(*id)) } else { Err(reused()) };
        }
        check_not_deleted(view, fresh)?;
        if let Some(lost) = lost {
            let is_lost = |it: &GuestRecord| it.life == Life::Lost && it.recovering_on.is_empty();
            if !view.guests.get(&lost).is_some_and(|it| is_lost(it)) {
                return Err(Problem::unsent(format!("{} has just ceased to be lost", new.name)));
            }
            if new.rules() != *view.rules.of(lost) {
                return Err(Problem::unsent(format!("{}'s rules have just changed", new.name)));
            }
            edit.require(Key::Rules(lost));
        }
        if let Some(other) = view.guests_named(&new.name).find(|it| Some(it.facts.id) != lost) {
            // A host that has yet to answer may have deleted it.
            if other.life == Life::Lost && !view.is_lost(other) {
                view.all_answered(format_args!("a guest named {:?} may exist", new.name))?;
            }
            return Err(name_taken(other));
        }
        if lost.is_none() {
            view.check_can_remember()?;
            new.vm.iter().try_for_each(|vm| claim_addresses(edit, vm, GuestId(fresh.value)))?;
            // A host says why it restores no VM that writes disks.
            if let Some(vm) =
                new.vm.as_ref().filter(|vm| new.snapshot.is_none() || !vm.writes_disks())
            {
                claim_disks(edit, vm, GuestId(fresh.value))?;
            }
        }
        let (id, rules) = (GuestId(fresh.value), new.rules());
        let mut vm = new.vm.clone();
        if let Some(vm) = vm.as_mut().filter(|_| lost.is_none()) {
            let is_local = vm.local_disks().next().is_some();
            (vm.disk_set, vm.edition) = (is_local.then(|| id.to_string()), 0);
            // A snapshot's memory goes with the devices that it had.
            if new.snapshot.is_none() {
                vm.device_ids.get_or_insert_default();
                vm.retain_ids(|id| id == stillpoint_api::TRUSTED_PATH);
            }
            vm.free_page_reporting.get_or_insert(new.snapshot.is_none());
        }
        let mut facts =
            GuestFacts { machine: vm.as_ref().map(Vm::describe), ..GuestFacts::of(id, new) };
        rules.if_stuck.map_or(Ok(()), |_| view.check_upgraded("if_stuck"))?;
        if !rules.restart.is_never() {
            view.check_upgraded("restarts")?;
        }
        view.check_may_join(lost.unwrap_or(id), &rules)?;
        let demand = Demand::new(view, &facts, &rules)?;
        let host = match &new.host {
            Some(name) if new.domain.is_some() => {
                check_takes_over(self.host_named(view, name)?, &demand)?
            }
            Some(name) => check_takes(self.host_named(view, name)?, &demand)?,
            None => {
                let home = lost.and_then(|id| view.hosts.get(&view.guests[&id].host));
                let avoided = home.map(|it| avoided_from(view, it)).unwrap_or_default();
                let has_refused = |name: &str| {
                    refusers.iter().any(|refuser| refuser == name)
                        || (stops.is_some() || new.state == Some(GuestState::Stopped))
                            && view.ignores_stops(name)
                };
                let is_unwanted =
                    |name: &str| has_refused(name) || avoided.iter().any(|it| it == name);
                let wish = Wish::of(&demand, self.entropy.draw());
                let place = match wish.shunning(&is_unwanted).place(view) {
                    // An avoided host is better than that.
                    Place::At(host) if has_refused(&host.name) => {
                        wish.shunning(&has_refused).place(view)
                    }
                    place => place,
                };
                match place {
                    Place::At(host) => host,
                    Place::Busy | Place::NoRoom => return Err(demand.fits_nowhere(view)),
                }
            }
        };
        self.check_keeps_its_power(view, &host.name)?;
        stops.map_or(Ok(()), |_| view.check_obeys_stops(&host.name))?;
        let vm = vm.zip(host.qemu());
        if let Some((mut vm, offer)) = vm {
            let is_new = lost.is_none() && new.snapshot.is_none();
            if is_new {
                vm.nics.iter_mut().for_each(|nic| _ = nic.mac_filter.get_or_insert(true));
            }
            let vm = complete(view, vm, id.0, offer, &rules.requires);
            if is_new {
                vm.check_size()?;
            }
            facts.machine = Some(vm.describe());
        }
        let mut record = GuestRecord::new(facts, host.name.clone(), 0, Life::Starting);
        record.first_definition = definition_of(new);
        record.workload =
            (new.workload != Workload::default()).then(|| new.workload.clone().into());
        (record.terms, record.replaces) = (Some(terms_of(new)), lost.map(Box::new));
        record.made_after = view.latest_stamp;
        let cause = match lost {
            Some(_) => Some(stillpoint_state::events::cause_or_itself()),
            None => stillpoint_state::events::current_cause(),
        };
        let after = Some((view.incarnation, view.revision, view.hosts.len()));
        record.creation =
            Some(stillpoint_state::records::Creation { state: new.state, cause, after }.into());
        if let Some(lost) = lost {
            let (successor, old) = (Some(id.into()), view.guests[&lost].record.clone());
            record.lineage.clone_from(&old.lineage);
            edit.put(Key::Guest(lost), &GuestRecord { successor, ..old });
        }
        fresh.guard(edit);
        edit.touch(Key::name_guard(hash(&new.name)));
        edit.touch(Key::HostGuard(host.name.clone()));
        edit.require(Key::Intent(host.name.clone()));
        edit.put(Key::Guest(id), &record);
        let digests = view.changes_of_namesakes(&new.name, lost, self.window());
        if rules != Rules::default() || !digests.is_empty() {
            edit.guard_rules(id, &rules);
            let (stamp, (served, terms)) = (view.next_stamp(self.wall_ms()), Default::default());
            edit.put(
                Key::Rules(id),
                &RulesRecord { stamp, rules: rules.clone(), served, terms, digests },
            );
        }
        Ok(Claim::Taken(record.into(), view.incarnation))
    }

    /// Zero, unless an earlier guest may have had the name, and given out stamps under it.
    fn first_epoch(&self, name: &str) -> u64 {
        let view = self.store.view();
        let has_lost_guests = view.revision_of(&Key::NamesLost) != 0
            || view.unanswered().any(|host| view.host_is(host, |host| host.record.is_none()));
        let has_namesake = view.guests_named(name).nth(1).is_some();
        if !has_lost_guests && !has_namesake && !view.used_names.may_contain(name) {
            return 0;
        }
        LATER_EPOCHS.start + self.entropy.draw::<u64>() % (LATER_EPOCHS.end - LATER_EPOCHS.start)
    }

    /// Repeats `create` only after a refusal, or it could start a guest again that has since moved on.
    /// If its outcome is unknown, the host's audits settle the record.
    async fn start_on_host(
        &self,
        record: &GuestRecord,
        ledger: Incarnation,
        new: &NewGuest,
        stops: Option<&Stops>,
        Range { start: claimed, end: deadline }: Range<Instant>,
    ) -> Result<Guest> {
        let (id, peer) = (record.facts.id, self.peer_named(&record.host)?);
        // A ledger that gets the lost guest back must learn of its successor too.
        let replaced = Vec::from_iter(record.replaces.as_deref().copied());
        tokio::join!(biased; self.spread_name(record, true), self.publish_ends(&replaced));
        let usual = deadline.saturating_duration_since(Instant::now()).max(Duration::from_secs(1));
        let is_slow = new.snapshot.is_some() || new.domain.is_some();
        let budget = if is_slow { usual.max(LONGEST_WORK) } else { usual };
        let first_epoch = self.first_epoch(&new.name);
        let outcome = async {
            if record.replaces.is_none() {
                Box::pin(self.check_no_aliases(&record.host, &record.facts)).await?;
            }
            if self.store.view().rules.record(id).is_some() {
                self.entrust_rules(id).await?;
            }
            let new = NewGuest { vm: Vm::shown(&record.facts.machine), ..new.clone() };
            let mut stops = Box::pin(self.or_requests_of_namesake(record, stops.cloned())).await?;
            if let Some(offset_s) = new.clock_offset_s {
                stops.get_or_insert_default().clock_offset_s.get_or_insert(offset_s);
            }
            let call = self.send_create(
                self.host_client(&peer, budget),
                record,
                new,
                (first_epoch, stops.as_ref()),
                (ledger, claimed),
            );
            let call = self.while_at_work(&peer, Work::Start(id), deadline, call);
            self.unless_silent(&record.host, budget, call).await
        };
        let outcome = outcome.await;
        if outcome.as_ref().is_err_and(Problem::outcome_unknown) {
            return outcome;
        }
        if outcome.is_err() {
            self.spread_name(record, false).await;
        }
        let filled_in = outcome.as_ref().ok().and_then(|it| with_device_ids(&record.facts, it));
        let record = &GuestRecord {
            facts: filled_in.unwrap_or_else(|| record.facts.clone()),
            ..record.clone()
        };
        let noted = self.store.transact(|edit| {
            if outcome.is_ok() && !note_start(edit, record, claimed) {
                return Err(Problem::unreachable("it may have been deleted since"));
            }
            let known = edit.view.guests.get(&id);
            if outcome.is_err() && known.is_some_and(|known| known.life == Life::Starting) {
                edit.delete(Key::Guest(id));
                edit.forget_rules(id);
            }
            Ok(())
        });
        // A guest that was acknowledged must be reported lost if its host dies, not unknown.
        let noted = noted.await.map_err(|problem| {
            Problem::unreachable(format!("the guest has started, but is not recorded: {problem}"))
        });
        let guest = outcome.and_then(|guest| noted.map(|()| guest))?;
        self.entrust_guest(id).await?;
        Ok(self.with_rules(id, guest))
    }

    /// A ledger that has lost the claim may let a repeat start the guest elsewhere. So the host takes
    /// the order only while its auditor is the same, and only shortly after the claim was last `seen`.
    async fn send_create(
        &self,
        host: HostClient<'_>,
        record: &GuestRecord,
        new: NewGuest,
        (first_epoch, stops): (u64, Option<&Stops>),
        (mut auditor, mut seen): (Incarnation, Instant),
    ) -> Result<Guest> {
        let (id, replaces) = (record.facts.id, record.replaces.as_deref().copied());
        // The host does not remember these refusals, so a late twin of such a call may yet act.
        let in_doubt = |problem: Problem| Problem::unreachable(problem.detail);
        for refusals in 0..MAX_AUDITORS {
            let unsent = |problem: Problem| if refusals > 0 { in_doubt(problem) } else { problem };
            let time = host.time().await.map_err(unsent)?;
            let read = Instant::now();
            if refusals > 0 || seen.elapsed() >= CLAIM_SHELF_LIFE {
                seen = Instant::now();
                self.store.sync().await.map_err(in_doubt)?;
                if self.store.view().guests.get(&id).is_none_or(|it| it.life != Life::Starting) {
                    return Err(Problem::unreachable("the ledger has dropped the create"));
                }
            }
            let left = (seen + CLAIM_SHELF_LIFE + BEGIN_WITHIN).saturating_duration_since(read);
            let lapses = HostTime { since_start: time.since_start + left, ..time };
            let (mut new, stops) = (new.clone(), stops.cloned());
            let made = match new.domain.take() {
                Some(domain) => {
                    let cause = stillpoint_state::events::cause_to_relay();
                    host.import(id, new, *domain, first_epoch, auditor, lapses, stops, cause).await
                }
                None => {
                    let (auditor, lapses) = (Some(auditor), Some(lapses));
                    host.create(id, new, first_epoch, auditor, replaces, lapses, stops).await
                }
            };
            match made {
                Err(problem) if problem.code == Code::TooLate => {}
                Err(problem) if problem.unsent => return Err(unsent(problem)),
                // It may have run and been stopped, which only an audit can find out.
                Err(gone) if gone.code == Code::NotHere => {
                    let detail = format!("it may have started, but {}", gone.detail);
                    return Err(Problem::unreachable(detail));
                }
                outcome => return outcome,
            }
            auditor = host.auditor().await.map_err(in_doubt)?;
        }
        Err(Problem::unreachable("the ledger or the host restarted during the create"))
    }

    /// None if the earlier delivery came to nothing, and its record is gone.
    async fn once_created(&self, id: GuestId, deadline: Instant) -> Result<Option<Guest>> {
        let host = self.store.view().guests.get(&id).map(|guest| guest.host.clone());
        let Some(host) = host else { return Ok(None) };
        let is_over =
            |view: &View| view.guests.get(&id).is_none_or(|guest| guest.life != Life::Starting);
        let wait = async {
            if !self.store.wait_for(Key::Guest(id), deadline, is_over).await {
                return Err(Problem::unreachable(format!(
                    "{host} has not finished creating the guest"
                )));
            }
            Ok(self.store.view().guests.contains_key(&id))
        };
        let budget = deadline.saturating_duration_since(Instant::now());
        if !self.unless_silent(&host, budget, wait).await? {
            return Ok(None);
        }
        self.entrust_guest(id).await?;
        self.show_guest(id, Instant::now() + COMMAND_BUDGET).await.map(Some)
    }
}
