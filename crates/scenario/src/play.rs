//! One run of a scenario, from an empty folder to its report.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::{Drain, Filter, Migration, Outcome, Size};
use stillpoint_guest::Witness;
use stillpoint_history::History;
use stillpoint_http::{Client, new_request_id};
use stillpoint_lab::{Cluster, LabConfig, LedgerKind};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::faults::{Damage, Saboteur};
use crate::format::Target;
use crate::inspection::{CALLS_AT_ONCE, steps_often};
use crate::links::Links;
use crate::operator::{Ending, Operator};
use crate::population::{Member, host_name};
use crate::report::Evidence;
use crate::retry::persist_for;
use crate::storm::Storm;
use crate::{Narrator, Recorder, Report, Scenario, meters};

const CREATE_WITHIN: Duration = Duration::from_secs(30);
const STORM_ENDS_WITHIN: Duration = Duration::from_secs(30);
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// One connection carries this many storm calls a second with room to spare.
const CALLS_PER_CONNECTION: f64 = 1500.0;
/// Each costs a walk over all processes, so a large fleet is sampled.
const HOSTS_SEARCHED: usize = 8;

/// The lab on which a scenario is played.
#[derive(Clone, Debug)]
pub struct Stage {
    pub dir: PathBuf,
    /// The `stillpoint` binary.
    pub program: PathBuf,
    pub ledger: LedgerKind,
    pub controllers: usize,
}

pub struct Run {
    pub report: Report,
    pub history: History,
}

/// Starts a lab, plays the scenario and ends the lab. Dropping the future ends it too.
pub async fn play(scenario: &Scenario, stage: &Stage, narrator: &Narrator) -> Result<Run> {
    let members = scenario.population();
    let config = lab_config(scenario, &members, stage);
    config.check()?;
    narrator.say(format!("Starting {} hosts", config.hosts));
    let cluster = Cluster::start(config).await?;
    let performance = Performance {
        scenario,
        members: &members,
        cluster: &cluster,
        narrator,
        recorder: Recorder::new(cluster.client()),
        links: Links::default(),
        damage: Mutex::default(),
        migrations: Mutex::default(),
    };
    let run = performance.run().await;
    cluster.shutdown().await?;
    run
}

fn lab_config(scenario: &Scenario, members: &[Member], stage: &Stage) -> LabConfig {
    let fleet = scenario.fleet();
    LabConfig {
        hosts: fleet.hosts,
        link: fleet.link,
        host_memory: fleet.host_memory,
        ledger: stage.ledger,
        controllers: stage.controllers,
        proxied: scenario.faults().any(|fault| fault.kind.needs_proxy()),
        steps: scenario.faults().any(|fault| fault.when.is_some()),
        witness: true,
        guests: scenario.needs(members),
        ..LabConfig::new(&stage.dir, &stage.program)
    }
}

struct Performance<'a> {
    scenario: &'a Scenario,
    members: &'a [Member],
    cluster: &'a Cluster,
    narrator: &'a Narrator,
    recorder: Recorder,
    links: Links,
    damage: Mutex<Damage>,
    /// The last look at each migration, since a ledger may forget them.
    migrations: Mutex<BTreeMap<String, Migration>>,
}

impl Performance<'_> {
    async fn run(&self) -> Result<Run> {
        let Self { scenario, members, cluster, narrator, .. } = *self;
        for fault in scenario.faults() {
            if let Target::Node(name) = &fault.target {
                cluster.node(name)?;
            }
        }
        self.populate().await?;
        let client = self.recorder.client();
        let callers = self.storm_callers()?;
        let calm = meters::before_drain(client, members).await?;

        narrator.say(format!(
            "Draining {} of {} hosts",
            scenario.drain().hosts,
            scenario.fleet().hosts
        ));
        let cpu_before = cluster.engine_cpu();
        let mut storm = Storm::start(scenario, members, callers);
        let (ending, cpu_after) = self.drain(&mut storm).await?;
        narrator.say("Checking every guest");
        let metered = meters::after_drain(client, members, &calm).await;
        self.expect_no_process_left(&ending)?;
        let storm = storm.finish(STORM_ENDS_WITHIN).await;
        self.await_last_migrations().await;
        let dead = self.damage.lock().dead.clone();
        let living = (0..scenario.fleet().hosts).map(host_name).filter(|host| !dead.contains(host));
        self.links.read_at_end(client, living.collect()).await;
        let subjects: Vec<_> =
            members.iter().map(|it| (it.name(), steps_often(&it.spec.workload))).collect();
        let last_looks = self.recorder.inspect(&subjects).await;

        let witnesses =
            Witness::read_all(&cluster.witness_dir()).context("cannot read the vCPUs' record")?;
        let history = self.recorder.finish(witnesses);
        let report = Report::new(Evidence {
            scenario,
            members,
            promises_broken: history.check(),
            ending,
            calm,
            metered,
            last_looks,
            migrations: std::mem::take(&mut *self.migrations.lock()).into_values().collect(),
            storm,
            links: &self.links,
            daemon_cpu: cpu_after.saturating_sub(cpu_before),
            faults_fired: self.damage.lock().fired,
        });
        Ok(Run { report, history })
    }

    /// Makes the guests, and has each sum its memory.
    async fn populate(&self) -> Result<()> {
        let bytes = self.members.iter().map(|member| member.spec.memory.0).sum::<u64>();
        let memory = Size(bytes.next_multiple_of(1 << 20));
        self.narrator.say(format!("Making {} guests with {memory} of memory", self.members.len()));
        let make = async |member: &Member| {
            let mut spec = member.spec.clone();
            spec.request_id = Some(new_request_id());
            persist_for(CREATE_WITHIN, || self.recorder.create(spec.clone())).await?;
            persist_for(CREATE_WITHIN, || self.recorder.sum(member.name())).await
        };
        let at_once = (4 * self.scenario.drain().hosts).min(2 * CALLS_AT_ONCE);
        let made = stream::iter(self.members).map(|member| async move {
            make(member).await.with_context(|| format!("cannot make the guest {}", member.name()))
        });
        made.buffer_unordered(at_once).try_collect().await
    }

    fn storm_callers(&self) -> Result<Vec<Recorder>> {
        let storm = self.scenario.storm();
        let calls = 2.0 * (storm.pause + storm.suspend) + storm.late_resume;
        let connections = (calls / CALLS_PER_CONNECTION).ceil().max(1.0) as usize;
        (0..connections)
            .map(|_| Ok(self.recorder.through(Client::new(self.cluster.client_config())?)))
            .collect()
    }

    /// Returns with the daemons' CPU time at the drain's end, once its faults have healed.
    async fn drain(&self, storm: &mut Storm) -> Result<(Ending, Duration)> {
        let Self { scenario, cluster, narrator, recorder, links, damage, .. } = self;
        let operator = Operator { client: recorder.client(), scenario, damage };
        let over = CancellationToken::new();
        let saboteur = Saboteur { cluster, recorder, links, narrator, damage, over: &over };
        let guests_each = scenario.groups().map(|group| group.per_host as u64).sum();
        let start = Instant::now();
        let operate = async {
            let show =
                |drain: &Drain| narrator.show(&drain.hosts, guests_each, storm.pause_calls());
            let ending = operator.drain(start, show).await;
            storm.stop();
            let cpu = cluster.engine_cpu();
            over.cancel();
            narrator.end_bars();
            Ok((ending?, cpu))
        };
        let watch = async { Ok(over.run_until_cancelled(self.watch_migrations()).await) };
        let ((ending, cpu), (), _) =
            tokio::try_join!(operate, saboteur.play(scenario, start), watch)?;
        if damage.lock().fired > 0 {
            cluster.ready().await?;
        }
        operator.wind_up(&ending).await;
        Ok((ending, cpu))
    }

    async fn look_at_migrations(&self) -> Option<Vec<Migration>> {
        let migrations = self.recorder.migrations(Filter::default()).await.ok()?;
        self.migrations.lock().extend(migrations.iter().map(|it| (it.id.clone(), it.clone())));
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
        let dead = self.damage.lock().dead.clone();
        let is_over = |it: &Migration| match it.outcome {
            Some(Outcome::Committed) => it.activated || dead.contains(&it.to),
            outcome => outcome.is_some(),
        };
        while !self.look_at_migrations().await.is_some_and(|all| all.iter().all(is_over))
            && Instant::now() < give_up
        {
            sleep(WATCH_EVERY).await;
        }
    }

    /// `drain_s` rests on the engine's word that a host is safe to reboot, so that word is tested.
    fn expect_no_process_left(&self, ending: &Ending) -> Result<()> {
        for host in ending.emptied.iter().take(HOSTS_SEARCHED) {
            let left = self.cluster.guest_processes(Some(host)).len();
            ensure!(left == 0, "{host} was called safe to reboot, but has {left} guest processes");
        }
        Ok(())
    }
}
