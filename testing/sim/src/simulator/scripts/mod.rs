//! Runs in which a test, not the dice, says what strikes when. The judges are the same.
//!
//! A seed that found a bug stops reaching it as soon as the code changes, so each rare bug is kept
//! here as its order of events.

mod absence;
mod bases;
mod captures;
mod control;
mod deletions;
mod drains;
mod dry_runs;
mod during_moves;
mod events;
mod fencing;
mod foreign_vms;
mod forgotten_guests;
mod handoffs;
mod hearing;
mod local_disks;
mod lost_records;
mod lost_writes;
mod notices;
mod old_turns;
mod open_bugs;
mod patches;
mod pause_budget;
mod recoveries;
mod repeats;
mod retirements;
mod revocations;
mod rolling_nights;
mod sickness;
mod stays;
mod stops;
mod takeovers;
mod turns;
mod withdrawals;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stillpoint_api::*;
use stillpoint_checker::{Event, Fault, Harm};
use stillpoint_host::Step;
use stillpoint_ledger::Backup;
use stillpoint_runstate::Admission;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::clients::Client;
use super::dice::{Dice, pass};
use super::disk::Files;
use super::faults::Kind;
use super::fleet::{Fleet, GUEST_BYTES, Node};
use super::guest::{Copy, Process};
use super::network::{Cut, Noise};
use super::operator::Operator;
use super::profile::Profile;

/// Each seed gives a script other delays, and another order of tasks.
const SEEDS: u64 = 8;

const A: &str = "h0";
const B: &str = "h1";
const CONTROLLER: &str = "c0";

fn ms(time: u64) -> Duration {
    Duration::from_millis(time)
}

/// Three hosts, their controllers, and a busy guest on host A.
#[derive(Clone)]
struct Scene {
    fleet: Arc<Fleet>,
    operator: Arc<Operator>,
    client: Arc<Client>,
}

fn play<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
    play_with(true, 1, script);
}

/// The controller outlives the ledger's restarts.
fn play_on_etcd<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
    play_with(false, 1, script);
}

fn play_with_three_controllers<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
    play_with(false, 3, script);
}

fn play_with<F: Future<Output = ()> + Send + 'static>(
    embedded: bool,
    controllers: usize,
    script: fn(Scene) -> F,
) {
    play_with_hosts(3, embedded, controllers, script);
}

fn play_with_hosts<F: Future<Output = ()> + Send + 'static>(
    hosts: usize,
    embedded: bool,
    controllers: usize,
    script: fn(Scene) -> F,
) {
    let calm = |dice: &Dice| Profile {
        hosts,
        controllers,
        embedded,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    for seed in 0..SEEDS {
        let records = super::run(seed, true, calm, |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let client = operator.create_as(the_guest()).await.unwrap();
            script(Scene { fleet, operator: operator.clone(), client }).await;
            operator.see_it_end().await;
        });
        let (trace, failures) = (records.trace.join("\n"), records.failures.join("\n"));
        assert!(failures.is_empty(), "{trace}\nseed {seed}: {failures}");
    }
}

fn the_guest() -> NewGuest {
    NewGuest {
        request_id: Some("create-g".into()),
        host: Some(A.into()),
        workload: Workload {
            fill: 0.08,
            working_set: 0.04,
            write_rate: Limit(None),
            reboot_every: Limit(None),
            ..Workload::default()
        },
        ..NewGuest::new("g", 2, Size(GUEST_BYTES))
    }
}

fn move_to(host: &str) -> NewMigration {
    NewMigration { guest: "g".into(), to: Some(host.into()), ..NewMigration::default() }
}

/// For a move whose final pause is to outlast a fault.
fn unhurried(host: &str) -> NewMigration {
    NewMigration { max_blackout: Some(Span(ms(20_000))), ..move_to(host) }
}

fn runs(copy: &Copy) -> bool {
    copy.state().admission() == Admission::Open
}

impl Scene {
    fn node(&self, name: &str) -> Arc<Node> {
        self.fleet.nodes().find(|node| node.name == name).unwrap().clone()
    }

    /// Returns once the fault has begun. The handle ends with the fault.
    async fn begin(&self, fault: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let (fleet, (begun, has_begun)) = (self.fleet.clone(), oneshot::channel::<()>());
        fleet.storm.in_force.fetch_add(1, Relaxed);
        let fault = self.fleet.stage.outside.spawn(async move {
            drop(begun);
            fault.await;
            fleet.storm.in_force.fetch_sub(1, Relaxed);
        });
        drop(has_begun.await);
        fault
    }

    async fn fault(&self, kind: Kind, node: &str, time: Duration) -> JoinHandle<()> {
        let (fleet, node) = (self.fleet.clone(), self.node(node));
        self.begin(async move { fleet.inflict(kind, &node, time).await }).await
    }

    fn record(&self, node: &str, harm: Harm, time: Duration) {
        let from = self.fleet.stage.now();
        let until = Some(from + time.as_nanos() as u64);
        self.fleet.stage.record(Event::Fault(Fault { node: node.into(), harm, from, until }));
    }

    /// Holds back what `from` sends to `to`. None is every node.
    async fn cut(&self, from: Option<&str>, to: Option<&str>, time: Duration) -> JoinHandle<()> {
        self.record(to.or(from).unwrap(), Harm::HostDisturbed, time);
        let (fleet, cut) =
            (self.fleet.clone(), Cut { from: from.map(Into::into), to: to.map(Into::into) });
        self.begin(async move { fleet.cut_for(vec![cut], time).await }).await
    }

    /// Restarts the ledger on that disk.
    async fn roll_back(&self, disk: Backup) {
        self.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        self.fleet.restart_control(&self.node(CONTROLLER), Some(disk), ms(100)).await;
    }

    /// Restarts the host's daemon on that disk.
    async fn swap_disk(&self, host: &str, files: Files) {
        let (storm, node) = (&self.fleet.storm, self.node(host));
        self.record(host, Harm::HostDisturbed, ms(100));
        storm.wipes.lock().push((host.into(), self.fleet.stage.now()));
        storm.host_forgot.store(true, Relaxed);
        self.fleet.keep_down(&node, ms(100), || *node.disk.files.lock() = files).await;
    }

    async fn start(&self, order: NewMigration) -> String {
        self.operator
            .ask("migrate", |api| async move { api.migrate(order).await })
            .await
            .unwrap()
            .id
    }

    /// Starts a move, which waits at `step` until the token is dropped.
    async fn hold_at(&self, step: Step, order: NewMigration) -> (String, oneshot::Sender<()>) {
        let (sprung, token) = oneshot::channel();
        *self.fleet.storm.trap.lock() = Some((step, sprung));
        (self.start(order).await, token.await.unwrap())
    }

    /// Waits for the migration to pass the test.
    async fn until_migration(&self, id: &str, test: impl Fn(&Migration) -> bool) -> Migration {
        let began = Instant::now();
        loop {
            let migrations = self.operator.watch().await.map_or(Vec::new(), |(all, _)| all);
            let found = migrations.into_iter().find(|it| it.id == id);
            if let Some(migration) = found.clone().filter(&test) {
                return migration;
            }
            assert!(began.elapsed() < ms(120_000), "it never got there: {found:?}");
            sleep(ms(20)).await;
        }
    }

    async fn outcome_of(&self, id: &str) -> Outcome {
        self.until_migration(id, |it| it.outcome.is_some()).await.outcome.unwrap()
    }

    /// Waits until it has landed.
    async fn end_of(&self, id: &str) -> (Option<Outcome>, Landed) {
        let migration = self.until_migration(id, |it| it.landed.is_some()).await;
        (migration.outcome, migration.landed.unwrap())
    }

    /// Through that node's own API.
    async fn call(&self, node: &str, call: GuestCall) -> Result<GuestReply> {
        let (door, guest) = (self.node(node).guest_door()?, self.client.created.id.clone());
        let served = door.life.spawn(async move { door.service.guest_call(&guest, call).await });
        served.await.unwrap_or(Err(Problem::unreachable("no answer")))
    }

    /// The guest's process on host A.
    fn process(&self) -> Arc<Process> {
        self.node(A).computer.processes().remove(0)
    }

    /// The guest acts on the call, and freezes for so long before it answers.
    async fn lose_answer(
        &self,
        through: &str,
        call: GuestCall,
        acted: fn(&Copy) -> bool,
        freeze: Duration,
    ) {
        let process = self.process();
        process.freeze_after(acted);
        self.record(A, Harm::HostDisturbed, freeze);
        let thaw = async {
            sleep(freeze).await;
            process.thaw();
        };
        let (refusal, ()) = tokio::join!(biased; self.call(through, call), thaw);
        assert!(refusal.unwrap_err().outcome_unknown());
    }

    /// Waits for a copy on `host` to pass the test, and returns how long that took.
    async fn until_copy(&self, host: &str, test: impl Fn(&Copy) -> bool) -> Duration {
        let began = Instant::now();
        while !self.node(host).computer.processes().iter().any(|it| it.inspect(&test)) {
            assert!(began.elapsed() < ms(60_000), "no copy on {host} ever got there");
            pass(ms(1)).await;
        }
        began.elapsed()
    }
}
