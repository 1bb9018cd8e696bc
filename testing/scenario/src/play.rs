//! One run of a scenario, from an empty folder to its report.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::{Drain, Filter, Migration, NewGuest, Size};
use stillpoint_checker::{Event, History};
use stillpoint_http::{Client, ClientConfig, Direct, new_request_id};
use stillpoint_lab::{Cluster, Cores, OwnCpu, host_name};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::attached::Attached;
use crate::faults::{Damage, Saboteur};
use crate::fencing::{self, Fences};
use crate::inspection::steps_often;
use crate::links::Links;
use crate::operator::{Ending, Operator};
use crate::placement::Groups;
use crate::population::Member;
use crate::report::Evidence;
use crate::retry::{CALLS_AT_ONCE, Grace, persist_for};
use crate::rolling::Roller;
use crate::sick::{Sickness, Stalls};
use crate::silences::Silences;
use crate::storm::Storm;
use crate::timeline::{Timeline, now_s};
use crate::venue::{Stage, Venue};
use crate::{Narrator, Recorder, Report, Scenario, meters};

const CREATE_WITHIN: Duration = Duration::from_secs(30);
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// One connection carries this many storm calls a second with room to spare.
const CALLS_PER_CONNECTION: f64 = 1500.0;
/// A call for a guest that is out of reach is tried on every controller that its client knows.
const CONTROLLERS_PER_CALLER: usize = 3;

pub struct Run {
    pub report: Report,
    pub history: History,
    pub timeline: Timeline,
}

/// Starts a lab, plays the scenario and ends the lab. Dropping the future ends it too.
pub async fn play(scenario: &Scenario, stage: &Stage, narrator: &Narrator) -> Result<Run> {
    let members = scenario.population();
    narrator.say(format!("Starting {} hosts", scenario.fleet().hosts));
    let cluster = stage.start(scenario, &members).await?;
    let performance = Performance::new(scenario, &members, Venue::Own(&cluster), narrator)?;
    let run = tokio::select! {
        run = performance.run() => run,
        never = cluster.serve_switches() => match never {},
    };
    cluster.shutdown().await?;
    run
}

/// Plays the scenario on a running cluster, and leaves its guests there.
pub async fn play_attached(
    scenario: &Scenario,
    cluster: &Attached,
    narrator: &Narrator,
) -> Result<Run> {
    let members = scenario.population();
    anyhow::ensure!(scenario.rollout.is_none(), "a rollout kills daemons, so it needs its own lab");
    anyhow::ensure!(scenario.fleet().fence.is_none(), "power switches need a lab of the run's own");
    let performance = Performance::new(scenario, &members, Venue::Attached(cluster), narrator)?;
    narrator.say(format!("Waiting for {} hosts", scenario.fleet().hosts));
    cluster.await_fleet(scenario, performance.recorder.client()).await?;
    performance.run().await
}

struct Performance<'a> {
    scenario: &'a Scenario,
    members: &'a [Member],
    venue: Venue<'a>,
    narrator: &'a Narrator,
    recorder: Recorder,
    links: Links,
    silences: Silences,
    fences: Fences,
    damage: Mutex<Damage>,
    stalls: Mutex<Stalls>,
    groups: Mutex<Groups<'a>>,
    /// The last look at each migration, since a ledger may forget them.
    migrations: Mutex<BTreeMap<String, Migration>>,
}

impl<'a> Performance<'a> {
    fn new(
        scenario: &'a Scenario,
        members: &'a [Member],
        venue: Venue<'a>,
        narrator: &'a Narrator,
    ) -> Result<Self> {
        let recorder = Recorder::new(Client::new(venue.access())?);
        let (links, silences, damage, stalls, migrations) = Default::default();
        Ok(Self {
            scenario,
            members,
            venue,
            narrator,
            recorder,
            links,
            silences,
            fences: Fences::default(),
            damage,
            stalls,
            groups: Mutex::new(Groups::new(scenario, members)),
            migrations,
        })
    }

    async fn run(&self) -> Result<Run> {
        let Self { scenario, members, venue, narrator, .. } = *self;
        self.populate().await?;
        let client = self.recorder.client();
        let callers = self.storm_callers()?;
        let calm = meters::before_drain(client, members).await?;
        if let Venue::Attached(cluster) = venue {
            cluster.await_drain_time().await?;
        }

        narrator.say(format!(
            "Draining {} of {} hosts",
            scenario.drained().count(),
            scenario.fleet().hosts
        ));
        let switch_stats = || venue.own().and_then(Cluster::take_switch_stats);
        switch_stats();
        let cpu_before = venue.daemon_cpu();
        let mut storm = Storm::start(scenario, members, callers, venue.own().is_some());
        let began_at = now_s();
        let (ending, cpu_after, client_cores) = self.drain(&mut storm).await?;
        let switch = switch_stats();
        let fence = scenario.fleet().fence;
        let to_fence = fence.map(|_| self.damage.lock().dead.clone()).unwrap_or_default();
        self.fences.await_restarts(client, members, &to_fence).await;
        narrator.say("Checking every guest");
        let grace = Grace::begin();
        let metered = meters::after_drain(client, members, &calm, grace).await;
        let left_behind = venue.guests_left_on(&ending.emptied);
        let storm = storm.finish(grace).await;
        self.await_last_migrations().await;
        let dead = self.damage.lock().dead.clone();
        let living = (0..scenario.fleet().hosts).map(host_name).filter(|host| !dead.contains(host));
        self.links.read_at_end(client, living.collect()).await;
        let subjects: Vec<_> =
            members.iter().map(|it| (it.name(), steps_often(&it.spec.workload))).collect();
        let last_looks = self.recorder.inspect_within(grace, &subjects).await;

        if let Venue::Attached(cluster) = venue {
            cluster.faults()?.into_iter().for_each(|fault| self.recorder.push(Event::Fault(fault)));
        }
        let cuts = venue.own().map(Cluster::cuts_by_agents).unwrap_or_default();
        fencing::events(members, &cuts).into_iter().for_each(|event| self.recorder.push(event));
        let history = self.recorder.finish(venue.witnesses()?);
        narrator.say(format!("Judging {} events", history.events.len()));
        let bad_disks = venue.check_disks(client, members).await;
        let faults = history.events.iter().filter_map(|event| match event {
            Event::Fault(fault) => Some(fault),
            _ => None,
        });
        let misplaced = self.groups.lock().check(members, &self.migrations.lock(), &last_looks);
        let migrations = Vec::from_iter(self.migrations.lock().values().cloned());
        let turns = ending.night.iter().flat_map(|night| night.rollout.hosts.clone()).collect();
        let stalls = std::mem::take(&mut *self.stalls.lock());
        let report = Report::new(Evidence {
            scenario,
            members,
            promises_broken: [
                history.check(),
                fencing::forbidden_cuts(fence, &cuts),
                left_behind,
                misplaced,
                bad_disks,
                venue.corruptions(members),
            ]
            .concat(),
            began_at,
            stalls: &stalls,
            ending,
            calm,
            metered,
            last_looks,
            migrations: migrations.clone(),
            storm,
            links: &self.links,
            unattended: self.fences.sum_up(&history, &cuts),
            false_silences: self.silences.unexplained_by(faults),
            switch,
            daemon_cpu: cpu_after
                .zip(cpu_before)
                .map(|(after, before)| after.saturating_sub(before)),
            client_cores,
            faults_fired: self.damage.lock().fired,
        });
        let (drain_s, floor_s, copies) = (report.drain_s, report.floor_s, self.links.copies());
        let timeline = Timeline { began_at, drain_s, floor_s, migrations, copies, stalls, turns };
        Ok(Run { report, history, timeline })
    }

    /// Makes the guests, and has each sum its memory.
    async fn populate(&self) -> Result<()> {
        let tell = || self.scenario.tell_uplinks(self.recorder.client());
        persist_for(CREATE_WITHIN, tell).await.context("cannot set the uplinks")?;
        let bytes = self.members.iter().map(|member| member.spec.memory.0).sum::<u64>();
        let memory = Size(bytes.next_multiple_of(1 << 20));
        self.narrator.say(format!("Making {} guests with {memory} of memory", self.members.len()));
        // Filling a disk blocks, so no call is under way meanwhile.
        let specs = self.members.iter().map(|member| self.venue.furnish(member));
        let specs = specs.collect::<Result<Vec<_>>>().context("cannot make the VMs' files")?;
        let make = async |member: &Member, mut spec: NewGuest| {
            spec.request_id = Some(new_request_id());
            persist_for(CREATE_WITHIN, || self.recorder.create(spec.clone())).await?;
            self.venue.await_boot(&spec).await?;
            anyhow::Ok(persist_for(CREATE_WITHIN, || self.recorder.sum(member.name())).await?)
        };
        let sources = self.scenario.drained().count();
        let at_once = (4 * sources).min((2 * CALLS_AT_ONCE).max(sources / 3));
        let made = stream::iter(self.members.iter().zip(specs)).map(|(member, spec)| async move {
            make(member, spec)
                .await
                .with_context(|| format!("cannot make the guest {}", member.name()))
        });
        made.buffer_unordered(at_once).try_collect().await
    }

    fn storm_callers(&self) -> Result<Vec<Recorder>> {
        let storm = self.scenario.storm();
        let calls = 2.0 * (storm.pause + storm.suspend) + storm.late_resume;
        let connections = (calls / CALLS_PER_CONNECTION).ceil().max(1.0) as usize;
        let access = self.venue.access();
        let direct = if storm.direct { Direct::Always } else { Direct::Never };
        let caller = |index: usize| {
            let controllers = access.api.iter().cycle().skip(index * CONTROLLERS_PER_CALLER);
            let api =
                controllers.take(access.api.len().min(CONTROLLERS_PER_CALLER)).cloned().collect();
            Ok(self
                .recorder
                .through(Client::going(direct, &ClientConfig { api, ..access.clone() })?))
        };
        (0..connections.max(access.api.len().div_ceil(CONTROLLERS_PER_CALLER)))
            .map(caller)
            .collect()
    }

    /// Returns with the daemons' CPU time at the drain's end and the run's own use, once its faults have healed.
    async fn drain(&self, storm: &mut Storm) -> Result<(Ending, Option<Duration>, Cores)> {
        let Self { scenario, venue, narrator, recorder, damage, .. } = self;
        let operator = Operator { client: recorder.client(), scenario, damage };
        let over = CancellationToken::new();
        let guests_each = scenario.groups().map(|group| group.per_host as u64).sum();
        let (start, own_cpu) = (Instant::now(), OwnCpu::read());
        let operate = async {
            let show =
                |drain: &Drain| narrator.show(&drain.hosts, guests_each, storm.pause_calls());
            let ending = match venue.own().zip(scenario.rollout.as_ref()) {
                Some((cluster, table)) => {
                    let (operator, links) = (&operator, &self.links);
                    Roller { operator, cluster, recorder, links, table }.roll(start).await
                }
                None => operator.drain(start, show).await,
            };
            storm.stop();
            let (cpu, cores) = (venue.daemon_cpu(), own_cpu.cores_since());
            over.cancel();
            narrator.end_bars();
            Ok((ending?, cpu, cores))
        };
        let watches = join(self.watch_migrations(), self.silences.watch(recorder.client()));
        let watches = join(watches, self.fences.watch(recorder.client(), scenario.fleet().fence));
        let watch = async { Ok(over.run_until_cancelled(watches).await) };
        let limp = async {
            let Some(cluster) = venue.own() else { return Ok(()) };
            Sickness { cluster, recorder, stalls: &self.stalls, over: &over }.play(scenario).await
        };
        let ((ending, cpu, cores), (), (), _) =
            tokio::try_join!(operate, self.suffer_faults(start, &over), limp, watch)?;
        operator.wind_up(&ending).await;
        Ok((ending, cpu, cores))
    }

    /// Returns once the drain is `over` and all faults that heal have done so.
    async fn suffer_faults(&self, start: Instant, over: &CancellationToken) -> Result<()> {
        let Self { scenario, narrator, recorder, links, damage, .. } = self;
        match self.venue {
            Venue::Own(cluster) if scenario.faults().next().is_some() => {
                Saboteur { cluster, recorder, links, narrator, damage, over }
                    .play(scenario, start)
                    .await?;
                over.cancelled().await;
                cluster.ready().await?;
            }
            Venue::Own(_) => {}
            Venue::Attached(cluster) => {
                let healed = async {
                    over.cancelled().await;
                    while damage.lock().healing > 0 {
                        sleep(WATCH_EVERY).await;
                    }
                };
                tokio::select! {
                    () = cluster.follow_faults(damage) => {}
                    () = healed => {}
                }
            }
        }
        Ok(())
    }

    async fn look_at_migrations(&self) -> Option<Vec<Migration>> {
        let migrations = self.recorder.migrations(Filter::default()).await.ok()?;
        self.migrations.lock().extend(migrations.iter().map(|it| (it.id.clone(), it.clone())));
        self.groups.lock().look(&migrations);
        Some(migrations)
    }

    async fn watch_migrations(&self) {
        loop {
            let asked = Instant::now();
            let answered = self.look_at_migrations().await.is_some();
            // A long list must not become a load of its own.
            sleep(if answered { WATCH_EVERY.max(10 * asked.elapsed()) } else { WATCH_EVERY }).await;
        }
    }

    /// One that outlasts this has missed its deadline, which the history then shows.
    async fn await_last_migrations(&self) {
        let give_up = Instant::now() + self.scenario.longest_deadline() + Duration::from_secs(10);
        let is_over = |it: &Migration| it.landed.is_some();
        while !self.look_at_migrations().await.is_some_and(|all| all.iter().all(is_over))
            && Instant::now() < give_up
        {
            sleep(WATCH_EVERY).await;
        }
    }
}
