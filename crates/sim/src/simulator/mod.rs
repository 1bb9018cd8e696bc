//! A whole cluster on one thread, with a simulated clock, network, disks and guests.
//!
//! The controllers, hosts, page streams, ledger and authorities are the production code. A seed
//! fixes the fleet, the clients, the faults and the order in which tasks run, so it replays exactly.
//!
//! Four judges watch a run. `truth` sees every change of every guest process. The history checker
//! sees what clients saw. `ending` heals the faults and demands that everything ends. `costs` holds
//! stalls, aborts and refusals against the faults that may excuse them.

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
mod logging;
mod network;
mod operator;
mod profile;
mod scheduler;
mod stage;
mod truth;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use campaign::{Campaign, run_seeds};
pub use stage::Records;
use stillpoint_history::{Event, Fault, Harm, History};
use tokio::time::sleep;

use fleet::Fleet;
use operator::Operator;
use profile::Profile;
use stage::{Stage, note};

/// The name of the one clock, in a run's history.
const CLOCK: &str = "simulated";

/// Plays one seed. A trace changes nothing in the run, but slows it.
pub fn run_seed(seed: u64, is_traced: bool) -> Records {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    // With no other reason to leave its queue, tokio polls the scheduler only when that is empty.
    runtime.enable_time().start_paused(true).event_interval(u32::MAX);
    let runtime = runtime.build().expect("a runtime without I/O needs nothing");
    let mut records = runtime.block_on(async {
        let stage = Stage::new(seed, is_traced);
        let _listening = logging::listen(&stage);
        let profile = Profile::draw(&stage.dice);
        note!(stage, "{profile:?}");
        let fleet = Fleet::start(stage.clone(), profile);
        tokio::select! {
            biased;
            () = stage.scheduler.drive(&stage.dice) => stage.fail("a task spins"),
            _ = stage.outside.spawn(play(fleet.clone())) => {}
        }
        for node in fleet.nodes() {
            node.computer.processes().iter().for_each(|guest| guest.end(false));
            fleet.begin_outage(node);
        }
        stage.outside.kill();
        let mut records = stage.take_records();
        records.failures.extend(costs::unexcused(&records.costs, &records.events, &fleet.profile));
        records.events.extend(excuse_for_orphans(&fleet));
        records
    });
    let history = History { clock: CLOCK.into(), events: std::mem::take(&mut records.events) };
    records.failures.extend(history.check().iter().map(ToString::to_string));
    records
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
    sleep(fleet.profile.storm).await;
    stage.set_stormy(false);
    operator.habits.lock().extend(work);
    operator.see_it_end().await;
}

async fn populate(operator: &Operator) -> bool {
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        let is_up =
            operator.watch().await.is_ok_and(|(_, up)| up.len() == operator.fleet.hosts.len());
        while is_up && operator.create().await.is_ok() {
            if operator.clients.lock().len() == operator.fleet.profile.guests {
                return true;
            }
        }
    }
    false
}

/// A new incarnation of the ledger decides an earlier attempt only once its hosts have answered. So
/// after a restart, their faults may put off a verdict just as the ledger's own do.
fn excuse_for_orphans(fleet: &Fleet) -> Option<Event> {
    let (node, harm) = (ledger::LEDGER.into(), Harm::ControlDisturbed);
    let fault = Fault { node, harm, from: 0, until: Some(fleet.stage.now()) };
    fleet.storm.ledger_restarted.load(Relaxed).then_some(Event::Fault(fault))
}
