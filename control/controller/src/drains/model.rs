//! The view as the planning crate sees it. It is a copy, so that planning does not hold the view.

use std::collections::BTreeSet;
use std::hash::Hash;

use stillpoint_api::{Blocker, Size};
use stillpoint_handoff::{GuestId, Side};
use stillpoint_planning::{AtOnce, Breach, Fleet, Guest, Mobility, Refusal, Step, Terms, Why};
use stillpoint_protocol::LocalDisks;
use stillpoint_state::attempts::is_movable;
use stillpoint_state::drains::blockers;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::guests::disks::DiskDemand;
use stillpoint_state::records::{DrainId, GuestRecord, Life};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::fitness::Fitness;
use super::setbacks::Setbacks;
use super::survey::{self, Survey};
use crate::Controller;

/// The guests of this many of the emptiest hosts may be moved aside.
const MAKING_ROOM: usize = 256;

pub const PINNED: &str = "it is pinned to its host";

/// Whose guests a model has.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// Those of the hosts to empty, which is enough for most plans.
    Sources,
    MakingRoom,
}

impl Reach {
    /// What to try first. A small fleet is cheap to copy whole, and is searched for better plans.
    pub fn first(view: &View) -> Self {
        if view.hosts.len() > MAKING_ROOM / 2 { Self::Sources } else { Self::MakingRoom }
    }
}

#[derive(Default)]
pub struct Model {
    /// Its hosts are in the order of their names.
    pub fleet: Fleet,
    shunned: BTreeSet<usize>,
    survey: Survey,
    /// The moves that a dry run takes as made.
    landed: Vec<Step>,
}

/// Whether nothing is being done about it, or has to end first.
pub fn needs_a_place(view: &View, guest: &GuestRecord) -> bool {
    (guest.life == Life::Starting || is_movable(view, guest))
        && view.steps_of(guest.facts.id).next().is_none()
}

pub fn mobility(view: &View, setbacks: &Setbacks, guest: &GuestRecord, now: Instant) -> Mobility {
    if view.rules.of(guest.facts.id).pinned {
        Mobility::Pinned
    } else if setbacks.is_left_alone(view, guest.facts.id, now) {
        Mobility::Failing
    } else if needs_a_place(view, guest) {
        Mobility::Free
    } else {
        Mobility::Moving
    }
}

impl Controller {
    /// The fleet for a dry run of these hosts, once the moves that are under way or planned have landed.
    pub(crate) fn model_at_rest(&self, view: &View, names: &[String], is_rollout: bool) -> Model {
        let moves = view.open.iter().map(|(_, id)| view.attempts[id].attempt.guest.id);
        let moves = moves.filter_map(|id| Some(&view.guests.get(&id)?.host));
        let steps = view.evacuations.plans.values().flat_map(|plan| &plan.steps);
        let senders = moves.chain(steps.map(|step| &step.from));
        let (mut model, names) = (Model::default(), names.iter().chain(senders));
        model.load(view, &self.setbacks.lock(), names, Reach::MakingRoom, |_| is_rollout);
        model.land_moves(view);
        model
    }
}

impl Model {
    #[cfg(test)]
    pub fn new<'a>(
        view: &View,
        setbacks: &Setbacks,
        names: impl IntoIterator<Item = &'a String>,
    ) -> Self {
        let mut model = Self::default();
        model.load(view, setbacks, names, Reach::MakingRoom, |_| false);
        model
    }

    /// Brings it up to date, with what is needed to empty these hosts. It leaves out the guests
    /// that stay through the patch of a host that `is_rolled`.
    pub fn load<'a>(
        &mut self,
        view: &View,
        setbacks: &Setbacks,
        names: impl IntoIterator<Item = &'a String>,
        reach: Reach,
        is_rolled: impl Fn(&HostEntry) -> bool,
    ) {
        let now = Instant::now();
        self.survey.update(&mut self.fleet, view, &setbacks.pace);
        self.survey.fitness.obstacles.clear();
        self.landed.clear();
        self.shunned = setbacks.resting(now).filter_map(|name| self.index(name)).collect();

        let mut loaded = BTreeSet::from_iter(names.into_iter().filter_map(|it| self.index(it)));
        for waits in [false, true].into_iter().filter(|_| reach == Reach::MakingRoom) {
            let has_guests = |at: &usize| !view.hosts[self.name(*at)].guests.is_empty();
            loaded.extend(self.fleet.roomiest(waits).filter(has_guests).take(MAKING_ROOM));
        }
        tracing::trace!(
            hosts = self.survey.copied,
            with_guests = loaded.len(),
            "copied for a plan"
        );
        let mut groups = BTreeSet::new();
        for host in loaded {
            let (entry, dead_ends) = (&view.hosts[self.name(host)], &setbacks.pace.dead_ends);
            let is_dead_end = dead_ends.of(entry).is_some();
            let suspects = setbacks.pace.suspects_of(&entry.name, now);
            let suspects = Vec::from_iter(suspects.filter_map(|(name, _)| self.index(name)));
            let leaves = |id: &GuestId| !(view.rules.of(*id).may_stay() && is_rolled(entry));
            for guest in entry
                .guests
                .iter()
                .filter(|(_, id)| leaves(id))
                .map(|(_, id)| &view.guests[id].record)
            {
                let (id, spread) = (guest.facts.id, view.spread_of(guest.facts.id));
                let setback = setbacks.of(view, id);
                let tried = setback.into_iter().flat_map(|setback| &setback.tried);
                let tried = tried.chain(dead_ends.cuts.from(entry));
                groups.extend(spread.map(|spread| spread.group));
                let requires = view.rules.of(id).requires.clone();
                let requires =
                    self.survey.fitness.narrow(&mut self.fleet, (&guest.facts, entry), requires);
                let set = LocalDisks::set_of(&guest.facts.machine);
                let copy = set.and_then(|set| entry.disk_copy(set));
                let disks = copy.map(survey::disks_in).unwrap_or_default();
                let barred = DiskDemand::lasting_bars(view, &guest.facts, copy);
                let under_way = view.open_attempts(id).find(|it| it.decision.is_in_flight());
                let planned = || view.steps_of(id).next().map(|(_, step)| &step.to);
                let bound_for = under_way.map(|it| &it.ticket().to).or_else(planned);
                self.fleet.add_guest(Guest {
                    id: id.0,
                    host,
                    bytes: guest.facts.memory_bytes,
                    vcpus: guest.facts.vcpus.into(),
                    is_stopped: view.is_stopped(guest),
                    disks,
                    barred: barred.iter().filter_map(|it| self.index(it)).collect(),
                    requires,
                    spread: spread.map(|spread| (spread.group.into(), spread.by.into())),
                    mobility: mobility(view, setbacks, guest, now),
                    bound_for: bound_for.and_then(|name| self.index(name)),
                    shuns: tried.filter_map(|name| self.index(name)).collect(),
                    suspects: suspects.clone(),
                    is_desperate: is_dead_end
                        || setback.is_some_and(|it| it.blocker(now).is_some()),
                });
            }
        }
        for group in groups {
            let planned = |id| view.steps_of(id).map(move |(_, step)| (id, &*step.to));
            for (id, name) in view.places_of(group).chain(view.rules.group(group).flat_map(planned))
            {
                let Some(host) = self.index(name) else { continue };
                self.fleet.add_member(group, id.0, host);
            }
        }
    }

    /// Makes the moves that are under way or planned, but for those that are stuck.
    fn land_moves(&mut self, view: &View) {
        let now = Instant::now();
        let is_stuck = |id| {
            !is_movable(view, &view.guests[&id])
                && view
                    .open_attempts(id)
                    .any(|record| blockers::of_move(view, record, now).is_some())
        };
        for guest in 0..self.fleet.guests().len() {
            let id = self.id(guest);
            let (moves, ended): (Vec<_>, Vec<_>) =
                view.open_attempts(id).partition(|it| it.is_undecided() && !it.decision.is_over());
            for record in ended.into_iter().filter(|it| blockers::of_move(view, it, now).is_none())
            {
                let spare = if record.has_moved() { Side::Source } else { Side::Destination };
                if let Some(host) = self.index(record.host(spare))
                    && (record.is_undecided() || !record.decision.has_finished(spare))
                {
                    self.fleet.clear_copy(guest, host);
                }
            }
            let steps = view.steps_of(id).filter(|(_, step)| !step.is_under_way(view));
            let stops =
                moves.into_iter().map(|it| &it.ticket().to).chain(steps.map(|(_, step)| &step.to));
            for name in stops.filter(|_| !is_stuck(id)) {
                let Some(to) = self.index(name) else { continue };
                self.landed.push(Step { guest, from: self.fleet.guests()[guest].host, to });
                self.fleet.land(guest, to);
            }
        }
        self.fleet.come_to_rest(|guest| is_stuck(GuestId(guest.id)));
    }

    /// Makes later turns share links and seats as this rollout's limits say, also with its plans.
    pub fn pace_as(&mut self, view: &View, id: DrainId, order: &DrainRecord) {
        self.fleet.limit(AtOnce {
            hosts: order.rollout.as_ref().and_then(|terms| terms.max_emptying),
            canary: order.rollout.as_ref().and_then(|terms| Some(terms.canary?.hosts)),
            leaves_room: view.rules.wants_restarts(),
            moves: order.max_in_flight,
            per_destination: order.per_destination.or(order.per_host),
        });
        let plans = view.evacuations.plans.values().filter(|plan| plan.drain == id);
        for step in plans.flat_map(|plan| &plan.steps).filter(|step| step.is_pending(view)) {
            if let Some((from, to)) = self.index(&step.from).zip(self.index(&step.to)) {
                self.fleet.queue_copy(from, to, view.bytes_to_expect(&view.guests[&step.guest]));
            }
        }
    }

    pub fn index(&self, name: &str) -> Option<usize> {
        survey::index(&self.fleet, name)
    }

    pub fn name(&self, host: usize) -> &String {
        &self.fleet.hosts()[host].name
    }

    pub fn id(&self, guest: usize) -> GuestId {
        GuestId(self.fleet.guests()[guest].id)
    }

    /// The guest and destination of each step, and of each move that already leaves the order's hosts.
    pub fn moves(&self, steps: &[Step], order: &DrainRecord) -> Vec<(GuestId, &String)> {
        let hosts = BTreeSet::from_iter(&order.hosts);
        let landed = self.landed.iter().filter(|step| hosts.contains(self.name(step.from)));
        landed.chain(steps).map(|step| (self.id(step.guest), self.name(step.to))).collect()
    }

    /// `view` is the one that it was made from.
    pub fn terms(&self, view: &View, order: &DrainRecord) -> Terms {
        let selectors = [&order.prefer, &order.avoid, &order.last_resort];
        let [preferred, avoided, last_resort]: [BTreeSet<usize>; 3] = selectors.map(|selector| {
            let hosts = view.hosts.values().enumerate().take_while(|_| !selector.is_empty());
            hosts.filter(|(_, host)| selector.matches(host)).map(|(at, _)| at).collect()
        });
        let soak = order.rollout.as_ref().and_then(|terms| terms.soak.as_ref());
        let canaries = soak.iter().flat_map(|soak| &soak.idle).filter_map(|name| self.index(name));
        let preferred =
            Some(BTreeSet::from_iter(canaries)).filter(|it| !it.is_empty()).unwrap_or(preferred);
        Terms { preferred, avoided, shunned: self.shunned.clone(), last_resort }
    }

    /// The same for the same question.
    pub fn fingerprint(&self, question: impl Hash) -> u64 {
        survey::digest((self.survey.digest, self.fleet.circumstances(), &self.shunned, question))
    }

    pub fn blockers(&self, view: &View, refusals: &[Refusal], order: &DrainRecord) -> Vec<Blocker> {
        let blocker = |refusal: &Refusal| {
            let guest = view.guests.get(&self.id(refusal.guest))?;
            let reason = self.reason(refusal, !order.avoid.is_empty());
            Some(Blocker { guest: guest.facts.name.clone(), host: guest.host.clone(), reason })
        };
        refusals.iter().filter_map(blocker).collect()
    }

    pub fn reason(&self, refusal: &Refusal, avoids: bool) -> String {
        let size = Size(self.fleet.guests()[refusal.guest].bytes);
        let host =
            format!("host that takes guests{}", if avoids { " and is not avoided" } else { "" });
        match &refusal.why {
            Why::Pinned => PINNED.into(),
            Why::Failing => "its moves keep failing".into(),
            Why::NoRoom => {
                format!(
                    "no room: no {host} has {size} to spare once this host's other guests have places"
                )
            }
            Why::Rule(Breach::Requires { key, .. })
            | Why::NoPlanFound(Breach::Requires { key, .. })
                if Fitness::is_own_label(key) =>
            {
                let example = self.survey.fitness.obstacles.get(&self.id(refusal.guest).0);
                format!(
                    "no {host} can run this VM{}",
                    example.map_or("".into(), |it| format!(": {it}"))
                )
            }
            Why::Rule(Breach::Disk) | Why::NoPlanFound(Breach::Disk) => {
                let size = Size(self.fleet.guests()[refusal.guest].disks.bytes);
                format!(
                    "no room: no {host} has {size} to spare in its local folder for this VM's disks"
                )
            }
            Why::Rule(Breach::Vcpus) => format!("no room: every {host} has too few free vcpus"),
            Why::Rule(breach) => format!("a rule cannot be kept: even the closest {host} {breach}"),
            Why::NoPlanFound(breach) => format!(
                "no plan found: the closest {host} {breach} for a guest of {size}, and no moves were found that make room"
            ),
        }
    }
}
