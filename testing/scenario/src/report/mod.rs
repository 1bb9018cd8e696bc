//! The report. Its definitions are in this crate's README, and changing one breaks every comparison
//! with earlier runs.

mod guests;
mod sources;
mod spread;
mod table;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use serde::Serialize;
use stillpoint_api::{Blocker, Code, Guest, Landed, Migration, Outcome, TurnState};
use stillpoint_checker::Violation;
use stillpoint_lab::{Cores, SwitchStats};

use self::guests::{Cost, reboots_delivered, writes_delivered};
pub use self::guests::{Impact, LostWork};
use self::sources::{Floors, Sources};
pub use self::spread::Spread;
pub(crate) use self::table::Verdict;
use crate::Scenario;
use crate::fencing::Unattended;
use crate::links::Links;
use crate::meters::{Calm, Metered};
use crate::operator::Ending;
use crate::population::Member;
use crate::rolling::Night;
use crate::sick::Stalls;
use crate::storm::Tally;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub promises_broken: Vec<Violation>,
    /// Null if the drain was given up.
    pub drain_s: Option<f64>,
    /// Null if the links have no limit.
    pub floor_s: Option<f64>,
    pub ratio: Option<f64>,
    #[serde(flatten)]
    pub sources: Sources,
    pub to_move: usize,
    pub moved: usize,
    /// Guests or, for a rollout, hosts that are not done.
    pub left: usize,
    pub most_hosts_down: usize,
    pub lost: usize,
    /// Those of the lost that `guest recover` can bring back.
    pub saved: usize,
    pub committed: usize,
    /// Null if no guest has to move.
    pub moves_per_guest: Option<f64>,
    pub aborted: usize,
    pub peak_in_flight: u64,
    pub faults_unfired: usize,
    pub false_silences: usize,
    #[serde(flatten)]
    pub unattended: Unattended,
    #[serde(flatten)]
    pub impact: Impact,
    pub pause_ms: Spread,
    pub pause_executing_ms: Spread,
    pub pause_calls: usize,
    pub pause_refused: u64,
    pub load_delivered: f64,
    pub gbit_s: Option<f64>,
    pub wire_bytes: u64,
    /// What the migrations that aborted had sent.
    pub resent_bytes: u64,
    /// Final pauses that were too slow, and were tried again with the same copy.
    pub repeated_final_pauses: u32,
    /// Null if the daemons are on other machines.
    pub engine_cpu_s: Option<f64>,
    /// What the run's own process used during the drain, and what its machine lost.
    pub client_cores: Cores,
    pub groups: BTreeMap<String, Impact>,

    pub seed: u64,
    pub faults_fired: usize,
    pub snapshots_checked: u64,
    /// The parts of `load_delivered`: `writes`, `reboots` and `storm`, if they were asked for.
    pub load: BTreeMap<&'static str, f64>,
    /// How many pauses were refused with each code.
    pub pause_refusals: BTreeMap<Code, u64>,
    /// The same for each reason, which says who refused. Names and numbers are left out.
    pub pause_refusal_reasons: BTreeMap<String, u64>,
    /// How many migrations aborted for each reason.
    pub abort_reasons: BTreeMap<String, u64>,
    /// Null unless the lab has a network of its own.
    pub switch: Option<SwitchStats>,
    /// Why a drain that was given up did not end.
    pub blockers: Vec<Blocker>,
}

/// All that a run has observed. Lists of guests are in the order of `members`.
pub(crate) struct Evidence<'a> {
    pub scenario: &'a Scenario,
    pub members: &'a [Member],
    pub promises_broken: Vec<Violation>,
    /// When the drain was requested, in seconds since 1970.
    pub began_at: f64,
    pub stalls: &'a Stalls,
    pub ending: Ending,
    pub calm: Vec<Calm>,
    pub metered: Vec<Option<Metered>>,
    pub last_looks: Vec<Option<Guest>>,
    pub migrations: Vec<Migration>,
    pub storm: Tally,
    pub links: &'a Links,
    pub false_silences: usize,
    pub switch: Option<SwitchStats>,
    pub unattended: Unattended,
    pub daemon_cpu: Option<Duration>,
    pub client_cores: Cores,
    pub faults_fired: usize,
}

impl Evidence<'_> {
    fn ended(&self, outcome: Outcome) -> impl Iterator<Item = &Migration> {
        self.migrations.iter().filter(move |migration| migration.outcome == Some(outcome))
    }

    /// The guests that had to move and are alive: those that did, and those that did not.
    fn moved_and_left(&self) -> (Vec<&Member>, Vec<&Member>) {
        let drained: HashSet<String> = self.scenario.drained_hosts().into_iter().collect();
        let (mut moved, mut left) = (Vec::new(), Vec::new());
        // In a rollout, guests end on hosts that have had their turns.
        let has_left: HashSet<_> = self.ended(Outcome::Committed).map(|it| &it.guest).collect();
        let stays = |guest: &Guest| match self.ending.night {
            Some(_) => !has_left.contains(&guest.name),
            None => drained.contains(&guest.host),
        };
        for (member, look) in self.members.iter().zip(&self.last_looks).filter(|it| it.0.to_move) {
            match look {
                Some(guest) if stays(guest) => left.push(member),
                Some(_) => moved.push(member),
                None => {}
            }
        }
        (moved, left)
    }

    /// For each guest that could be read: its group, and what the drain cost it.
    fn costs(&self) -> Vec<(&str, Cost)> {
        let mut bounds = HashMap::new();
        for migration in self.ended(Outcome::Committed) {
            let Some(blackout_ms) = migration.progress.blackout_ms else { continue };
            let bound = bounds.entry(migration.guest.as_str()).or_insert(blackout_ms);
            *bound = blackout_ms.max(*bound);
        }
        let drain = self.ending.took.unwrap_or(Duration::MAX);
        let guests = self.members.iter().zip(&self.calm).zip(&self.metered);
        let costs = guests.filter_map(|((member, calm), metered)| {
            let bound = bounds.get(member.name()).copied();
            Some((member.group.as_str(), Cost::new(&calm.meter, metered.as_ref()?, drain, bound)))
        });
        costs.collect()
    }

    fn load(&self) -> BTreeMap<&'static str, f64> {
        let of_group = |name: &str| {
            let calm =
                self.members.iter().zip(&self.calm).filter(|(member, _)| member.group == name);
            writes_delivered(calm.map(|(_, calm)| &calm.meter))
        };
        let writes =
            self.scenario.groups().filter_map(|group| of_group(&group.name)).reduce(f64::min);
        let reached = self
            .calm
            .iter()
            .zip(&self.metered)
            .filter_map(|(calm, metered)| Some([&calm.meter, &metered.as_ref()?.meter]));
        let parts = [
            ("writes", writes),
            ("reboots", reboots_delivered(reached.flatten())),
            ("storm", self.storm.delivered()),
        ];
        parts.into_iter().filter_map(|(name, share)| Some((name, share?))).collect()
    }

    /// Empty for a rollout, whose hosts wait for their turns, and without a floor.
    fn sources(&self) -> Sources {
        let Self { scenario, members, .. } = self;
        match scenario.floor_s(members).zip(scenario.source_floor_s(members)) {
            Some((drain_s, source_s)) if scenario.rollout.is_none() && source_s > 0.0 => {
                let (hosts, floors) = (scenario.drained_hosts(), Floors { drain_s, source_s });
                Sources::of(&hosts, self.began_at, floors, &self.migrations, self.stalls)
            }
            _ => Sources::default(),
        }
    }

    fn abort_reasons(&self) -> BTreeMap<String, u64> {
        let mut reasons = BTreeMap::new();
        for migration in self.ended(Outcome::Aborted) {
            *reasons.entry(migration.reason.clone().unwrap_or_default()).or_default() += 1;
        }
        reasons
    }
}

impl Report {
    pub(crate) fn new(evidence: Evidence) -> Self {
        let Evidence { scenario, members, storm, links, .. } = &evidence;
        let drain_s = evidence.ending.took.map(|took| took.as_secs_f64());
        let floor_s = scenario.floor_s(members);
        let (moved, left) = evidence.moved_and_left();
        let moved_bits =
            8.0 * moved.iter().map(|member| member.nonzero_bytes() as f64).sum::<f64>();
        let costs = evidence.costs();
        let impact_on = |group: Option<&str>| {
            let chosen = costs.iter().filter(|(name, _)| group.is_none_or(|group| group == *name));
            Impact::of(&chosen.map(|(_, cost)| cost).collect::<Vec<_>>())
        };
        let load = evidence.load();
        let night = evidence.ending.night.as_ref();
        let limits_broken = night.map_or(Vec::new(), |night| {
            [night.broken.clone(), night.moves_out_of_turn(&evidence.migrations)].concat()
        });
        let copy_cpu_s: f64 = evidence.metered.iter().flatten().map(|it| it.meter.copy_cpu_s).sum();
        let to_move = members.iter().filter(|member| member.to_move).count();
        let committed = evidence.ended(Outcome::Committed).count();
        Self {
            drain_s,
            floor_s,
            ratio: drain_s
                .zip(floor_s.filter(|floor| *floor > 0.0))
                .map(|(drain, floor)| drain / floor),
            sources: evidence.sources(),
            to_move,
            moved: moved.len(),
            left: night.map_or(left.len(), |Night { rollout, .. }| {
                rollout
                    .hosts
                    .iter()
                    .filter(|it| it.state != TurnState::Done && !it.replaced)
                    .count()
            }),
            most_hosts_down: night.map_or(scenario.drained().count(), |it| it.most_hosts_down),
            lost: evidence.last_looks.iter().filter(|look| look.is_none()).count(),
            saved: evidence.migrations.iter().filter(|it| it.landed == Some(Landed::Saved)).count(),
            committed,
            moves_per_guest: (to_move > 0).then(|| committed as f64 / to_move as f64),
            aborted: evidence.ended(Outcome::Aborted).count(),
            peak_in_flight: links.peak_in_flight(),
            faults_unfired: scenario.faults().count().saturating_sub(evidence.faults_fired),
            unattended: evidence.unattended.clone(),
            false_silences: evidence.false_silences,
            switch: evidence.switch,
            impact: impact_on(None),
            pause_ms: storm.pause_ms.iter().copied().collect(),
            pause_executing_ms: storm.pause_executing_ms.iter().copied().collect(),
            pause_calls: storm.pause_ms.len(),
            pause_refused: storm.refusals.values().sum(),
            load_delivered: load.values().copied().fold(1.0, f64::min),
            gbit_s: drain_s.map(|drain_s| moved_bits / 1e9 / drain_s),
            wire_bytes: links.wire_bytes(),
            repeated_final_pauses: (evidence.migrations.iter())
                .map(|it| it.progress.final_pauses.saturating_sub(1))
                .sum(),
            resent_bytes: evidence.ended(Outcome::Aborted).map(|it| it.progress.sent_bytes).sum(),
            engine_cpu_s: evidence.daemon_cpu.map(|cpu| cpu.as_secs_f64() + copy_cpu_s),
            client_cores: evidence.client_cores,
            groups: scenario
                .groups()
                .map(|it| (it.name.clone(), impact_on(Some(&it.name))))
                .collect(),
            seed: scenario.seed,
            faults_fired: evidence.faults_fired,
            snapshots_checked: storm.snapshots_checked,
            load,
            pause_refusals: storm.refusals.clone(),
            pause_refusal_reasons: storm.refusal_reasons.clone(),
            abort_reasons: evidence.abort_reasons(),
            blockers: if drain_s.is_some() { Vec::new() } else { evidence.ending.blockers },
            promises_broken: [evidence.promises_broken, limits_broken].concat(),
        }
    }

    /// Whether the drain ended, and every promise was kept.
    pub fn is_good(&self) -> bool {
        self.promises_broken.is_empty() && self.drain_s.is_some()
    }
}
