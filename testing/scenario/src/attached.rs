//! A cluster that somebody else started, such as a lab across machines.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::Deserialize;
use stillpoint_api::{Filter, HostState, Problem};
use stillpoint_checker::{Fault, Harm, Nanos};
use stillpoint_http::{Client, ClientConfig};
use stillpoint_lab::host_name;
use stillpoint_synthetic::monotonic_ns;
use tokio::time::{Instant, sleep};

use crate::Scenario;
use crate::faults::Damage;

const HOSTS_UP_WITHIN: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Attached {
    pub access: ClientConfig,
    /// Where whoever causes faults declares them, one JSON object a line.
    pub faults_file: Option<PathBuf>,
    /// When the drain begins, for faults that are scheduled beforehand.
    pub drain_at: Option<SystemTime>,
}

/// Times are in seconds since 1970 on this machine's clock.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Declared {
    nodes: Vec<String>,
    harm: Harm,
    from: f64,
    until: Option<f64>,
}

impl Attached {
    /// Waits until it has the scenario's hosts. It must be unused, since its counts are cumulative.
    pub(crate) async fn await_fleet(&self, scenario: &Scenario, client: &Client) -> Result<()> {
        if scenario.faults().next().is_some() {
            bail!(Problem::invalid(
                "a scenario's faults need a lab of its own; with --attach, cause them yourself \
                 and declare them in --outside-faults"
            ));
        }
        if scenario.sick().next().is_some() {
            bail!(Problem::invalid("sick hosts need a lab of the run's own, and so no --attach"));
        }
        if scenario.network().is_some() {
            bail!(Problem::invalid("a [network] table needs a lab of its own, and so no --attach"));
        }
        self.faults()?;
        let give_up = Instant::now() + HOSTS_UP_WITHIN;
        while let Some(cause) = unreadiness(scenario, client).await? {
            if Instant::now() > give_up {
                bail!("the cluster is not ready after {HOSTS_UP_WITHIN:?}: {cause}");
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// Fails if the guests were not ready in time, since the faults would then miss their moment.
    pub(crate) async fn await_drain_time(&self) -> Result<()> {
        let Some(due) = self.drain_at else { return Ok(()) };
        match due.duration_since(SystemTime::now()) {
            Ok(wait) => sleep(wait).await,
            Err(late) => bail!("the guests were ready {:.1?} after --drain-at", late.duration()),
        }
        Ok(())
    }

    /// Keeps `damage` current, for as long as it is polled.
    pub(crate) async fn follow_faults(&self, damage: &Mutex<Damage>) {
        loop {
            // A line may be half written. The last reading, for the history, is strict.
            if let Ok(faults) = self.faults() {
                *damage.lock() = damage_at(monotonic_ns(), &faults);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(crate) fn faults(&self) -> Result<Vec<Fault>> {
        let Some(path) = &self.faults_file else { return Ok(Vec::new()) };
        read_faults(path).map_err(|cause| {
            Problem::invalid(format!("the outside faults {}: {cause:#}", path.display())).into()
        })
    }
}

/// What the cluster still lacks. An error is what waiting cannot cure.
async fn unreadiness(scenario: &Scenario, client: &Client) -> Result<Option<String>> {
    let hosts = match client.hosts(Filter::default()).await {
        Ok(page) => page.items,
        Err(problem) if problem.retryable => return Ok(Some(problem.detail)),
        Err(problem) => bail!(problem),
    };
    let fleet = scenario.fleet();
    let refuse = |cause: String| Err(Problem::invalid(cause).into());
    if hosts.len() > fleet.hosts {
        return refuse(format!(
            "the cluster has {} hosts, and the scenario {}",
            hosts.len(),
            fleet.hosts
        ));
    }
    if let Some(used) = hosts.iter().find(|host| host.guests > 0 || host.cordoned) {
        return refuse(format!("a scenario needs an unused cluster, but {} is in use", used.name));
    }
    if let Some(other) = hosts.iter().find(|it| it.link_bytes_s != fleet.link.0.map(|rate| rate.0))
    {
        return refuse(format!("the link of {} is not the scenario's {}", other.name, fleet.link));
    }
    let states: HashMap<_, _> = hosts.into_iter().map(|host| (host.name, host.state)).collect();
    let mut down =
        (0..fleet.hosts).map(host_name).filter(|it| states.get(it) != Some(&HostState::Up));
    Ok(down.next().map(|first| format!("{first} and {} other hosts are not up", down.count())))
}

fn read_faults(path: &Path) -> Result<Vec<Fault>> {
    let text = std::fs::read_to_string(path)?;
    let started = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - monotonic_ns() as f64 / 1e9;
    let nanos = |seconds: f64| ((seconds - started) * 1e9) as Nanos;
    let mut faults = Vec::new();
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
    for (number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
        let Declared { nodes, harm, from, until } =
            serde_json::from_str(line).with_context(|| format!("line {number}"))?;
        let (from, until) = (nanos(from), until.map(nanos));
        faults.extend(nodes.into_iter().map(|node| Fault { node, harm, from, until }));
    }
    Ok(faults)
}

fn damage_at(now: Nanos, faults: &[Fault]) -> Damage {
    let mut damage = Damage::default();
    for fault in faults.iter().filter(|fault| fault.from <= now) {
        damage.fired += 1;
        match fault.until {
            Some(until) => damage.healing += usize::from(now < until),
            None => {
                damage.gone.insert(fault.node.clone());
                damage.dead.extend((fault.harm == Harm::HostDied).then(|| fault.node.clone()));
            }
        }
    }
    damage
}
