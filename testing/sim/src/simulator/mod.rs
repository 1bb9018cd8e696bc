//! A whole cluster on one thread, with a simulated clock, network, disks and guests.
//!
//! The controllers, hosts, page streams, ledger and authorities are the production code. A seed
//! fixes the fleet, the clients, the faults and the order in which tasks run, so it replays exactly.
//!
//! Four judges watch a run. `truth` sees every change of every guest process. The history checker
//! sees what clients saw. `ending` heals the faults and demands that everything ends. `costs` holds
//! stalls, aborts and refusals against the faults that may excuse them.

mod answers;
mod campaign;
mod clients;
mod costs;
mod dice;
mod disk;
mod ending;
mod faults;
mod fleet;
mod guest;
mod ledger;
mod local_disks;
mod logging;
mod losses;
mod moves;
mod network;
mod night;
mod operator;
mod patcher;
mod placement;
mod profile;
mod repeater;
mod rescuer;
mod revoker;
mod scheduler;
#[cfg(test)]
mod scripts;
mod stage;
mod stops;
mod switches;
mod tenants;
mod truth;

use std::sync::Arc;
use std::time::Duration;

pub use campaign::{Campaign, run_seeds};
pub use local_disks::run_disks;
pub use night::run_night;
pub use stage::Records;
use stillpoint_checker::{Event, Fault, Harm, History, Nanos, Promise, Violation};
use tokio::time::sleep;

use dice::Dice;
use fleet::Fleet;
use network::LATEST_MESSAGE;
use operator::Operator;
use profile::Profile;
use stage::{Stage, note};

/// The name of the one clock, in a run's history.
const CLOCK: &str = "simulated";

/// Plays one seed. A trace changes nothing in the run, but slows it.
pub fn run_seed(seed: u64, is_traced: bool) -> Records {
    run(seed, is_traced, Profile::draw, play)
}

/// The same, with guests whose devices write to their memory.
pub fn run_devices(seed: u64, is_traced: bool) -> Records {
    run(seed, is_traced, Profile::draw_devices, play)
}

/// The same, with power switches and guests that restart.
pub fn run_fenced(seed: u64, is_traced: bool) -> Records {
    run(seed, is_traced, Profile::draw_fenced, play)
}

/// The same, with hosts whose power is cut.
pub fn run_cuts(seed: u64, is_traced: bool) -> Records {
    run(seed, is_traced, Profile::draw_cuts, play)
}

/// The same, with partitions that leave some packets a way.
pub fn run_partial_cuts(seed: u64, is_traced: bool) -> Records {
    run(seed, is_traced, Profile::draw_partial_cuts, play)
}

/// The same, among other faults.
pub fn run_mixed_cuts(seed: u64, is_traced: bool) -> Records {
    run(seed, is_traced, Profile::draw_mixed_cuts, play)
}

fn run<F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    is_traced: bool,
    profile: impl FnOnce(&Dice) -> Profile,
    play: impl FnOnce(Arc<Fleet>) -> F,
) -> Records {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    // With no other reason to leave its queue, tokio polls the scheduler only when that is empty.
    runtime.enable_time().start_paused(true).event_interval(u32::MAX);
    let runtime = runtime.build().expect("a runtime without I/O needs nothing");
    let (mut records, deceived_at) = runtime.block_on(async {
        let stage = Stage::new(seed, is_traced);
        let _listening = logging::listen(&stage);
        let profile = profile(&stage.dice);
        note!(stage, "{profile:?}");
        let fleet = Fleet::start(stage.clone(), profile);
        tokio::select! {
            biased;
            () = stage.scheduler.drive(&stage.dice) => stage.fail("a task spins"),
            _ = stage.outside.spawn(play(fleet.clone())) => {}
        }
        for node in fleet.nodes() {
            node.computer.processes().iter().for_each(|guest| guest.end(true));
            fleet.begin_outage(node);
        }
        stage.outside.kill();
        let restarted = fleet.truth.restarted_with_all_promises();
        let mut records = stage.take_records();
        records.failures.extend(costs::unexcused(&records.costs, &records.events, &fleet));
        records.events.extend(noise_as_faults(&fleet));
        let mut recoveries = fleet.truth.recoveries();
        for guest in restarted {
            recoveries.remove(&guest);
            records.events.push(Event::MayRestart { guest });
        }
        rescuer::cut_at_recoveries(&mut records.events, &recoveries);
        (records, fleet.storm.deceived_at.get().copied())
    });
    let history = History { clock: CLOCK.into(), events: std::mem::take(&mut records.events) };
    records.failures.extend(check(history, deceived_at).iter().map(Violation::to_string));
    if let Some(words) = records.expected.first() {
        match records.failures.first() {
            Some(first) if first.contains(words) => {
                records
                    .failures
                    .retain(|it| !records.expected.iter().any(|words| it.contains(words)));
            }
            _ => records.failures.push(format!("the first failure is not \"{words}\"")),
        }
    }
    records
}

/// P2 and P6 go by what the ledger reports, so they are judged up to a rollback that nobody noticed.
/// The truth has judged P6 throughout.
fn check(mut history: History, deceived_at: Option<Nanos>) -> Vec<Violation> {
    let mut violations = history.check();
    let Some(deceived_at) = deceived_at else { return violations };
    let is_reported = |it: &Violation| matches!(it.promise, Promise::P2 | Promise::P6);
    violations.retain(|it| !is_reported(it));
    history.events.retain(|event| match event {
        Event::Migration(look) => look.during.returned() < deceived_at,
        Event::Settled(_) => false,
        _ => true,
    });
    violations.extend(history.check().into_iter().filter(is_reported));
    violations
}

async fn play(fleet: Arc<Fleet>) {
    let (stage, operator) = (&fleet.stage, Operator::new(fleet.clone()));
    if !populate(&operator).await {
        return stage.fail("no guest could be created");
    }
    stage.set_stormy(true);
    operator.clients.lock().iter().for_each(|client| operator.set_going(client));
    stage.outside.spawn(fleet.clone().rage());
    let work = [(); 2].map(|()| stage.outside.spawn(operator.clone().work()));
    let jobs = [
        stage.outside.spawn(operator.clone().patch()),
        stage.outside.spawn(operator.clone().keep_watch()),
        stage.outside.spawn(operator.clone().inquire()),
        stage.outside.spawn(operator.clone().revoke()),
        stage.outside.spawn(operator.clone().recover_eagerly()),
    ];
    sleep(fleet.profile.storm).await;
    stage.set_stormy(false);
    operator.habits.lock().extend(work.into_iter().chain(jobs));
    operator.see_it_end().await;
}

async fn populate(operator: &Operator) -> bool {
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        let is_up = operator.sees_all_hosts().await;
        while is_up && operator.create().await.is_ok() {
            if operator.clients.lock().len() == operator.fleet.profile.guests {
                return true;
            }
        }
    }
    false
}

/// Lost and late messages disturb every host, which matters to attempts that wait for their hosts.
fn noise_as_faults(fleet: &Fleet) -> impl Iterator<Item = Event> {
    let until = Some(fleet.profile.calm_from() + LATEST_MESSAGE.as_nanos() as Nanos);
    let hosts = fleet.hosts.iter().filter(|_| fleet.profile.noise.loses_time());
    hosts.map(move |host| {
        Event::Fault(Fault { node: host.name.clone(), harm: Harm::HostDisturbed, from: 0, until })
    })
}
