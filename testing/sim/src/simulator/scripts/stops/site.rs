//! Seeds in which a whole site loses power, and one host's records come back with flipped bits.
//!
//! With twelve hosts or more, a guest's new keepers have no earlier copy of its stops.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;

use crate::simulator::dice::Dice;
use crate::simulator::faults::Kind;
use crate::simulator::fleet::{Fleet, Node};
use crate::simulator::profile::Profile;
use crate::simulator::stage::{Records, note};

/// A bit elsewhere seldom changes what a line says and leaves it valid.
const KEYS: [&str; 4] = [r#""holds""#, r#""suspended_at""#, r#""leases""#, r#""entries""#];

fn run_site(seed: u64, is_traced: bool) -> Records {
    crate::simulator::run(seed, is_traced, draw, |fleet| async move {
        fleet.stage.outside.spawn(cut_now_and_then(fleet.clone()));
        crate::simulator::play(fleet.clone()).await;
        for guest in fleet.truth.guests().into_iter().filter(|it| fleet.truth.was_replaced(*it)) {
            fleet.stage.fail(format_args!("{guest} has a new id, although most records are sound"));
        }
    })
}

fn draw(dice: &Dice) -> Profile {
    let mut fenced = Profile::draw_fenced(dice);
    fenced.faults.retain(|kind| matches!(kind, Kind::KillHost | Kind::KillGuest | Kind::HostDisk));
    let (hosts, storm) = (dice.pick(&[5, 12, 14]), Duration::from_secs(20));
    Profile { hosts, guests: 3, storm, reboots: false, operator_rest: 1000, ..fenced }
}

async fn cut_now_and_then(fleet: Arc<Fleet>) {
    let (stage, dice) = (&fleet.stage, &fleet.stage.dice);
    let sick = dice.pick(&fleet.hosts);
    while !stage.is_stormy() {
        sleep(Duration::from_millis(100)).await;
    }
    loop {
        sleep(Duration::from_millis(dice.range(2000..15_000))).await;
        if !stage.is_stormy() {
            return;
        }
        stage.mark("site: it loses power");
        fleet.storm.in_force.fetch_add(1, Relaxed);
        let outage = |node| {
            let kind = if fleet.is_host(node) { Kind::PowerOff } else { Kind::KillController };
            (kind, Duration::from_millis(dice.range(100..3000)))
        };
        let outages = fleet.nodes().map(|node| (node, outage(node)));
        let outages = outages.map(|(node, (kind, time))| fleet.inflict(kind, node, time));
        let damage = async {
            sleep(Duration::from_millis(50)).await;
            flip_a_bit(&fleet, &sick, dice.pick(&["stops.json", "stops.json", "notes.json"]));
        };
        tokio::join!(biased; join_all(outages), damage);
        fleet.storm.in_force.fetch_sub(1, Relaxed);
    }
}

fn flip_a_bit(fleet: &Fleet, host: &Node, name: &str) {
    let (stage, files) = (&fleet.stage, &mut *host.disk.files.lock());
    let Some(mut file) = files.get(name).map(|it| it.to_vec()) else { return };
    let last = |key: &&str| file.windows(key.len()).rposition(|it| it == key.as_bytes());
    let aimed = KEYS.iter().filter_map(last).max().filter(|_| stage.dice.percent(70));
    let place = aimed.map_or_else(|| stage.dice.range(0..file.len()), |it| it + 2);
    file[place] ^= 1 << stage.dice.range(0..8u32);
    files.insert(name.into(), file.into());
    note!(stage, "FAULT: a bit flips in {name} of {}", host.name);
    stage.mark(format_args!("site: a bit flips in {name}"));
    fleet.storm.wipes.lock().push((host.name.clone(), stage.now()));
}

#[test]
fn no_seeds_power_cut_of_a_site_with_flipped_bits_breaks_a_promise() {
    let campaign = crate::simulator::run_seeds(run_site, 0..24, 2, 3);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in ["site: a bit flips in stops.json", "site: a bit flips in notes.json"] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }
}
