//! Power switches that are slow, fail, or act long after their agent has given up.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_checker::Nanos;
use stillpoint_controller::{Budget, FencePolicy, Switch, Switches, Warrant};
use stillpoint_protocol::{MachineFacts, MachineUuid};
use tokio::time::{Instant, sleep};

use super::dice::{Dice, pass};
use super::faults::Kind;
use super::fleet::{Fleet, Node};
use super::profile::Profile;
use super::stage::note;

/// Somebody then switches the host on again.
const OFF_FOR: Duration = Duration::from_secs(20);

/// Enough for a search of the fleet, and the knocks that follow it.
const NOTICED_WITHIN: Duration = Duration::from_secs(10);

pub const POLICY: FencePolicy = FencePolicy {
    may_cut: true,
    timeout: Duration::from_secs(5),
    lapse: Duration::from_secs(40),
    cut_after: Duration::from_secs(15),
    budget: Budget { rack: 2, fleet: None },
};

/// What the switches of a run have done, and what a script wants of them.
#[derive(Default)]
pub struct Switchboard {
    /// The host of each "off" that was sent.
    pub sent: Mutex<Vec<String>>,
    /// The guests that had a process on a host when an "off" reached it.
    pub ended: Mutex<Vec<String>>,
    /// When each host's switch first said "off".
    pub first_found_off: Mutex<BTreeMap<String, Nanos>>,
    /// The next "off" acts only after this, and its agent times out.
    pub holds_next_off: Mutex<Option<Duration>>,
    /// The next agent takes so long to log in, before it sends "off".
    pub delays_next_off: Mutex<Option<Duration>>,
    /// Every switch has been taken out of the fence file.
    pub are_unlisted: AtomicBool,
    /// No switch answers.
    pub is_mute: AtomicBool,
    /// The next answer "off" is so long on its way.
    pub holds_next_answer: Mutex<Option<Duration>>,
}

impl Profile {
    /// Hosts have switches, and guests restart. The storm outlasts the wait of a new control plane.
    pub fn draw_fenced(dice: &Dice) -> Self {
        let mut usual = Self::draw(dice);
        usual.faults.retain(|kind| *kind != Kind::WriteOff);
        usual.faults.extend([Kind::PowerOff, Kind::PartitionHost]);
        let (may_cut, cut_after) = (dice.percent(70), Duration::from_secs(1));
        Self {
            fencing: Some(FencePolicy { may_cut, cut_after, ..POLICY }),
            hosts: usual.hosts.max(3),
            storm: Duration::from_secs(dice.pick(&[5, 45])),
            fault_gap: dice.pick(&[3000, 12_000]),
            step_faults: dice.pick(&[0, 2, 10]),
            rest: 3000,
            operator_rest: 6000,
            ..usual
        }
    }

    /// Lone hosts are cut off for long enough to lose their power, which the guards otherwise
    /// prevent in all but a seed in hundreds.
    pub fn draw_cuts(dice: &Dice) -> Self {
        let fenced = Self::draw_fenced(dice);
        let other = dice.pick(&fenced.faults);
        Self {
            fencing: fenced.fencing.map(|policy| FencePolicy { may_cut: true, ..policy }),
            faults: vec![Kind::PartitionHost, Kind::PartitionHost, Kind::PartitionHost, other],
            storm: Duration::from_secs(100),
            fault_gap: 70_000,
            isolation: Some(Duration::from_secs(25)),
            has_partial_cuts: false,
            step_faults: 0,
            aftershocks: 0,
            ..fenced
        }
    }

    /// The same with one-way and partial cuts too, and with no other fault.
    pub fn draw_partial_cuts(dice: &Dice) -> Self {
        Self { has_partial_cuts: true, faults: vec![Kind::PartitionHost], ..Self::draw_cuts(dice) }
    }

    /// Those cuts, among other faults.
    pub fn draw_mixed_cuts(dice: &Dice) -> Self {
        Self { has_partial_cuts: true, fault_gap: 30_000, ..Self::draw_cuts(dice) }
    }
}

impl Fleet {
    /// Fails a cut if the controller that makes it could have learned that the machine lives.
    fn judge_cut(&self, host: &str, by: &str, warrant: &Warrant) {
        if warrant.is_ordered() {
            // Only scripts have operators who order cuts.
            if !self.profile.storm.is_zero() {
                self.stage
                    .fail(format_args!("P8: {host} is cut on an order that nobody has given"));
            }
        } else if let Some(witness) = self.witness_of_life(self.host(host), by) {
            let name = &witness.name;
            self.stage
                .fail(format_args!("P8: {by} cuts {host}, which shows {name} a sign of life"));
        }
    }

    fn witness_of_life(&self, host: &Node, cutter: &str) -> Option<&Arc<Node>> {
        let since = Instant::now() - NOTICED_WITHIN;
        let runs =
            |node: &Node| node.life().is_some_and(|it| it.born < since && it.has_run_since(since));
        let is_open = |from: &str, to: &str| self.wires.has_been_open(from, to, NOTICED_WITHIN);
        let talk =
            |one: &str, other: &str| one == other || is_open(one, other) && is_open(other, one);
        let hears = |it: &&Arc<Node>| {
            let is_dialled = runs(host) && is_open(&host.name, &it.name);
            runs(it) && talk(&it.name, cutter) && (is_dialled || talk(&it.name, &host.name))
        };
        // A host learns of the search from whichever controller it reports to.
        let reaches = |it: &&Arc<Node>| {
            let relays =
                |via: &Arc<Node>| runs(via) && talk(&it.name, &via.name) && talk(&via.name, cutter);
            it.name != host.name
                && runs(it)
                && talk(&it.name, &host.name)
                && self.controllers.iter().all(relays)
        };
        let witness = self.controllers.iter().find(hears).or(self.hosts.iter().find(reaches));
        witness.filter(|_| !host.is_dead.load(Relaxed))
    }
}

fn uuid_of(host: &str) -> MachineUuid {
    MachineUuid(1 + host[1..].parse::<u128>().expect("hosts are numbered"))
}

impl Node {
    /// What a host with a switch says of its machine.
    pub fn switched_machine(&self) -> MachineFacts {
        let (uuid, boots) = (uuid_of(&self.name), u64::from(self.power_cuts.load(Relaxed)));
        let number = uuid.0 as u64;
        let (boot, uuid) = (number << 32 | boots, Some(uuid));
        MachineFacts {
            boot,
            system: number,
            folder: number,
            cards: number,
            uuid,
            ..Default::default()
        }
    }
}

/// The agents of the controller with that name.
#[derive(Clone)]
pub struct Agents(pub Weak<Fleet>, pub FencePolicy, pub String);

impl Agents {
    async fn reach(&self) -> Result<Arc<Fleet>, String> {
        let fleet = self.0.upgrade().ok_or("the run is over")?;
        sleep(fleet.stage.dice.millis(1000)).await;
        let is_mute = fleet.stage.strikes(10) || fleet.switchboard.is_mute.load(Relaxed);
        if is_mute { Err("it does not answer".into()) } else { Ok(fleet) }
    }
}

impl Switches for Agents {
    fn policy(&self) -> FencePolicy {
        self.1
    }

    fn switch_of(&self, host: &str) -> Option<Box<dyn Switch>> {
        let is_listed = !self.0.upgrade()?.switchboard.are_unlisted.load(Relaxed);
        is_listed.then(|| Box::new(Agent { all: self.clone(), host: host.into() }) as _)
    }

    fn edition(&self) -> u64 {
        self.0.upgrade().map_or(0, |it| it.switchboard.are_unlisted.load(Relaxed).into())
    }

    fn trouble(&self) -> Option<String> {
        None
    }
}

struct Agent {
    all: Agents,
    host: String,
}

#[async_trait]
impl Switch for Agent {
    fn policy(&self) -> FencePolicy {
        self.all.1
    }

    async fn is_current(&self) -> bool {
        self.all.edition() == 0
    }

    async fn identify(&self) -> Result<Vec<MachineUuid>, String> {
        self.all.reach().await.map(|_| vec![uuid_of(&self.host)])
    }

    async fn is_off(&self) -> Result<bool, String> {
        let (fleet, host) = (self.all.reach().await?, &*self.host);
        let node = fleet.host(host);
        let is_off = node.unpowered.load(Relaxed) > 0 || node.is_dead.load(Relaxed);
        if is_off {
            fleet
                .switchboard
                .first_found_off
                .lock()
                .entry(host.into())
                .or_insert(fleet.stage.now());
        }
        let held = fleet.switchboard.holds_next_answer.lock().take_if(|_| is_off);
        sleep(held.unwrap_or_else(|| fleet.stage.dice.millis(3000))).await;
        fleet.stage.mark(format_args!("switch: it says {}", if is_off { "off" } else { "on" }));
        Ok(is_off)
    }

    async fn cut(&self, warrant: &Warrant) -> Result<(), String> {
        let (fleet, host, policy) = (self.all.reach().await?, &*self.host, self.all.1);
        let stage = fleet.stage.clone();
        let login = fleet.switchboard.delays_next_off.lock().take();
        pass(login.unwrap_or_default()).await;
        if !policy.may_cut {
            stage.fail(format_args!("P8: the power of {host} is cut, which nobody has allowed"));
        }
        fleet.judge_cut(host, &self.all.2, warrant);
        fleet.switchboard.sent.lock().push(host.into());
        let by_chance =
            || stage.strikes(30).then(|| stage.dice.millis(policy.lapse.as_millis() as u64));
        let held = fleet.switchboard.holds_next_off.lock().take().or_else(by_chance);
        note!(stage, "the switch of {host} gets \"off\", and holds it for {held:?}");
        stage.mark(format_args!("switch: it cuts {}", held.map_or("at once", |_| "late")));
        let node = fleet.host(host).clone();
        fleet.storm.in_force.fetch_add(1, Relaxed);
        stage.outside.spawn(async move {
            sleep(held.unwrap_or_default()).await;
            let guests = node.computer.processes().into_iter().map(|it| it.shape.name.clone());
            fleet.switchboard.ended.lock().extend(guests);
            fleet.inflict(Kind::PowerOff, &node, OFF_FOR).await;
            fleet.storm.in_force.fetch_sub(1, Relaxed);
        });
        sleep(held.map_or(Duration::from_millis(100), |_| policy.timeout / 2)).await;
        held.map_or(Ok(()), |_| Err("it has timed out".into()))
    }
}
