//! One run: the fleet joins, a share of it is drained, and a controller starts cold.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stillpoint_api::{DrainState, Filter, NewDrain, NewRollout, Span};
use stillpoint_http::Client;
use stillpoint_lab::{Cluster, FaultKind, LabConfig, LedgerKind, Needs, Process, Role, host_name};
use stillpoint_os::interrupted;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::deaths::Reaper;
use crate::options::{PER_HOST, SwarmArgs};
use crate::outage::Outage;
use crate::report::{HostLog, Report, milestones_s, now_s, peak_in_flight};
use crate::rollout;
use crate::storm::Storm;
use crate::switches::Switches;
use crate::worker::{GUESTS, ROOMY, TIGHT, guest_name};
use crate::workers::{STARTS_A_SECOND, Workers};

/// Its machine plays the night.
const FIRST_CONTROLLER: &str = "controller-0";

const PATIENCE: Duration = Duration::from_secs(150);
const POLL_EVERY: Duration = Duration::from_millis(100);
/// For the other machines' controllers to be ready too.
const START_TOGETHER: Duration = Duration::from_secs(3);
const IDLE_SAMPLE: Duration = Duration::from_secs(4);

/// A host's connections at both ends, and its guests in every controller and etcd member.
const HOST_BYTES: u64 = 400 << 10;

impl SwarmArgs {
    pub async fn run(self) -> Result<ExitCode> {
        self.check()?;
        let scratch = tempfile::tempdir()?;
        let dir = self.dir.clone().unwrap_or_else(|| scratch.path().into());
        let machines = self.machines.as_ref();
        let mut config = LabConfig {
            hosts: 0,
            ledger: LedgerKind::Etcd,
            controllers: self.controllers,
            guests: Needs {
                memory_bytes: machines.map_or(HOST_BYTES * u64::from(self.hosts), |_| 0),
                threads: 0,
                open_files: 0,
            },
            // The drain has a limit of its own, of half as many.
            env: vec![("STILLPOINT_MAX_IN_FLIGHT", (self.hosts / 4).to_string().into())],
            share: machines.map(|machines| machines.share(self.hosts)).transpose()?,
            ..LabConfig::new(&dir, std::env::current_exe()?)
        };
        let switches = (self.deaths > 0).then(Switches::install).transpose()?;
        config.env.extend(switches.iter().map(Switches::setting));
        let night = async {
            let cluster = Cluster::start(config).await?;
            if machines.is_some() {
                await_controllers(&cluster).await?;
            }
            let memory = if self.rollout.is_some() { TIGHT } else { ROOMY };
            let keys = machines.map_or(dir.join("identity"), |machines| machines.plan.clone());
            let workers =
                Workers::start(&cluster, &keys, machines, self.hosts, self.copies, memory)?;
            let workers = Arc::new(Mutex::new(workers));
            let _offer = match machines {
                Some(machines) => Some(machines.offer_logs(workers.clone()).await?),
                None => None,
            };
            if cluster.node(FIRST_CONTROLLER).is_err() {
                std::future::pending::<()>().await;
            }
            let controllers = cluster.controller_addresses().len();
            let report = Report { hosts: self.hosts, controllers, ..Report::default() };
            let (api, switches) = (cluster.client(), switches.as_ref());
            Night { args: &self, api, cluster: &cluster, workers, switches, report }.play().await
        };
        let report = tokio::select! {
            report = night => report?,
            () = interrupted() => bail!("interrupted"),
        };
        println!("{}", serde_json::to_string_pretty(&report)?);
        Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

struct Night<'a> {
    args: &'a SwarmArgs,
    cluster: &'a Cluster,
    api: Client,
    workers: Arc<Mutex<Workers>>,
    switches: Option<&'a Switches>,
    report: Report,
}

impl Night<'_> {
    /// A run that fails half-way still reports what it has measured.
    async fn play(mut self) -> Result<Report> {
        if let Err(error) = self.measure().await {
            let census = self.api.census().await;
            self.report.failures.push(format!("{error:#}; the census is {census:?}"));
        }
        Ok(self.report)
    }

    async fn logs(&self) -> Result<Vec<HostLog>> {
        match &self.args.machines {
            Some(machines) => machines.logs(self.args.hosts).await,
            None => self.workers.lock().await.logs().await,
        }
    }

    async fn measure(&mut self) -> Result<()> {
        self.join().await?;
        self.suffer_outages().await?;
        let before = self.logs().await?;
        let drained = self.args.drained();
        self.report.max_in_flight = self.args.max_in_flight();
        self.report.floor_s = self.args.floor_s();
        let order = NewDrain {
            hosts: drained.iter().copied().map(host_name).collect(),
            max_in_flight: Some(self.report.max_in_flight),
            per_host: Some(PER_HOST),
            ..NewDrain::default()
        };
        if let Some(patch_time) = self.args.rollout {
            self.roll(&drained, patch_time).await?;
            let after = self.logs().await?;
            return self.judge(&before, &after, &drained).await;
        }
        let start = Instant::now();
        self.api.start_drain(NewDrain { dry_run: true, ..order.clone() }).await?;
        self.report.dry_run_s = start.elapsed().as_secs_f64();
        let failed_s = self.drain(order, &drained).await?;
        let after = self.logs().await?;
        if let Some(failed_s) = failed_s {
            let failed = self.cluster.controller_addresses().pop();
            let orphans = before.iter().zip(&after).filter(|(before, _)| before.keeper == failed);
            self.report.takeover_s =
                orphans.filter_map(|(_, after)| after.takeover_s(failed_s)).collect();
        }
        self.judge(&before, &after, &drained).await?;
        self.start_cold().await
    }

    fn start_storm(&self, drained: &[u32]) -> Result<Storm> {
        Storm::start(self.cluster.client_config(), drained, self.args.pauses, self.args.skew)
    }

    async fn roll(&mut self, drained: &[u32], patch_time: Span) -> Result<()> {
        let start = Instant::now();
        rollout::set_rules(&self.api, self.args).await?;
        self.report.rollout.rules_s = start.elapsed().as_secs_f64();
        let (order, start) = (rollout::order(self.args, patch_time.0), Instant::now());
        let plan = self.api.start_rollout(NewRollout { dry_run: true, ..order.clone() }).await?;
        self.report.dry_run_s = start.elapsed().as_secs_f64();
        ensure!(plan.blockers.is_empty(), "the dry run is blocked: {:?}", plan.blockers[0]);
        let processes = [Role::Controller, Role::Ledger].map(|role| self.processes(role));
        let (watch, storm) = (Stopwatch::start(processes), self.start_storm(drained)?);
        let (api, workers, switches) = (&self.api, &*self.workers, self.switches);
        let reaper = Reaper { api, workers, switches, storm: &storm, dead: Default::default() };
        let stop = |report: &mut Report| watch.stop(drained.len() * GUESTS.len(), report);
        let rolled =
            rollout::roll(&reaper, self.args, order, patch_time.0, &mut self.report, stop).await;
        storm.end(&mut self.report).await;
        self.note_memory();
        rolled?;
        rollout::check_groups(&self.api).await
    }

    async fn join(&mut self) -> Result<()> {
        let start = Instant::now();
        let patience = PATIENCE + Duration::from_secs((self.args.hosts / STARTS_A_SECOND).into());
        self.report.guests = self.args.hosts as usize * GUESTS.len();
        while !self
            .api
            .census()
            .await
            .is_ok_and(|census| census.hosts_up == self.args.hosts as usize)
        {
            ensure!(start.elapsed() < patience, "the hosts have not all joined");
            self.workers.lock().await.check_alive()?;
            sleep(POLL_EVERY).await;
        }
        self.report.joining_s = start.elapsed().as_secs_f64();
        while !self.logs().await?.iter().all(|log| log.is_told) {
            ensure!(start.elapsed() < 2 * patience, "the hosts have not all got their shares");
            sleep(POLL_EVERY * 5).await;
        }
        self.report.dealing_s = start.elapsed().as_secs_f64() - self.report.joining_s;
        let processes = self.processes(Role::Controller);
        let before = cpu_s(&processes);
        sleep(IDLE_SAMPLE).await;
        self.report.idle_cores = (cpu_s(&processes) - before) / IDLE_SAMPLE.as_secs_f64();
        Ok(())
    }

    async fn suffer_outages(&mut self) -> Result<()> {
        let Some(Span(length)) = self.args.outage else { return Ok(()) };
        let (api, hosts, controllers) =
            (&self.api, self.args.hosts, &self.processes(Role::Controller));
        let mut outage = Outage { api, hosts, controllers, length, most_open_files: 0 };
        let workers = self.workers.lock().await.processes();
        self.report.hosts_back_s = Some(outage.of(&workers).await?);
        self.report.controllers_back_s = Some(outage.of(controllers).await?);
        self.report.outage_open_files = Some(outage.most_open_files);
        Ok(())
    }

    fn last_controller(&self) -> String {
        format!("controller-{}", self.args.controllers - 1)
    }

    /// Returns when the faults struck.
    async fn drain(&mut self, order: NewDrain, drained: &[u32]) -> Result<Option<f64>> {
        let mut spared = [Role::Controller, Role::Ledger].map(|role| self.processes(role));
        let victims = match self.args.faults {
            true => vec![self.last_controller(), self.cluster.ledger_node().await?],
            false => Vec::new(),
        };
        for victim in &victims {
            let pid = self.cluster.node(victim)?.pid;
            spared
                .iter_mut()
                .for_each(|processes| processes.retain(|process| Some(process.pid()) != pid));
        }
        let to_move = drained.len() * GUESTS.len();
        let hosts = self.workers.lock().await.processes();
        if let Some(cores) = self.args.controller_cores {
            Process::confine_all(&spared[0], cores.get())?;
        }
        let (storm, hosts_before) = (self.start_storm(drained)?, cpu_s(&hosts));
        let watch = Stopwatch::start(spared);
        let failed_s = self.see_through(order, victims, to_move).await;
        watch.stop(to_move, &mut self.report);
        self.report.hosts_cpu_ms_a_migration =
            (cpu_s(&hosts) - hosts_before) * 1e3 / to_move as f64;
        storm.end(&mut self.report).await;
        failed_s
    }

    async fn see_through(
        &mut self,
        order: NewDrain,
        mut victims: Vec<String>,
        to_move: usize,
    ) -> Result<Option<f64>> {
        let fault = if self.args.freeze { FaultKind::Freeze } else { FaultKind::Kill };
        let mut failed_s = None;
        let start = Instant::now();
        let id = self.api.start_drain(order).await?.id;
        let mut last_rise = start;
        for polls in 0.. {
            let lull_s = last_rise.elapsed().as_secs_f64();
            self.report.longest_lull_s = lull_s.max(self.report.longest_lull_s);
            ensure!(start.elapsed() < PATIENCE, "the drain has not finished");
            sleep(POLL_EVERY).await;
            if polls % 10 == 0
                && let Ok(census) = self.api.census().await
            {
                self.report.most_hosts_silent =
                    census.hosts_silent.max(self.report.most_hosts_silent);
                let files =
                    self.processes(Role::Controller).into_iter().filter_map(Process::open_files);
                self.report.most_open_files = files.fold(self.report.most_open_files, usize::max);
            }
            let Ok(drain) = self.api.drain(&id).await else { continue };
            if drain.moved_guests as usize > self.report.moved {
                let lull_s = last_rise.elapsed().as_secs_f64();
                self.report.longest_lull_s = lull_s.max(self.report.longest_lull_s);
                (self.report.moved, last_rise) = (drain.moved_guests as usize, Instant::now());
            }
            if drain.state == DrainState::Done && drain.hosts.iter().all(|host| host.safe_to_reboot)
            {
                break;
            }
            if drain.moved_guests as usize >= to_move / 3 {
                for victim in victims.drain(..) {
                    failed_s.get_or_insert_with(now_s);
                    self.cluster.inject(fault, &victim).await?;
                }
            }
        }
        Ok(failed_s)
    }

    /// Compares what the hosts hold with what they held, and with what the ledger says.
    async fn judge(
        &mut self,
        before: &[HostLog],
        after: &[HostLog],
        drained: &[u32],
    ) -> Result<()> {
        let start = Instant::now();
        let listed = self.api.guests(Filter::default()).await?.items;
        let report = &mut self.report;
        report.list_guests_s = start.elapsed().as_secs_f64();
        let sent = || after.iter().flat_map(|log| &log.sent);
        let handoffs: Vec<f64> = sent().filter_map(|sending| sending.handoff_ms).collect();
        (report.committed, report.aborted) = (handoffs.len(), sent().count() - handoffs.len());
        report.migrations_a_second = report.committed as f64 / report.drain_s;
        report.handoff_ms = handoffs.into_iter().collect();
        report.milestones_s = milestones_s(sent(), report.asked_s);
        report.peak_in_flight = peak_in_flight(sent());
        let logs = drained.iter().map(|number| &after[*number as usize]);
        report.source_s = logs.clone().filter_map(|it| it.done_s(report.asked_s)).collect();
        report.between_copies_s = logs.map(|log| log.gaps_s().iter().sum()).collect();
        report.longest_idle_s = after.iter().map(HostLog::longest_idle_s).fold(0.0, f64::max);

        let mut in_ledger = vec![(0, 0u64); after.len()];
        for guest in listed.iter().filter(|guest| !guest.lost) {
            let number: usize = guest.host.trim_start_matches("host-").parse()?;
            let (count, id_sum) =
                in_ledger.get_mut(number).context("the ledger lists an unknown host")?;
            (*count, *id_sum) =
                (*count + 1, id_sum.wrapping_add(u128::from_str_radix(&guest.id, 16)? as u64));
        }
        let total = |logs: &[HostLog]| {
            logs.iter().fold((0, 0u64), |(count, sum), log| {
                (count + log.owned, sum.wrapping_add(log.id_sum))
            })
        };
        let (to_move, is_rollout) = (drained.len() * GUESTS.len(), self.args.rollout.is_some());
        report.moves_per_guest = report.committed as f64 / to_move as f64;
        let checks = [
            (total(before) == total(after), "a guest was lost or doubled"),
            (
                is_rollout || drained.iter().all(|number| after[*number as usize].copies == 0),
                "a drained host is not empty",
            ),
            (
                after.iter().map(|log| (log.owned, log.id_sum)).eq(in_ledger),
                "the ledger and the hosts disagree",
            ),
            (
                self.args.bad_patch
                    || self.args.deaths > 0
                    || report.committed == to_move
                    || is_rollout && report.committed > to_move,
                "a guest did not move exactly once",
            ),
            (
                report.peak_in_flight <= report.max_in_flight.into(),
                "more were in flight than the limit",
            ),
        ];
        report.failures = checks
            .iter()
            .filter(|(held, _)| !held)
            .map(|(_, failure)| failure.to_string())
            .collect();
        Ok(())
    }

    async fn start_cold(&mut self) -> Result<()> {
        self.note_memory();
        let outage = self.cluster.inject(FaultKind::Kill, FIRST_CONTROLLER).await?;
        let start = Instant::now();
        self.cluster.undo(outage).await?;
        let direct = self.cluster.host_client(FIRST_CONTROLLER)?;
        let one = Filter { guest: Some(guest_name(0, 0)), ..Filter::default() };
        while !direct.guests(one.clone()).await.is_ok_and(|page| page.items.len() == 1) {
            ensure!(start.elapsed() < PATIENCE, "the controller has not come back");
            sleep(POLL_EVERY / 10).await;
        }
        self.report.cold_start_s = start.elapsed().as_secs_f64();
        self.note_memory();
        Ok(())
    }

    fn note_memory(&mut self) {
        let peaks = self.processes(Role::Controller).into_iter().filter_map(Process::peak_mib);
        self.report.controller_peak_mib = peaks.fold(self.report.controller_peak_mib, u64::max);
    }

    fn processes(&self, role: Role) -> Vec<Process> {
        let nodes = self.cluster.nodes().into_iter().filter(|node| node.role == role);
        nodes.filter_map(|node| Process::find(node.pid?)).collect()
    }
}

/// A controller that meets hosts first is not ready until they have all joined.
async fn await_controllers(cluster: &Cluster) -> Result<()> {
    let start = Instant::now();
    while cluster.client().hosts(Filter { limit: Some(1), ..Filter::default() }).await.is_err() {
        ensure!(start.elapsed() < PATIENCE, "no controller answers");
        sleep(POLL_EVERY).await;
    }
    sleep(START_TOGETHER).await;
    Ok(())
}

/// Times a drain, and the CPU that the controllers and the ledger spend in it.
struct Stopwatch {
    start: Instant,
    roles: [(f64, Vec<Process>); 2],
}

impl Stopwatch {
    fn start(roles: [Vec<Process>; 2]) -> Self {
        Self { roles: roles.map(|processes| (cpu_s(&processes), processes)), start: Instant::now() }
    }

    fn stop(self, moves: usize, report: &mut Report) {
        report.drain_s = self.start.elapsed().as_secs_f64();
        report.asked_s = now_s() - report.drain_s;
        report.ratio = report.drain_s / report.floor_s;
        [report.controller_cpu_ms_a_migration, report.ledger_cpu_ms_a_migration] =
            self.roles.map(|(before, processes)| (cpu_s(&processes) - before) * 1e3 / moves as f64);
    }
}

fn cpu_s(processes: &[Process]) -> f64 {
    // etcd is a child of its member's daemon.
    let all = processes.iter().flat_map(|process| [*process].into_iter().chain(process.children()));
    all.map(|process| process.cpu_time().as_secs_f64()).sum()
}
