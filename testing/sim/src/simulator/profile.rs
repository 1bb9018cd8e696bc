//! The shape of one seed's run.
//!
//! Each seed turns on only some kinds of fault and of client. A few kinds that strike often reach
//! deeper states than all kinds striking seldom.

use std::time::Duration;

use stillpoint_checker::Nanos;
use strum::VariantArray;

use super::clients::Habit;
use super::dice::Dice;
use super::faults::Kind;
use super::guest::Log;
use super::network::Noise;

/// The shortest time for which a controller keeps finished records.
pub const KEEP_FINISHED: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct Profile {
    pub hosts: usize,
    pub controllers: usize,
    /// The ledger lives in the one controller, and restarts with it.
    pub embedded: bool,
    pub guests: usize,
    /// Hosts have labels, and guests placement rules.
    pub has_rules: bool,
    /// Hosts have local folders, and take VMs.
    pub has_disks: bool,
    /// Set if guests have devices, and are tracked as real VMs are.
    pub log: Option<Log>,
    /// Hosts have power switches, and most guests restart.
    pub fencing: Option<stillpoint_controller::FencePolicy>,
    pub link_bytes_s: Option<u64>,
    pub storm: Duration,
    pub noise: Noise,
    pub faults: Vec<Kind>,
    /// The longest gap, in milliseconds, between faults that strike at random.
    pub fault_gap: u64,
    /// Every partition lasts at least so long.
    pub isolation: Option<Duration>,
    /// Some cut only one direction, or only one pair of nodes.
    pub has_partial_cuts: bool,
    /// The chance, in percent, of a fault at each step of a handoff.
    pub step_faults: u32,
    /// The chance, in percent, of another fault while the cluster recovers from one.
    pub aftershocks: u32,
    /// The patch job reboots a host that is safe, and so clears its marks.
    pub reboots: bool,
    pub habits: Vec<Habit>,
    /// The longest rest of a client, in milliseconds.
    pub rest: u64,
    /// The longest rest of the operator, in milliseconds.
    pub operator_rest: u64,
}

impl Profile {
    pub fn draw(dice: &Dice) -> Self {
        let mut usual = Self::usual(dice);
        // It excuses so much that most seeds go without.
        if dice.percent(70) {
            usual.faults.retain(|kind| *kind != Kind::LedgerDeceives);
        }
        // A ledger that forgets may need those marks again.
        usual.reboots &= !usual.may_forget();
        match dice.range(0..100) {
            // Long enough for finished records to be trimmed.
            0 => Self {
                storm: 2 * KEEP_FINISHED,
                fault_gap: 20_000,
                rest: 10_000,
                operator_rest: 20_000,
                ..usual
            },
            // Hosts compete for links, and guests for room.
            1..4 => Self { hosts: 6, guests: 10, rest: 5000, ..usual },
            _ => usual,
        }
    }

    pub fn draw_devices(dice: &Dice) -> Self {
        let log = dice.pick(&[Log::Sound, Log::Sound, Log::MissesEarly, Log::Unproved]);
        Self { log: Some(log), ..Self::draw(dice) }
    }

    pub fn may_forget(&self) -> bool {
        self.faults.iter().any(|kind| matches!(kind, Kind::LedgerForgets | Kind::LedgerDeceives))
    }

    /// By then the storm is over.
    pub fn calm_from(&self) -> Nanos {
        (self.storm + Duration::from_secs(1)).as_nanos() as Nanos
    }

    fn usual(dice: &Dice) -> Self {
        let embedded = dice.percent(50);
        let sometimes = |percent| dice.pick(&[0, 0, percent]);
        Self {
            hosts: dice.range(2..=4),
            controllers: if embedded { 1 } else { dice.range(1..=3) },
            embedded,
            guests: dice.range(1..=3),
            has_rules: false,
            has_disks: false,
            log: None,
            fencing: None,
            link_bytes_s: dice.pick(&[None, Some(512 << 10), Some(4 << 20)]),
            storm: Duration::from_millis(dice.range(1000..6000)),
            noise: Noise {
                loss: sometimes(dice.range(1..15)),
                delay: sometimes(dice.range(1..20)),
                repeat: sometimes(dice.range(1..30)),
                reset: sometimes(dice.range(1..10)),
                latency: dice.pick(&[0, 1, 3, 10]),
                keeps_order: dice.percent(50),
            },
            // With only one or two kinds, little is excused, so the judges are strictest.
            faults: match dice.percent(30) {
                true => (0..dice.range(1..=2)).map(|_| dice.pick(Kind::VARIANTS)).collect(),
                false => some_of(dice, Kind::VARIANTS),
            },
            fault_gap: dice.pick(&[300, 1500, 6000]),
            isolation: None,
            has_partial_cuts: true,
            step_faults: dice.pick(&[0, 5, 15, 40]),
            aftershocks: dice.pick(&[0, 30, 60]),
            reboots: dice.percent(50),
            habits: some_of(dice, &Habit::ALL),
            rest: dice.pick(&[200, 1000]),
            operator_rest: 1000,
        }
    }
}

fn some_of<T: Copy>(dice: &Dice, all: &[T]) -> Vec<T> {
    let share = dice.pick(&[15, 35, 70]);
    all.iter().copied().filter(|_| dice.percent(share)).collect()
}
