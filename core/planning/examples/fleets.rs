//! Rehearses rollouts through random fleets, and prints how each compares with its floor.

use std::time::{Duration, Instant};

use stillpoint_planning::{Fleet, Guest, Host, Terms};

const GIB: u64 = 1 << 30;
const PATCH_TIME: Duration = Duration::from_secs(300);

/// Hosts of three sizes in racks of 40, on links of 1 GiB/s. A third of the guests have replicas.
fn fleet(count: usize, percent: u64, mut seed: u64) -> Fleet {
    let (mut hosts, mut guests) = (Vec::new(), Vec::new());
    for host in 0..count {
        let memory = [128, 256, 512][host % 3];
        let (mut used, first) = (0, guests.len());
        while memory * percent / 100 - used >= 2 {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let size = [2, 4, 8, 8, 16, 16, 32, 64][(seed >> 61) as usize];
            if used + size <= memory * percent / 100 {
                let (id, number) = (guests.len() as u128, guests.len() - first);
                let group = format!("{}-{number}", host / 3);
                let spread = (number % 3 == 0).then(|| (group, "host".to_owned()));
                guests.push(Guest { id, host, bytes: size * GIB, spread, ..Guest::default() });
                used += size;
            }
        }
        hosts.push(Host {
            labels: [("rack".to_owned(), (host % count.div_ceil(40)).to_string())].into(),
            name: host.to_string(),
            memory_bytes: memory * GIB,
            free_bytes: (memory - used) * GIB,
            link_bytes_s: Some(GIB),
            ..Host::default()
        });
    }
    let mut fleet = Fleet::new(hosts, |_| None);
    guests.into_iter().for_each(|guest| _ = fleet.add_guest(guest));
    fleet
}

fn main() {
    println!("hosts  full  rolled  down  refused  ratio  moves a guest  planning");
    for (count, percent, rolled, down) in [
        (60, 85, 60, 4),
        (60, 95, 60, 2),
        (240, 95, 240, 6),
        (40_000, 85, 3000, 150),
        (40_000, 95, 3000, 150),
    ] {
        let fleet = fleet(count, percent, 1);
        let leavers = || fleet.guests().iter().filter(|guest| guest.host < rolled);
        let (guests, copying) =
            (leavers().count(), leavers().map(|it| it.bytes / GIB).sum::<u64>());
        let floor = (copying + rolled as u64 * PATCH_TIME.as_secs()) as f64 / down as f64;
        let began = Instant::now();
        let night = fleet.rehearse(&Vec::from_iter(0..rolled), &Terms::default(), down, PATCH_TIME);
        println!(
            "{count:5}  {percent:3}%  {rolled:6}  {down:4}  {:7}  {:5.3}  {:13.3}  {:.2?}",
            night.refused.len(),
            night.time.as_secs_f64() / floor,
            night.moves as f64 / guests as f64,
            began.elapsed()
        );
    }
}
